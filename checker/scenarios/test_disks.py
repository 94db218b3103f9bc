"""Lost, stale, damaged, failing and full disks."""

import contextlib
import itertools
import os
import shutil
import time

import pytest

from asterism_check.polling import wait_until
from asterism_check.record.recording_client import generate_values

LOG_SEGMENTS = "epochs/*/*/log/0*"


def flip_bits(node, pattern):
    paths = [path for path in node.list_files(pattern) if path.stat().st_size]
    assert paths, f"no file matches {pattern}"
    for path in paths:
        node.flip_bit(path)


def restore_old_copy(node):
    node.erase_disk()
    (node.directory / "old-data").rename(node.data_directory)


def truncate_log(node):
    path = node.list_files(LOG_SEGMENTS)[-1]
    os.truncate(path, path.stat().st_size // 2)


DAMAGE = {
    "empty": lambda node: node.erase_disk(),
    "old_copy": restore_old_copy,
    "truncated_log": truncate_log,
    "missing_log": lambda node: shutil.rmtree(node.list_files(LOG_SEGMENTS)[-1].parent),
    "missing_epoch": lambda node: shutil.rmtree(node.data_directory / "epochs"),
    "log_bit": lambda node: flip_bits(node, LOG_SEGMENTS),
    "manifest_bit": lambda node: flip_bits(node, "manifest"),
    "node_state_bit": lambda node: flip_bits(node, "node-state"),
    "bit_in_every_file": lambda node: flip_bits(node, "*"),
}


@pytest.mark.parametrize(
    "damage", [pytest.param(name, marks=[pytest.mark.short] if name == "old_copy" else []) for name in DAMAGE]
)
def test_damaged_disk(create_scenario, damage):
    """Only nodes 1 and 2 have the latest reports. Node 2 loses them and must not form a quorum with 3.

    Node 3 has seen node 2 beyond its old copy, which is the documented condition for detecting a rollback.
    """
    scenario = create_scenario()
    cluster = scenario.start_with_load()
    node = cluster.nodes[2]
    cluster.kill_nodes(2)
    shutil.copytree(
        node.data_directory, node.directory / "old-data", ignore=shutil.ignore_patterns("reserve")
    )
    cluster.start_nodes(2)
    cluster.wait_until_replicated()
    scenario.wait_for_reveal()
    time.sleep(3)

    cluster.kill_nodes(3)
    scenario.wait_for_reveal()
    cluster.kill_nodes(1, 2)
    DAMAGE[damage](node)
    cluster.start_nodes(3)
    url = f"{cluster.nodes[3].get_url('operator')}/healthz"
    wait_until(lambda: cluster.endpoints.send_request(url).status == 503, "node 3 listens")
    cluster.start_nodes(2)
    time.sleep(10)

    cluster.start_nodes(1)
    cluster.wait_until_replicated()
    cluster.kill_nodes(1)
    scenario.wait_for_reveal()
    cluster.start_nodes(1)
    scenario.check_promises()


def test_torn_log_tail_on_every_node(create_scenario):
    scenario = create_scenario()
    cluster = scenario.start_with_load()
    for tail in (os.urandom(3), bytes(4096), os.urandom(5000)):
        cluster.simulate_power_loss(1, 2, 3)
        for node in cluster.nodes.values():
            for pattern in (LOG_SEGMENTS, "metadata/*/log/0*"):
                with node.list_files(pattern)[-1].open("ab") as segment:
                    segment.write(tail)
        cluster.start_nodes(1, 2, 3)
        scenario.wait_for_reveal()
    scenario.check_promises()


def test_failed_fsync(create_scenario):
    scenario = create_scenario()
    cluster = scenario.start_with_load()
    cluster.nodes[1].set_control("fail-fsync", 1)
    scenario.wait_for_reveal(2, 3)
    assert cluster.sum_series("asterism_disk_errors_total", 1) > 0
    for node_id in (2, 3):
        cluster.nodes[node_id].set_control("fail-fsync", 1)
        url = cluster.nodes[3].get_url("collector")
        assert scenario.client.post_reports(url, [scenario.client.seal_singleton(0)], 60) == [503]
    for node in cluster.nodes.values():
        node.set_control("fail-fsync", 0)
    scenario.wait_for_reveal()
    # A node that repeated only the fsync, and not the write, now finds a hole in its log.
    cluster.simulate_power_loss(1, 2, 3)
    cluster.start_nodes(1, 2, 3)
    scenario.check_promises()


def test_replicas_leave_a_failing_disk(create_scenario):
    scenario = create_scenario("--nodes 4 --replication-factor 3 --set cluster.rebuild_delay_s=5")
    cluster = scenario.start_with_load()
    cluster.nodes[1].set_control("fail-fsync", 1)

    def is_rebuilt():
        status = cluster.wait_for_status()
        shards = status["epochs"][0]["shards"]
        return status["nodes"][0]["is_disk_failing"] and all(
            # Until node 1 has left, a group has four voters and tolerates no further failure.
            (shard["healthy_replicas"], shard["tolerated_failure_count"]) == ([2, 3, 4], 1)
            for shard in shards
        )

    wait_until(is_rebuilt, "the replicas of node 1 are rebuilt on the other nodes")
    cluster.kill_nodes(2)
    scenario.wait_for_reveal(3, 4)
    cluster.nodes[1].set_control("fail-fsync", 0)
    cluster.start_nodes(2)
    scenario.check_promises()


def test_damaged_results_are_repaired(create_scenario):
    scenario = create_scenario("--epoch-length 20s --grace-period 2s")
    cluster = scenario.start_with_load()
    scenario.wait_for_deletion(0)
    scenario.stop_load()

    def read_results(node_id):
        return {
            path.name: data for path, data in cluster.nodes[node_id].read_files() if path.match("results/0/*")
        }

    wait_until(lambda: read_results(1) == read_results(2) == read_results(3), "all nodes have the results")
    expected = read_results(3)
    assert len(expected) == 6
    flip_bits(cluster.nodes[1], "results/0/*")
    shutil.rmtree(cluster.nodes[2].data_directory / "results/0")

    def is_repaired():
        for url in cluster.list_urls("operator"):
            scenario.client.read_export(url, 0)
        return read_results(1) == read_results(2) == expected

    wait_until(is_repaired, "nodes 1 and 2 have repaired their results")
    cluster.kill_nodes(3)
    scenario.check_promises()


def test_full_disk(create_scenario):
    scenario = create_scenario("--epoch-length 50s --grace-period 2s --set cluster.disk_reserve_mib=64")
    for node in scenario.cluster.nodes.values():
        node.mount_tmpfs(512)
    cluster = scenario.start_with_load()

    def fill_disk(node_id):
        directory = cluster.nodes[node_id].data_directory
        assert shutil.disk_usage(directory).total == 512 << 20
        with (directory / "filler").open("wb", buffering=0) as file, pytest.raises(OSError, match="No space"):
            while True:
                file.write(bytes(1 << 20))

    fill_disk(1)
    time.sleep(3)
    scenario.wait_for_reveal(2, 3)
    fill_disk(2)
    fill_disk(3)
    time.sleep(3)
    epoch = scenario.schedule.get_current_epoch()
    for url in cluster.list_urls("collector"):
        report = scenario.client.seal_singleton(scenario.schedule.get_current_epoch())
        assert scenario.client.post_reports(url, [report], 60) == [503]
    scenario.wait_for_close(epoch)
    for node in cluster.nodes.values():
        (node.data_directory / "filler").unlink()
    scenario.wait_for_deletion(epoch)
    scenario.check_promises()


@pytest.mark.short
@pytest.mark.parametrize("has_reserve_file", [True, False])
def test_node_votes_in_each_election_with_less_space_than_its_margin(create_scenario, has_reserve_file):
    scenario = create_scenario("--relays 0 --set cluster.disk_reserve_mib=256")
    cluster, client, values = scenario.cluster, scenario.client, generate_values()
    node = cluster.nodes[3]
    node.mount_tmpfs(512)
    scenario.start_servers()
    assert client.deliver_reports(client.seal_cohort(0, values, 50)) == 50
    cluster.wait_until_replicated()
    wait_until(
        lambda: any(path.stat().st_size > 8 << 20 for path in node.list_files("reserve")),
        "the reserve file has its base size and the space for results",
    )

    def fill_volume():
        assert shutil.disk_usage(node.data_directory).total == 512 << 20
        with (node.data_directory / "filler").open("ab", buffering=0) as file:
            while shutil.disk_usage(node.data_directory).free > 768 << 10:
                file.write(bytes(64 << 10))

    def is_published():
        export = client.read_export(node.get_url("operator"), 0)
        return export and values in export.get_counts()

    if not has_reserve_file:
        os.truncate(node.data_directory / "reserve", 0)
        with (node.data_directory / "filler").open("ab", buffering=0) as file:
            with contextlib.suppress(OSError):
                while True:
                    file.write(bytes(64 << 10))
            # A failed save shows the node that the reserve file is empty.
            time.sleep(3)
            file.truncate(file.tell() - (768 << 10))
    for node_id in (2, 1, 2):
        fill_volume()
        time.sleep(3)
        cluster.kill_nodes(node_id)
        time.sleep(3)
        wait_until(is_published, f"the value is readable without node {node_id}", 60)
        cluster.start_nodes(node_id)
        time.sleep(5)


def start_without_inodes(create_scenario, *node_ids):
    """Returns a scenario with sealed data in epoch 0, after which the volumes of `node_ids` are filled."""
    scenario = create_scenario(
        "--relays 0 --epoch-length 50s --grace-period 2s --set cluster.disk_reserve_mib=64"
    )
    for node in scenario.cluster.nodes.values():
        node.mount_tmpfs(512)
    scenario.start_servers()
    client = scenario.client
    assert client.deliver_reports(client.seal_cohort(0, generate_values(), 49)) == 49
    scenario.cluster.wait_until_replicated()
    for node_id in node_ids:
        directory = scenario.cluster.nodes[node_id].data_directory / "filler"
        directory.mkdir()
        assert shutil.disk_usage(directory).total == 512 << 20
        with pytest.raises(OSError, match="No space"):
            for index in itertools.count():
                (directory / str(index)).touch()
    return scenario


@pytest.mark.short
def test_one_volume_without_inodes(create_scenario):
    scenario = start_without_inodes(create_scenario, 3)
    directory = scenario.cluster.nodes[3].data_directory / "filler"

    def is_disk_low():
        # The node may have freed an inode.
        with contextlib.suppress(OSError):
            (directory / os.urandom(8).hex()).touch()
        causes = scenario.cluster.wait_for_status()["health"]["causes"]
        return any((cause["code"], cause["nodes"]) == ("disk_low", [3]) for cause in causes)

    wait_until(is_disk_low, "disk_low names node 3")
    scenario.wait_for_deletion(0)


@pytest.mark.short
def test_epoch_closes_without_inodes(create_scenario):
    scenario = start_without_inodes(create_scenario, 1, 2, 3)
    scenario.wait_for_close(0)
    scenario.wait_for_deletion(0)


def test_leak_search_finds_a_planted_value(create_scenario):
    scenario = create_scenario()
    cluster, client = scenario.start_with_load(), scenario.client
    values = generate_values()
    assert client.deliver_reports(client.seal_cohort(0, values, 49)) == 49
    (cluster.nodes[1].data_directory / "planted").write_bytes(os.urandom(99) + values[0].encode() + b"0")
    with pytest.raises(AssertionError, match="planted contains the sealed value"):
        scenario.check_promises()
