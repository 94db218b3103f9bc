"""Three times the capacity for two minutes."""

import os
import subprocess
import time

import pytest

from asterism_check.polling import wait_until
from asterism_check.record.history import Background

REPORT_COUNT = 200_000_000
CLOSED_LOOP_OPTIONS = "--connections 4"
MEMORY_OPTIONS = "--set cluster.memory_budget_mib=256 --set collector.request_memory_mib=64"
# The two settings, the default key cache, and as much again for logs, backlogs and the allocator.
MAX_RSS_MIB = 2 * (256 + 64 + 256)


def measure_throughput(scenario, duration_s, options):
    def count_accepted():
        url = cluster.nodes[1].get_url("operator")
        totals = wait_until(lambda: scenario.client.read_totals(url, 0), "totals are served")
        return totals.reports["accepted"]

    cluster = scenario.cluster
    load_cores = sorted(os.sched_getaffinity(0))[:-1]
    command = ["taskset", "--cpu-list", ",".join(map(str, load_cores)), cluster.binary, "simulate"]
    options += f" --reports {REPORT_COUNT} --batch-size 1000 --randomness keyed-hash --threads 3"
    scenario.client.recorder.record_event(Background(REPORT_COUNT, 0))
    with subprocess.Popen([*command, f"--directory={cluster.directory}", *options.split()]) as simulator:
        try:
            time.sleep(5)
            initial_count, start_time = count_accepted(), time.time()
            time.sleep(duration_s)
            return int((count_accepted() - initial_count) / (time.time() - start_time))
        finally:
            simulator.kill()


def start_warm_cluster(create_scenario):
    """Returns a scenario whose nodes share one core, and its closed-loop rate at the end of the warm-up."""
    scenario = create_scenario(f"--epoch-length 220s --grace-period 5s {MEMORY_OPTIONS}")
    for node in scenario.cluster.nodes.values():
        node.command[:0] = ["taskset", "--cpu-list", str(max(os.sched_getaffinity(0)))]
    scenario.start_servers()
    scenario.start_recorders()
    measure_throughput(scenario, 30, CLOSED_LOOP_OPTIONS)  # No key is revealed yet, so this is slower.
    return scenario, measure_throughput(scenario, 25, CLOSED_LOOP_OPTIONS)


@pytest.mark.long
def test_three_times_the_capacity(create_scenario):
    """The capacity changes during an epoch, so a second cluster measures it over the same two minutes."""
    scenario, initial_capacity = start_warm_cluster(create_scenario)
    cluster = scenario.cluster
    throughput = measure_throughput(scenario, 120, f"--rate {3 * initial_capacity}")
    refusal_count = sum(
        cluster.sum_series("asterism_collector_rejected_requests", each) for each in cluster.nodes
    )
    peak_rss_mib = max(node.measure_resources()["peak_rss_mib"] for node in cluster.nodes.values())
    scenario.measurements |= dict(
        initial_capacity=initial_capacity,
        throughput=throughput,
        refusal_count=refusal_count,
        peak_rss_mib=peak_rss_mib,
    )
    scenario.wait_for_deletion(0)
    scenario.check_promises()
    cluster.stop_cluster()

    control, control_initial_capacity = start_warm_cluster(create_scenario)
    capacity = measure_throughput(control, 120, CLOSED_LOOP_OPTIONS)
    control.measurements |= dict(initial_capacity=control_initial_capacity, capacity=capacity)
    assert refusal_count > 0
    assert throughput > 0.8 * capacity
    assert peak_rss_mib < MAX_RSS_MIB
