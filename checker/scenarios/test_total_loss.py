"""No node keeps its data, and the report log and the cluster directory continue the cluster."""

import json
import signal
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
def test_restore_of_every_server_from_before_an_outage_of_the_store_is_marked(create_scenario):
    """Only the files of the randomness replicas show that the last 40 reports were acknowledged."""
    scenario = create_scenario()
    cluster, values = scenario.cluster, generate_values()
    scenario.start_servers()
    deliver_cohort(scenario, values, 60)
    backups = [(node, copy_data(node)) for node in cluster.nodes.values()]
    store = cluster.directory / "report-log"
    unmounted_store = store.rename(store.with_name("unmounted"))
    deliver_cohort(scenario, values, 40)
    wait_for_counts(scenario, 0, {values: 100})
    cluster.kill_nodes(*cluster.nodes)
    for replica in cluster.randomness_replicas.values():
        replica.kill_process(signal.SIGTERM)
        replica.start_process()
    unmounted_store.rename(store)
    for node, backup in backups:
        replace_directory(node, backup)
    cluster.start_nodes(*cluster.nodes)
    wait_for_counts(scenario, 0, {values: 60})
    assert is_incomplete(cluster, 0)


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
