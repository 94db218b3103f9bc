"""A second fault during the repair of a first one, as an operator who follows the runbook meets it."""

import shutil
import signal
import subprocess
import time

import pytest
from test_health_checks import check_stop, read_health
from test_recovery import DAMAGE, is_incomplete, wait_for_counts
from test_rollbacks import deliver_cohort, replace_directory, restore_without_witness, roll_back_invisibly

from asterism_check.harness.scripted_client import build_options
from asterism_check.harness.server import FAKETIME_LIBRARIES
from asterism_check.polling import sleep_until, wait_until
from asterism_check.record.recording_client import generate_values


def list_cause_codes(cluster):
    return {cause["code"] for cause in cluster.wait_for_status()["health"]["causes"]}


@pytest.mark.parametrize("section", ["collector", "operator"])
@pytest.mark.parametrize("init_options", ["--nodes 3", "--nodes 6 --replication-factor 3"])
def test_each_new_disk_loses_power_during_its_rebuild(create_scenario, init_options, section):
    scenario = create_scenario(f"{init_options} --shard-count 2 --epoch-length 3s --grace-period 1s")
    cluster = scenario.start_with_load()
    scenario.wait_for_close(24)
    for node_id, node in cluster.nodes.items():
        cluster.kill_nodes(node_id)
        node.erase_disk()
        node.set_control("fsync-delay", 40)
        cluster.start_nodes(node_id)
        wait_until(lambda node=node: node.list_files("results/*/*"), "a result file has arrived")
        cluster.simulate_power_loss(node_id)
        cluster.start_nodes(node_id)
        url = node.get_url(section)
        wait_until(lambda url=url: 200 in read_health(cluster, url), f"{url} is healthy")
        node.set_control("fsync-delay", 0)
    scenario.check_promises()


@pytest.mark.parametrize("fault", ["kill", "freeze", "erase"])
def test_check_stop_refuses_right_after_a_fault_of_another_node(create_scenario, fault):
    scenario = create_scenario()
    cluster = scenario.start_with_load()
    assert check_stop(cluster, 2, "--wait=1m").returncode == 0
    if fault == "freeze":
        cluster.nodes[3].send_signal(signal.SIGSTOP)
    else:
        cluster.kill_nodes(3)
    if fault == "erase":
        cluster.nodes[3].erase_disk()
        cluster.nodes[3].set_control("fsync-delay", 500)
        cluster.start_nodes(3)
    for _ in range(10):
        result = check_stop(cluster, 2)
        assert result.returncode == 1, result.stdout
        time.sleep(0.3)


@pytest.mark.parametrize("restarted_ids", [(2,), (3,), (2, 3)], ids=str)
def test_restart_during_the_wait_for_a_witness(create_scenario, restarted_ids):
    scenario, values = create_scenario(), generate_values()
    cluster = scenario.cluster
    restore_without_witness(scenario, replace_directory, values)
    scenario.start_recorders()
    for delay_s in (1, 6):
        time.sleep(delay_s)
        cluster.simulate_power_loss(*restarted_ids)
        cluster.start_nodes(*restarted_ids)
    time.sleep(10)
    cluster.start_nodes(1)
    time.sleep(0.3)
    cluster.simulate_power_loss(1)
    time.sleep(8)
    cluster.start_nodes(1)
    scenario.check_promises()
    assert not is_incomplete(cluster, 0)


def test_epoch_is_due_to_close_during_the_wait_for_a_witness(create_scenario):
    scenario, values = create_scenario("--epoch-length 40s --grace-period 2s"), generate_values()
    restore_without_witness(scenario, replace_directory, values)
    sleep_until(scenario.schedule.get_close_time(0) + 15)
    scenario.cluster.start_nodes(1)
    scenario.wait_for_close(0)
    scenario.check_promises()


@pytest.mark.short
def test_witness_of_a_rollback_returns_with_an_empty_disk(create_scenario):
    scenario, values = create_scenario(), generate_values()
    cluster = scenario.cluster
    restore_without_witness(scenario, roll_back_invisibly, values)
    command = [cluster.binary, "status", f"--directory={cluster.directory}"]
    wait_until(
        lambda: b"does not vote" in subprocess.run(command, capture_output=True).stderr,
        "the status says that node 2 waits for its witness",
    )
    cluster.nodes[1].erase_disk()
    cluster.start_nodes(1)
    deliver_cohort(scenario, values, 5)
    wait_for_counts(scenario, 0, {values: 105})
    cluster.wait_until_replicated()
    assert not is_incomplete(cluster, 0)


@pytest.mark.parametrize("delay_s", [0.1, 0.5, 1.5])
def test_survivor_loses_power_during_the_recovery(create_scenario, delay_s):
    scenario = create_scenario("--epoch-length 60s --grace-period 2s")
    cluster, common, rare = scenario.start_with_load(), generate_values(), generate_values()
    deliver_cohort(scenario, common, 60)
    deliver_cohort(scenario, rare, 30)
    cluster.wait_until_replicated()
    time.sleep(1)
    cluster.kill_nodes(1, 2)
    DAMAGE["erased_disks"](cluster.nodes[1])
    DAMAGE["epoch_logs"](cluster.nodes[2])
    cluster.start_nodes(1, 2)
    time.sleep(5)
    with subprocess.Popen(
        [cluster.binary, "recover", "--yes", f"--directory={cluster.directory}"]
    ) as command:
        time.sleep(delay_s)
        cluster.simulate_power_loss(3)
        command.kill()
    cluster.start_nodes(3)
    time.sleep(5)
    cluster.run_command("recover", "--yes")
    deliver_cohort(scenario, rare, 30)
    cluster.wait_until_replicated()
    scenario.wait_for_deletion(0)
    wait_for_counts(scenario, 0, {common: 60, rare: 60})


@pytest.mark.parametrize("path", ["mixing", "direct"])
@pytest.mark.parametrize("restore_epoch", [0, 1])
def test_randomness_replica_is_restored_between_clients_30_and_31(
    create_scenario, start_client, tmp_path, path, restore_epoch
):
    """The copy predates a reseed for epoch 1. The peer returns after five sessions."""
    scenario = create_scenario("--epoch-length 80s --grace-period 20s")
    cluster, client, values = scenario.start_with_relays(), start_client(), generate_values()
    replica, peer = cluster.randomness_replicas.values()
    options = build_options(cluster, path)
    shutil.copytree(replica.data_directory, replica.directory / "backup")
    config = f"--config={replica.directory / 'config.toml'}"
    subprocess.run([cluster.binary, "randomness", "reseed", config, "--first-epoch=1"], check=True)
    sleep_until(scenario.schedule.get_end_time(0) + (3 if restore_epoch else -10))
    if restore_epoch:
        assert scenario.client.deliver_reports(scenario.client.seal_cohort(1, values, 30)) == 30
    peer.kill_process()
    replica.kill_process()
    replace_directory(replica, replica.directory / "backup")
    replica.start_process()
    sleep_until(max(time.time(), scenario.schedule.get_end_time(0)) + 5)
    stores = [tmp_path / f"second-{index}" for index in range(5)]
    for store in stores:
        client.open_store(store, options)
        client.record_values(values)
        client.flush_reports(2)
    peer.start_process()
    time.sleep(3)
    for store in stores:
        client.open_store(store, options)
        assert client.flush_reports(30) == 0
    scenario.client.deliver_reports(scenario.client.seal_cohort(1, values, 25 if restore_epoch else 55))
    wait_for_counts(scenario, 1, {values: 60})


@pytest.mark.skipif(not FAKETIME_LIBRARIES, reason="libfaketime is not installed")
@pytest.mark.parametrize("path", ["mixing", "direct"])
@pytest.mark.parametrize("is_randomness_down", [False, True])
def test_clients_report_while_all_node_clocks_are_ahead(
    create_scenario, start_client, tmp_path, path, is_randomness_down
):
    """The nodes restart 1,000 s ahead, past the close. Each client has a session before, during and after."""
    scenario, values = create_scenario("--epoch-length 600s --grace-period 120s"), generate_values()
    cluster, client = scenario.cluster, start_client()
    for node in cluster.nodes.values():
        node.set_clock_offset(0)
    scenario.start_with_relays()
    options, stores = build_options(cluster, path), [tmp_path / f"store-{index}" for index in range(4)]
    deliver_cohort(scenario, values, 50)

    def run_sessions(timeout_s):
        for store in stores:
            client.open_store(store, options)
            client.record_values(values)
            pending_count = client.flush_reports(timeout_s)
        return pending_count

    assert run_sessions(30) == 0
    cluster.kill_nodes(1, 2, 3)
    assert run_sessions(1) == (path == "direct")
    for server in cluster.randomness_replicas.values() if is_randomness_down else ():
        server.kill_process()
    for node in cluster.nodes.values():
        node.set_clock_offset(1000)
        node.start_process()
    time.sleep(15)
    run_sessions(3)
    for node in cluster.nodes.values():
        node.set_clock_offset(0)
    for server in cluster.randomness_replicas.values() if is_randomness_down else ():
        server.start_process()
    time.sleep(10)
    assert (run_sessions(60), client.drop_reasons) == (0, [])
    url = cluster.list_urls("operator")[0]
    wait_until(
        lambda: (export := scenario.client.read_export(url, 0)) and export.get_counts()[values] == (54, 66),
        "each of 4 clients has one share and 4 reports",
    )
