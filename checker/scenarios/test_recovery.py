"""The operator's recovery from one intact replica."""

import json
import time

import pytest

from asterism_check.polling import sleep_until, wait_until
from asterism_check.record.recording_client import generate_values

LOG_SEGMENTS = "epochs/*/*/log/0*"
INCOMPLETE = "?allow_incomplete=true"


def damage_logs(node, pattern):
    for path in node.list_files(pattern):
        with path.open("r+b") as segment:
            segment.write(b"\0")


DAMAGE = {
    "erased_disks": lambda node: node.erase_disk(),
    "epoch_logs": lambda node: damage_logs(node, LOG_SEGMENTS),
    "metadata_logs": lambda node: damage_logs(node, "metadata/*/log/0*"),
}


def deliver_cohort(scenario, epoch, values, client_count, *node_ids):
    reports = scenario.client.seal_cohort(epoch, values, client_count)
    urls = scenario.cluster.list_urls("collector", *node_ids)
    assert scenario.client.deliver_reports(reports, urls) == client_count
    return reports


def wait_for_counts(scenario, epoch, expected, *node_ids):
    """`expected` has the client count of each measurement."""

    def has_counts(url):
        export = scenario.client.read_export(url, epoch, query=INCOMPLETE)
        rows = export.rows if export else []
        return expected.items() <= {tuple(values): clients for values, clients, _ in rows}.items()

    urls = scenario.cluster.list_urls("operator", *node_ids)
    wait_until(lambda: all(map(has_counts, urls)), f"{urls} publish {expected} in epoch {epoch}")


def is_incomplete(cluster, epoch):
    url = f"{cluster.list_urls('operator', 1)[0]}/v1/epochs/{epoch}"
    return json.loads(cluster.endpoints.query_operator(url).body)["is_incomplete"]


@pytest.mark.parametrize(
    "damage",
    [pytest.param(name, marks=[pytest.mark.short] if name == "erased_disks" else []) for name in DAMAGE],
)
def test_recovery_from_one_intact_replica(create_scenario, damage):
    """Replays and a group below the threshold show that the IDs and the sealed shares have survived."""
    scenario = create_scenario("--epoch-length 45s --grace-period 2s")
    cluster = scenario.start_with_load()
    common, rare = generate_values(), generate_values()
    reports = deliver_cohort(scenario, 0, common, 60) + deliver_cohort(scenario, 0, rare, 30)
    cluster.wait_until_replicated()
    time.sleep(1)
    cluster.kill_nodes(1, 2, 3)
    for node_id in (2, 3):
        DAMAGE[damage](cluster.nodes[node_id])
    cluster.start_nodes(1, 2, 3)
    time.sleep(3)

    start_time = time.time()
    cluster.run_command("recover", "--yes")
    scenario.measurements["recovery_s"] = round(time.time() - start_time, 1)
    assert scenario.client.deliver_reports(reports) == len(reports)
    deliver_cohort(scenario, 0, rare, 30)
    wait_for_counts(scenario, 0, {common: 60, rare: 60})
    assert not is_incomplete(cluster, 0)
    cluster.wait_until_replicated()
    scenario.wait_for_deletion(0)
    wait_for_counts(scenario, 0, {common: 60, rare: 60})
    cluster.kill_nodes(1)
    scenario.wait_for_reveal(2, 3)


def test_result_files_with_one_copy_are_copied_again(create_scenario):
    scenario = create_scenario("--epoch-length 15s --grace-period 1s")
    cluster, values = scenario.cluster, generate_values()
    scenario.start_servers()
    deliver_cohort(scenario, 0, values, 60)
    scenario.wait_for_close(0)
    cluster.wait_until_replicated()
    cluster.kill_nodes(2, 3)
    for node_id in (2, 3):
        cluster.nodes[node_id].erase_disk()
    cluster.start_nodes(2, 3)
    time.sleep(3)
    cluster.run_command("recover", "--yes")
    expected = [path.name for path in cluster.nodes[1].list_files("results/0/*")]
    wait_until(
        lambda: all(
            [path.name for path in node.list_files("results/0/*")] == expected
            for node in cluster.nodes.values()
        ),
        "every node has the result files",
    )
    assert not is_incomplete(cluster, 0)
    wait_for_counts(scenario, 0, {values: 60})


def test_lost_nodes_need_a_statement_and_stay_fenced(create_scenario):
    """Nodes 2 and 3 have more than the survivor, and return together after its recovery."""
    scenario = create_scenario()
    cluster, values = scenario.cluster, generate_values()
    scenario.start_servers()
    deliver_cohort(scenario, 0, values, 60)
    cluster.wait_until_replicated()
    time.sleep(1)
    cluster.kill_nodes(1)
    lost_reports = deliver_cohort(scenario, 0, values, 40, 2, 3)
    wait_for_counts(scenario, 0, {values: 100}, 2, 3)
    cluster.kill_nodes(2, 3)
    cluster.start_nodes(1)
    with pytest.raises(AssertionError, match="recover --lost-node 2 --lost-node 3 --yes"):
        cluster.run_command("recover", "--lost-node=2", "--yes")
    output = cluster.run_command("recover", "--lost-node=2", "--lost-node=3", "--yes")
    assert "incomplete" not in output
    wait_for_counts(scenario, 0, {values: 100}, 1)

    cluster.start_nodes(2, 3)
    wait_until(
        lambda: not any(cluster.nodes[node_id].list_files("epochs/*/*/*/*") for node_id in (2, 3)),
        "the removed nodes delete their sealed data",
    )
    for url in cluster.list_urls("collector", 2, 3):
        assert scenario.client.post_reports(url, [scenario.client.seal_singleton(0)]) != [204]
    urls = cluster.list_urls("collector", 1)
    assert scenario.client.deliver_reports(lost_reports[:10], urls) == 10
    deliver_cohort(scenario, 0, values, 10, 1)
    wait_for_counts(scenario, 0, {values: 110}, 1)


@pytest.mark.short
def test_lost_nodes_are_missed_until_they_are_replaced(create_scenario):
    scenario = create_scenario()
    cluster = scenario.cluster
    scenario.start_servers()
    cluster.wait_until_replicated()
    cluster.kill_nodes(1, 2)
    time.sleep(3)
    cluster.run_command("recover", "--lost-node=1", "--lost-node=2", "--yes")
    cluster.run_command("acknowledge", "removed_node_not_erased")
    file = json.loads((cluster.directory / "cluster.json").read_text())
    for section in ("collector", "operator"):
        assert file[f"{section}_urls"] == cluster.list_urls(section, 3)
    assert (
        cluster.nodes[1].get_url("collector") not in (cluster.relays[1].directory / "config.toml").read_text()
    )

    def get_state():
        return cluster.wait_for_status()["health"]["state"]

    for _ in range(2):
        cluster.wait_until_ready()
        wait_until(lambda: "too few storage nodes" in json.dumps(cluster.fetch_status()), "status says so")
        assert get_state() != "healthy"
        cluster.add_node("both")
    wait_until(lambda: get_state() == "healthy", "the cluster is healthy")


def test_forced_close_counts_the_reports_of_the_intact_replica(create_scenario):
    scenario = create_scenario("--epoch-length 20s --grace-period 1s")
    cluster, values = scenario.cluster, generate_values()
    scenario.start_servers()
    deliver_cohort(scenario, 0, values, 60)
    assert scenario.client.deliver_reports([scenario.client.seal_singleton(0)]) == 1
    cluster.wait_until_replicated()
    time.sleep(1)
    cluster.kill_nodes(2, 3)
    for node_id in (2, 3):
        damage_logs(cluster.nodes[node_id], "epochs/0/*/log/0*")
    cluster.start_nodes(2, 3)
    sleep_until(scenario.schedule.get_close_time(0) + 3)
    cluster.run_command("epoch", "force-close", "0", "--yes")
    scenario.wait_for_deletion(0)
    wait_for_counts(scenario, 0, {values: 60})
    assert not is_incomplete(cluster, 0)


def test_log_of_a_later_release_is_refused_and_kept(create_scenario):
    scenario = create_scenario()
    cluster, node = scenario.cluster, scenario.cluster.nodes[2]
    scenario.start_servers()
    scenario.wait_for_reveal()
    cluster.kill_nodes(2)
    with node.list_files(LOG_SEGMENTS)[0].open("r+b") as segment:
        segment.write(b"ASLG\2")
    expected = {path: path.read_bytes() for path in node.list_files(LOG_SEGMENTS)}
    node.start_process()
    assert node.process.wait(20) != 0
    node.process = None
    assert "has format version 2, which this build does not support" in node.log_path.read_text()
    assert {path: path.read_bytes() for path in node.list_files(LOG_SEGMENTS)} == expected
