"""Crashes, pauses and power loss."""

import operator
import os
import random
import signal
import subprocess
import time

import pytest

from asterism_check.client.sealing import Metric, seal_group
from asterism_check.polling import wait_until
from asterism_check.record.model import THRESHOLD


@pytest.mark.short
def test_kill_each_node_then_all(create_scenario):
    scenario = create_scenario()
    cluster = scenario.start_with_load()
    for node_id in cluster.nodes:
        cluster.kill_nodes(node_id)
        scenario.wait_for_reveal()
        cluster.start_nodes(node_id)
        cluster.wait_until_ready()
    cluster.simulate_power_loss(1, 2, 3)
    cluster.start_nodes(1, 2, 3)
    scenario.check_promises()


@pytest.mark.parametrize("node_count", [3, 5])
def test_pause_and_kill_minorities(create_scenario, node_count):
    scenario = create_scenario(f"--nodes {node_count}")
    cluster = scenario.start_with_load()
    for first_index in range(node_count):
        minority = [(first_index + offset) % node_count + 1 for offset in range(node_count // 2)]
        for node_id in minority:
            cluster.nodes[node_id].send_signal(signal.SIGSTOP)
        scenario.wait_for_reveal(*(set(cluster.nodes) - set(minority)))
        for node_id in minority:
            cluster.nodes[node_id].send_signal(signal.SIGCONT)
        scenario.wait_for_reveal()
        minority = random.sample(list(cluster.nodes), node_count // 2)
        cluster.kill_nodes(*minority)
        scenario.wait_for_reveal()
        cluster.start_nodes(*minority)
        cluster.wait_until_ready()
    scenario.check_promises()


@pytest.mark.parametrize("node_count", [3, 5])
def test_majority_loss_and_return(create_scenario, node_count):
    scenario = create_scenario(f"--nodes {node_count}")
    cluster = scenario.start_with_load()
    for _ in range(2):
        majority = random.sample(list(cluster.nodes), node_count // 2 + 1)
        cluster.simulate_power_loss(*majority)
        for url in cluster.list_urls("collector"):
            assert scenario.client.post_reports(url, [scenario.client.seal_singleton(0)], 60) == [503]
        cluster.start_nodes(majority[0])
        scenario.wait_for_reveal()
        cluster.start_nodes(*majority[1:])
        cluster.wait_until_ready()
    scenario.check_promises()


def test_repeated_power_loss_with_slow_fsync(create_scenario):
    scenario = create_scenario()
    cluster = scenario.start_with_load()
    for _ in range(6):
        for node in cluster.nodes.values():
            node.set_control("fsync-delay", random.choice((0, 20, 60)))
        time.sleep(random.uniform(1, 3))
        cluster.simulate_power_loss(1, 2, 3)
        cluster.start_nodes(1, 2, 3)
        time.sleep(random.uniform(0, 1.5))  # The second loss interrupts the recovery.
        cluster.simulate_power_loss(1, 2, 3)
        *majority, last_id = random.sample([1, 2, 3], 3)
        cluster.start_nodes(*majority)
        scenario.wait_for_reveal()
        cluster.start_nodes(last_id)
    scenario.check_promises()


@pytest.mark.long
def test_crashes_across_checkpoints(create_scenario):
    """Large reports and a small memory budget force checkpoints, spills, log truncation and snapshots."""
    scenario = create_scenario("--shard-count 2 --set cluster.memory_budget_mib=64")
    cluster = scenario.start_with_load("--workload deep --rate 25000 --reports 125000")
    for node_id in (1, 2, 3):
        cluster.kill_nodes(node_id)
        time.sleep(10)
        if node_id == 3:
            for path in cluster.nodes[3].list_files("shard-*/files/*/*"):
                if path.stat().st_size:
                    cluster.nodes[3].flip_bit(path)
        cluster.start_nodes(node_id)
        cluster.wait_until_replicated()
        scenario.wait_for_reveal()
        cluster.simulate_power_loss(1, 2, 3)
        cluster.start_nodes(1, 2, 3)
        cluster.wait_until_replicated()
    scenario.check_promises()


@pytest.mark.long
@pytest.mark.parametrize(
    "options",
    [
        pytest.param("--workload deep --reports 1500000 --rate 25000 --batch-size 500", id="batches"),
        pytest.param("--workload girasol --reports 600000 --rate 10000 --connections 256", id="single"),
    ],
)
@pytest.mark.parametrize("memory_budget_mib", [64, 1])
def test_every_row_of_a_large_run_survives_crashes(create_scenario, options, memory_budget_mib):
    """The history bounds only the totals of the simulator's load, so here its own model checks each row."""
    scenario = create_scenario(f"--shard-count 3 --set cluster.memory_budget_mib={memory_budget_mib}")
    cluster = scenario.cluster
    scenario.start_servers()
    options += " --replay-fraction 0.05 --randomness keyed-hash --threads 2 --seed 1 --verify"
    command = [cluster.binary, "simulate", f"--directory={cluster.directory}", *options.split()]
    with subprocess.Popen(command) as simulator:
        for node_ids in ((1,), (1, 2, 3), (2,), (1, 2, 3), (3,)):
            time.sleep(8)
            assert simulator.poll() is None
            cluster.simulate_power_loss(*node_ids)
            if node_ids == (3,):
                cluster.nodes[3].erase_disk()
            cluster.start_nodes(*node_ids)
        cluster.wait_until_replicated()
        cluster.kill_nodes(1)
    assert simulator.returncode == 0
    cluster.check_no_crash()


@pytest.mark.long
def test_spilled_rows_survive_crashes(create_scenario):
    """The values of the rows take 62 MiB, and the memory budget is 16 MiB."""
    scenario = create_scenario("--shard-count 1 --set cluster.memory_budget_mib=16")
    cluster, client, expected = scenario.cluster, scenario.client, {}
    metric = Metric("check.wide", tuple((f"attribute_{index}", 1980) for index in range(16)))
    scenario.start_servers()
    cluster.register_metric(metric)

    def has_all_rows(url):
        export = client.read_export(url, 0, metric)
        return export and export.get_counts() == expected

    for node_ids in ((1,), (1, 2, 3), (2,), (1, 2, 3)):
        for _ in range(60):
            values = tuple(os.urandom(size // 2).hex() for _, size in metric.attributes)
            reports = seal_group(metric, 0, values, THRESHOLD)
            assert sum(client.deliver_reports(reports[index::2]) for index in (0, 1)) == THRESHOLD
            expected |= {values[: index + 1]: (THRESHOLD, THRESHOLD) for index in range(len(values))}
        cluster.simulate_power_loss(*node_ids)
        if node_ids == (2,):
            cluster.nodes[2].erase_disk()
        cluster.start_nodes(*node_ids)
        cluster.wait_until_replicated()
        wait_until(lambda: all(map(has_all_rows, cluster.list_urls("operator"))), "all exports are exact")
    used_bytes = max(cluster.sum_series("asterism_memory_budget_used", each) for each in cluster.nodes)
    scenario.measurements["used_bytes"] = used_bytes
    assert 0 < used_bytes < sum(len(value) for prefix in expected for value in prefix), "no row has spilled"
    cluster.check_no_crash()


@pytest.mark.long
def test_power_loss_while_checkpoints_lag(create_scenario):
    """Checkpoints take far longer than log writes, so the log is the only copy of much applied state."""
    scenario = create_scenario("--shard-count 1")
    cluster = scenario.start_with_load("--workload deep --rate 20000 --reports 100000")

    def read_manifests():
        return [
            node.list_files("epochs/0/*/shard-*/manifest")[0].read_bytes() for node in cluster.nodes.values()
        ]

    def wait_for_checkpoints():
        old_manifests = read_manifests()
        wait_until(lambda: all(map(operator.ne, read_manifests(), old_manifests)), "all nodes checkpoint")

    for checkpoint_count in (1, 2):
        for node in cluster.nodes.values():
            node.set_control("fsync-path", "/shard-")
            node.set_control("fsync-delay", 3000)
        for _ in range(checkpoint_count):
            wait_for_checkpoints()
        time.sleep(6)  # The manifest's directory is fsynced, and then the log is truncated.
        cluster.simulate_power_loss(1, 2, 3)
        for node in cluster.nodes.values():
            node.set_control("fsync-delay", 0)
        cluster.start_nodes(1, 2, 3)
        scenario.wait_for_reveal()
    scenario.check_promises()
