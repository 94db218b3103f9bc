"""The health verdict in the status document, in the metrics and in the exit code of `status`."""

import json
import subprocess

import pytest

from asterism_check.harness.server import FAKETIME_LIBRARIES
from asterism_check.polling import sleep_until, wait_until


def fetch_document(cluster, node_id):
    """Returns the status, or the problem document of a node that has none."""
    response = cluster.endpoints.query_operator(f"{cluster.nodes[node_id].get_url('operator')}/v1/status")
    return json.loads(response.body) if response.status in (200, 503) else {}


def list_running_nodes(cluster):
    return [node_id for node_id, node in cluster.nodes.items() if node.process]


def run_status(cluster):
    command = [cluster.binary, "status", f"--directory={cluster.directory}"]
    return subprocess.run(command, capture_output=True, text=True, timeout=120)


def wait_for_cause(cluster, code, severity, is_critical=False):
    """Every running node, its metrics and `status` must show the cause.

    `is_critical` says that another cause is critical.
    """

    def find_cause(node_id):
        causes = fetch_document(cluster, node_id).get("health", {"causes": []})["causes"]
        series = f'asterism_health_cause{{code="{code}",severity="{severity}"}}'
        cause = next((each for each in causes if each["code"] == code), None)
        return cause if cause and cluster.sum_series(series, node_id) == 1 else None

    def is_printed():
        result = run_status(cluster)
        expected_code = 1 if is_critical or severity == "critical" else 0
        return result.returncode == expected_code and cause["remedy"] in result.stdout + result.stderr

    for node_id in list_running_nodes(cluster):
        cause = wait_until(lambda node_id=node_id: find_cause(node_id), f"node {node_id} reports {code}")
    wait_until(is_printed, f"status prints the remedy of {code} and has its exit code")
    return cause


def wait_until_healthy(cluster):
    def is_healthy(node_id):
        health = fetch_document(cluster, node_id).get("health", {})
        return health.get("state") == "healthy" and cluster.sum_series("asterism_health_state", node_id) == 0

    wait_until(lambda: all(map(is_healthy, list_running_nodes(cluster))), "every node reports healthy")
    assert run_status(cluster).returncode == 0


def start_cluster(create_scenario, init_options=""):
    scenario = create_scenario(init_options)
    scenario.start_servers()
    scenario.cluster.wait_until_replicated()
    return scenario, scenario.cluster


@pytest.mark.short
def test_verdict_follows_the_randomness_replicas_and_the_disk_reserve(create_scenario):
    scenario, cluster = start_cluster(create_scenario)
    wait_until_healthy(cluster)
    cluster.randomness_replicas[1].kill_process()
    wait_for_cause(cluster, "randomness_replica_down", "warning")
    cluster.randomness_replicas[2].kill_process()
    assert wait_for_cause(cluster, "randomness_unavailable", "critical")["nodes"]
    for replica in cluster.randomness_replicas.values():
        replica.start_process()
    wait_until_healthy(cluster)

    report = scenario.client.seal_singleton(0)

    def change_reserve(old_mib, new_mib):
        cluster.kill_nodes(1, 2, 3)
        for node in cluster.nodes.values():
            node.edit_config(f"disk_reserve_mib = {old_mib}", f"disk_reserve_mib = {new_mib}")
        cluster.start_nodes(1, 2, 3)

    change_reserve(1024, 10**9)
    wait_for_cause(cluster, "disk_full", "critical")
    assert scenario.client.post_reports(cluster.list_urls("collector")[0], [report]) == [503]
    change_reserve(10**9, 1024)
    wait_until_healthy(cluster)
    assert scenario.client.deliver_reports([report]) == 1


def test_lone_node_gives_the_cause_and_invents_no_clock_offset(create_scenario):
    _, cluster = start_cluster(create_scenario)
    cluster.kill_nodes(2, 3)
    wait_for_cause(cluster, "no_quorum", "critical")
    assert [node["clock_offset_ms"] for node in fetch_document(cluster, 1)["nodes"]] == [None] * 3
    cluster.kill_nodes(1)
    cluster.start_nodes(1)
    assert "1 of 3 nodes" in wait_for_cause(cluster, "no_quorum", "critical")["message"]
    cluster.start_nodes(2, 3)
    wait_until_healthy(cluster)


@pytest.mark.skipif(not FAKETIME_LIBRARIES, reason="libfaketime is not installed")
def test_epoch_that_waits_for_the_time_names_the_remedy(create_scenario):
    scenario = create_scenario("--epoch-length 1000s --grace-period 1s")
    cluster = scenario.cluster
    for server in cluster.list_servers():
        server.set_clock_offset(0)
    scenario.start_servers()
    wait_until_healthy(cluster)
    for node in cluster.nodes.values():
        node.set_clock_offset(1100)
    # The randomness replicas stay in epoch 0, so no report of epoch 1 can be sealed.
    wait_for_cause(cluster, "randomness_unavailable", "critical")
    cause = wait_for_cause(cluster, "close_awaits_time", "warning", is_critical=True)
    assert (cause["epochs"], "confirm-time" in cause["remedy"]) == ([0], True)
    for node in cluster.nodes.values():
        node.set_clock_offset(0)
    wait_until_healthy(cluster)


def test_result_with_another_digest_is_an_incident(create_scenario):
    scenario, cluster = start_cluster(create_scenario, "--epoch-length 15s --grace-period 1s")
    scenario.wait_for_reveal()
    scenario.wait_for_close(0)
    cluster.wait_until_replicated()
    cluster.kill_nodes(2)
    path = cluster.nodes[2].list_files("results/0/shard-0-*")[0]
    path.rename(path.with_name("shard-0-" + "0" * 64))
    cluster.start_nodes(2)
    cause = wait_for_cause(cluster, "result_diverged", "critical")
    assert (cause["nodes"], cause["epochs"]) == ([2], [0])
    wait_until(lambda: cluster.nodes[2].list_files("results/0/shard-0-*") == [path], "the file is repaired")
    cluster.kill_nodes(2)
    cluster.nodes[2].erase_disk()
    cluster.start_nodes(2)
    wait_for_cause(cluster, "result_diverged", "critical")
    with pytest.raises(AssertionError, match="no incident has code"):
        cluster.run_command("acknowledge", "result_diverged", "--node=1")
    cluster.run_command("acknowledge", "result_diverged")
    wait_until_healthy(cluster)


def test_cluster_is_healthy_after_the_lost_shard_runbook(create_scenario):
    scenario, cluster = start_cluster(
        create_scenario, "--nodes 6 --replication-factor 3 --epoch-length 25s --grace-period 1s"
    )
    lost_ids = cluster.wait_for_status()["epochs"][0]["shards"][0]["replicas"][:2]
    cluster.kill_nodes(*lost_ids)
    wait_for_cause(cluster, "shard_unavailable", "critical")
    cluster.run_command("recover", *(f"--lost-node={node_id}" for node_id in lost_ids), "--yes")
    sleep_until(scenario.schedule.get_close_time(0))

    def get_deletion():
        entry = cluster.wait_for_status()["epochs"][0]
        return entry["deletion"], entry["pending_deletions"]

    wait_for_cause(cluster, "removed_node_not_erased", "warning")
    wait_until(lambda: get_deletion() == ("pending", sorted(lost_ids)), "only the lost nodes are pending")
    for node_id in lost_ids:
        cluster.nodes[node_id].erase_disk()
        cluster.run_command("acknowledge", "removed_node_not_erased", f"--node={node_id}")
    wait_until_healthy(cluster)
    assert get_deletion() == ("confirmed", [])
    assert not cluster.wait_for_status()["epochs"][0]["is_incomplete"]
