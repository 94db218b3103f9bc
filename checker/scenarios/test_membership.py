"""Membership changes, rebuilds, rolling restarts and lost nodes."""

import json
import signal
import time

import pytest

from asterism_check.polling import sleep_until, wait_until
from asterism_check.record.promises import check_no_overcount, check_threshold
from asterism_check.record.recording_client import METRIC

CLOSE_COMMIT_TIMEOUT_S = 1
LOST_SHARD_OPTIONS = "--nodes 6 --replication-factor 3 --epoch-length 25s --grace-period 2s"


def test_replace_every_node(create_scenario):
    scenario = create_scenario("--epoch-length 20s --grace-period 5s")
    cluster = scenario.start_with_load()
    scenario.wait_for_close(0)
    for old_id in (1, 2, 3):
        new_id = cluster.add_node("both")
        scenario.client.endpoints.collector_urls = cluster.list_urls("collector")
        scenario.wait_for_reveal(new_id)
        if old_id == 3:  # The load generators know only the original nodes.
            scenario.stop_load()
        cluster.run_command("node", "remove", str(old_id))
        cluster.nodes[old_id].kill_process()
        cluster.nodes[old_id].erase_disk()
        scenario.wait_for_reveal()
    cluster.wait_until_replicated()
    cluster.kill_nodes(4)
    scenario.check_promises()


def test_power_loss_during_membership_changes(create_scenario):
    scenario = create_scenario("--epoch-length 20s --grace-period 5s")
    cluster = scenario.start_with_load()
    scenario.wait_for_close(0)

    def interrupt_change():
        for delay_s in (0.3, 0.6, 1.2):
            time.sleep(delay_s)
            cluster.simulate_power_loss(1, 2, 3, 4)
            cluster.start_nodes(1, 2, 3, 4)
            cluster.wait_until_ready(2, 3)

    for node in cluster.nodes.values():
        node.set_control("fsync-delay", 25)  # Makes each step long enough to interrupt.
    cluster.add_node("both")
    interrupt_change()
    cluster.wait_until_replicated()
    url = f"{cluster.nodes[2].get_url('operator')}/v1/nodes/1"
    wait_until(
        lambda: cluster.endpoints.query_operator(url, method="DELETE").status == 204, "a removal starts"
    )
    interrupt_change()

    def is_removed():
        status = cluster.fetch_status()
        return status and [node["member"]["id"] for node in status["nodes"]] == [2, 3, 4]

    wait_until(is_removed, "node 1 is removed")
    cluster.nodes[1].kill_process()
    cluster.nodes[1].erase_disk()
    cluster.wait_until_replicated()
    cluster.kill_nodes(2)
    scenario.check_promises()


def test_shard_count_change_with_five_replicas_on_six_nodes(create_scenario):
    scenario = create_scenario("--nodes 6 --replication-factor 5 --epoch-length 15s --grace-period 5s")
    cluster = scenario.start_with_load()
    cluster.kill_nodes(1, 2)
    cluster.run_command("settings", "--shard-count=7")

    def list_resharded_epochs():
        epochs = (cluster.fetch_status() or {"epochs": []})["epochs"]
        return [each["epoch"] for each in epochs if len(each["shards"]) == 7]

    epoch = min(wait_until(list_resharded_epochs, "an epoch has 7 shards"))
    scenario.wait_for_close(epoch)
    cluster.start_nodes(1, 2)
    scenario.wait_for_deletion(epoch)
    scenario.check_promises()


def test_collector_only_nodes(create_scenario):
    scenario = create_scenario("--storage-only --collector-nodes 2 --epoch-length 30s --grace-period 3s")
    cluster = scenario.start_with_load()
    for collector_id, storage_id in ((4, 1), (5, 2)):
        cluster.kill_nodes(collector_id, storage_id)
        scenario.wait_for_reveal()
        cluster.nodes[collector_id].erase_disk()
        cluster.start_nodes(collector_id, storage_id)
        cluster.wait_until_ready()
    scenario.wait_for_reveal(cluster.add_node("collector"))
    scenario.wait_for_deletion(0)
    scenario.check_promises()


def test_automatic_rebuild_on_six_nodes(create_scenario):
    """Two nodes that share a shard are lost for good, one after the other, and then its third stops."""
    scenario = create_scenario(
        "--nodes 6 --replication-factor 3 --epoch-length 30s --grace-period 3s "
        "--set cluster.rebuild_delay_s=5"
    )
    cluster = scenario.start_with_load()
    scenario.wait_for_deletion(0)
    status = cluster.wait_for_status()
    *lost_ids, last_id = status["epochs"][0]["shards"][0]["replicas"]

    def is_rebuilt():
        status = cluster.fetch_status()
        return status and all(
            sum(cluster.nodes[node_id].process is not None for node_id in shard["healthy_replicas"]) >= 3
            # Until the lost voter is removed, these three are the bare majority of four.
            and shard["tolerated_failure_count"] >= 1
            for epoch in status["epochs"]
            for shard in epoch["shards"]
        )

    for node_id in lost_ids:
        cluster.kill_nodes(node_id)
        cluster.nodes[node_id].erase_disk()
        scenario.wait_for_reveal()
        wait_until(is_rebuilt, f"the replicas and results of node {node_id} are rebuilt")
    cluster.kill_nodes(last_id)
    scenario.check_promises()


@pytest.mark.parametrize(
    "init_options",
    [
        pytest.param("", id="one_epoch"),
        pytest.param("--epoch-length 8s --grace-period 2s", id="across_closes"),
        pytest.param("--nodes 6 --replication-factor 3 --epoch-length 20s --grace-period 3s", id="six_nodes"),
    ],
)
def test_rolling_restart_refuses_nothing_on_other_nodes(create_scenario, init_options):
    scenario = create_scenario(init_options)
    cluster = scenario.start_with_load()
    cluster.wait_until_replicated()
    restarts = []
    for node in [*cluster.nodes.values()] * 2:
        start_time = time.time()
        node.kill_process(signal.SIGTERM)
        time.sleep(2)
        node.start_process()
        cluster.wait_until_replicated()
        scenario.wait_for_reveal()
        restarts.append((node.get_url("collector"), start_time, time.time()))
    scenario.check_promises()
    model = scenario.client.load_model()
    submissions = model.submissions

    def has_unexpected_refusal(submission):
        """A report gets 503 between the end of its grace period and the commit of the close."""
        close_times = (
            scenario.schedule.get_close_time(model.reports[report_id].epoch)
            for report_id, status in submission.statuses.items()
            if status == 503
        )
        return any(
            not submission.start_time - CLOSE_COMMIT_TIMEOUT_S < close_time <= submission.end_time
            for close_time in close_times
        )

    for url, start_time, end_time in restarts:
        others = [each for each in submissions if each.url != url and start_time < each.start_time < end_time]
        assert others
        assert list(filter(has_unexpected_refusal, others)) == []


def recover_lost_shard(scenario):
    """Kills two replicas of a shard of epoch 0, and recovers it after its close was due."""
    cluster = scenario.start_with_load()
    status = cluster.wait_for_status()
    lost_ids = status["epochs"][0]["shards"][0]["replicas"][:2]
    cluster.kill_nodes(*lost_ids)
    sleep_until(scenario.schedule.get_close_time(0) + 5)
    urls = cluster.list_urls("operator")
    assert scenario.client.read_export(urls[0], 0) is None, "a partial export must be an error"
    cluster.run_command("recover", *(f"--lost-node={node_id}" for node_id in lost_ids), "--yes")
    scenario.wait_for_close(0)


def wait_for_deleted_directories(cluster):
    survivors = [node for node in cluster.nodes.values() if node.process]
    wait_until(
        lambda: not any((node.data_directory / "epochs/0").exists() for node in survivors),
        "epoch 0 is deleted",
    )


def test_recovery_of_a_lost_shard_is_exact(create_scenario):
    scenario = create_scenario(LOST_SHARD_OPTIONS)
    cluster = scenario.cluster
    recover_lost_shard(scenario)
    for url in cluster.list_urls("operator"):
        assert not json.loads(cluster.endpoints.query_operator(f"{url}/v1/epochs/0").body)["is_incomplete"]
    wait_for_deleted_directories(cluster)
    scenario.check_promises()


def test_recovery_without_a_report_log_marks_results_incomplete(create_scenario):
    scenario = create_scenario(LOST_SHARD_OPTIONS)
    cluster = scenario.cluster
    cluster.remove_report_log()
    recover_lost_shard(scenario)
    for url in cluster.list_urls("operator"):
        assert json.loads(cluster.endpoints.query_operator(f"{url}/v1/epochs/0").body)["is_incomplete"]
        assert (
            cluster.endpoints.query_operator(f"{url}/v1/epochs/0/metrics/{METRIC.name}/export").status == 409
        )
        assert scenario.client.read_export(url, 0, query="?allow_incomplete=true") is not None
    wait_for_deleted_directories(cluster)
    scenario.stop_load()
    model = scenario.client.load_model()
    assert [*check_no_overcount(model), *check_threshold(model)] == []
    cluster.check_no_crash()


def test_removed_nodes_serve_nothing_stale(create_scenario):
    """Node 1 keeps running after its removal. Node 2 is removed while it is down, and then starts again.

    The recorders keep writing to both and reading from both.
    """
    scenario = create_scenario("--nodes 5")
    cluster = scenario.start_with_load()
    cluster.run_command("node", "remove", "1")
    cluster.kill_nodes(2)
    cluster.run_command("node", "remove", "2")
    scenario.wait_for_reveal(3, 4, 5)
    cluster.start_nodes(2)
    time.sleep(10)
    for node_id in (1, 2):
        url = f"{cluster.nodes[node_id].get_url('operator')}/healthz"
        assert cluster.endpoints.send_request(url).status != 200, f"removed node {node_id} claims to serve"
        cluster.nodes[node_id].kill_process()
    cluster.kill_nodes(3)
    scenario.check_promises()


@pytest.mark.long
def test_rebuild_finishes_under_saturating_load(create_scenario):
    scenario = create_scenario("--set cluster.memory_budget_mib=256")
    cluster = scenario.start_with_load("--workload deep --reports 500000")
    time.sleep(20)
    cluster.kill_nodes(3)
    cluster.nodes[3].erase_disk()
    cluster.start_nodes(3)
    cluster.wait_until_replicated()
    cluster.kill_nodes(1)
    scenario.check_promises()
