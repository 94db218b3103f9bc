"""No node keeps its data, and the report log and the cluster directory continue the cluster."""

import json
import shutil
import time

import pytest
from test_receipts import list_codes
from test_recovery import is_incomplete, wait_for_counts
from test_relay_faults import start_uploads
from test_rollbacks import copy_data, deliver_cohort, replace_directory

from asterism_check.polling import sleep_until, wait_until
from asterism_check.record.recording_client import generate_values

MAX_DELAY_MS = 3000


def check_exact_results(scenario, last_epoch):
    """The recorded history has every receipt and every read, so a lost report or a falling count fails."""
    scenario.upload_cohort()
    scenario.wait_for_deletion(last_epoch)
    scenario.check_promises()
    assert not any(is_incomplete(scenario.cluster, epoch) for epoch in range(last_epoch + 1))
    assert not list((scenario.cluster.directory / "report-log").glob(f"epochs/{last_epoch}/**/*"))


@pytest.mark.short
def test_recovery_after_the_loss_of_every_disk_is_exact(create_scenario):
    scenario = create_scenario("--epoch-length 25s --grace-period 3s")
    cluster = start_uploads(scenario, MAX_DELAY_MS)
    client_config = json.loads(cluster.run_command("client-config"))
    scenario.wait_for_close(0)
    closed_counts = scenario.client.read_export(cluster.list_urls("operator")[0], 0).get_counts()
    values = scenario.upload_cohort()
    wait_for_counts(scenario, 1, {values: 50})
    cluster.kill_nodes(*cluster.nodes)
    for node in cluster.nodes.values():
        node.erase_disk()
    cluster.start_nodes(*cluster.nodes)
    time.sleep(3)
    assert "incomplete" not in cluster.run_command("recover", "--yes")
    assert json.loads(cluster.run_command("client-config")) == client_config
    wait_for_counts(scenario, 1, {values: 50})
    wait_for_counts(scenario, 0, {row: clients for row, (clients, _) in closed_counts.items()})
    check_exact_results(scenario, 1)


@pytest.mark.parametrize("epoch", [0, 2], ids=["same_epoch", "key_missing"])
def test_restore_of_every_node_from_an_old_copy_is_exact(create_scenario, epoch):
    """The copies are from epoch 0, so they have the key of epoch 1 and no later one."""
    scenario = create_scenario(f"--epoch-length {20 if epoch else 40}s --grace-period 3s")
    cluster = start_uploads(scenario, MAX_DELAY_MS)
    backups = [(node, copy_data(node)) for node in cluster.nodes.values()]
    assert scenario.schedule.get_current_epoch() == 0
    if epoch:
        sleep_until(scenario.schedule.get_close_time(epoch - 1))
    values = scenario.upload_cohort()
    wait_for_counts(scenario, epoch, {values: 50})
    cluster.kill_nodes(*cluster.nodes)
    for node, backup in backups:
        replace_directory(node, backup)
    cluster.start_nodes(*cluster.nodes)
    if epoch:
        wait_until(lambda: "recovery_needed" in list_codes(cluster), "the status asks for a recovery")
        cluster.run_command("recover", "--yes")
    wait_for_counts(scenario, epoch, {values: 50})
    check_exact_results(scenario, epoch)


@pytest.mark.short
def test_restore_of_every_node_from_before_an_outage_of_the_store_is_exact(create_scenario):
    scenario = create_scenario()
    cluster, values = scenario.cluster, generate_values()
    scenario.start_servers()
    deliver_cohort(scenario, values, 60)
    backups = [(node, copy_data(node)) for node in cluster.nodes.values()]
    deliver_cohort(scenario, values, 40)
    wait_for_counts(scenario, 0, {values: 100})
    store = cluster.directory / "report-log"
    unmounted_store = store.rename(store.with_name("unmounted"))
    reports = scenario.client.seal_cohort(0, values, 20)
    for url in cluster.list_urls("collector"):
        assert set(scenario.client.post_reports(url, reports)) == {503}
    cluster.kill_nodes(*cluster.nodes)
    unmounted_store.rename(store)
    for node, backup in backups:
        replace_directory(node, backup)
    cluster.start_nodes(*cluster.nodes)
    assert scenario.client.deliver_reports(reports) == 20
    wait_for_counts(scenario, 0, {values: 120})
    assert not is_incomplete(cluster, 0)
    scenario.check_promises()


def test_loss_of_every_disk_during_an_outage_of_the_store_is_exact(create_scenario):
    """The outage covers the time of a close, and the relays deliver their backlog while uploads go on."""
    scenario = create_scenario("--epoch-length 25s --grace-period 3s")
    cluster = start_uploads(scenario, MAX_DELAY_MS)
    published_values = scenario.upload_cohort()
    wait_for_counts(scenario, 0, {published_values: 50})
    store = cluster.directory / "report-log"
    unmounted_store = store.rename(store.with_name("unmounted"))
    end_time = time.time() + 25
    delayed_values = scenario.upload_cohort()
    assert scenario.schedule.get_current_epoch() == 0
    wait_until(lambda: "report_log_failing" in list_codes(cluster), "the status shows the outage")
    sleep_until(end_time - 5)
    cluster.kill_nodes(*cluster.nodes)
    for node in cluster.nodes.values():
        node.erase_disk()
    cluster.start_nodes(*cluster.nodes)
    sleep_until(max(end_time, scenario.schedule.get_close_time(0) + 1))
    scenario.measurements["pending_envelopes"] = cluster.sum_relay_series("pending_envelopes")
    unmounted_store.rename(store)
    assert "incomplete" not in cluster.run_command("recover", "--yes")
    start_time = time.time()
    scenario.wait_for_close(0)
    scenario.measurements["drain_and_close_s"] = time.time() - start_time
    wait_for_counts(scenario, 0, {published_values: 50, delayed_values: 50})
    check_exact_results(scenario, 1)


def test_lost_store_is_replaced_without_a_mark(create_scenario):
    scenario = create_scenario("--epoch-length 50s --grace-period 3s")
    cluster = start_uploads(scenario, MAX_DELAY_MS)
    wait_for_counts(scenario, 0, {scenario.upload_cohort(): 50})
    shutil.rmtree(cluster.directory / "report-log")
    delayed_values = scenario.upload_cohort()
    store = cluster.directory / "second-log"
    store.mkdir()
    cluster.run_command("report-log", "set", "--replace-lost", str(store))
    for node_id in cluster.nodes:
        cluster.kill_nodes(node_id)
        cluster.start_nodes(node_id)
        cluster.wait_until_replicated()
    assert "report_log_failing" in list_codes(cluster)
    assert not list(store.iterdir())
    cluster.run_command("recover", "--yes")
    wait_for_counts(scenario, 0, {delayed_values: 50})
    check_exact_results(scenario, 0)
    assert list(store.glob("results/0/*"))


def test_recovery_from_empty_disks_finds_an_added_node(create_scenario):
    """No other node has it in `seed_peers`."""
    scenario = create_scenario()
    cluster = scenario.start_with_relays(max_delay_ms=MAX_DELAY_MS)
    cluster.add_node("storage")
    cluster.wait_until_ready()
    values = scenario.upload_cohort()
    wait_for_counts(scenario, 0, {values: 50})
    cluster.kill_nodes(*cluster.nodes)
    for node in cluster.nodes.values():
        node.erase_disk()
    cluster.start_nodes(*cluster.nodes)
    time.sleep(3)
    assert "incomplete" not in cluster.run_command("recover", "--yes")
    wait_for_counts(scenario, 0, {values: 50})
