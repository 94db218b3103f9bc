"""Three times the capacity for two minutes."""

import os
import subprocess
import time

import pytest

from asterism_check.polling import wait_until
from asterism_check.record.history import Background

REPORT_COUNT = 200_000_000
MEMORY_OPTIONS = "--set cluster.memory_budget_mib=256 --set collector.request_memory_mib=64"
# The two settings, the default key cache, and as much again for logs, backlogs and the allocator.
MAX_RSS_MIB = 2 * (256 + 64 + 256)


@pytest.mark.long
def test_three_times_the_capacity(create_scenario):
    scenario = create_scenario(f"--epoch-length 220s --grace-period 5s {MEMORY_OPTIONS}")
    cluster = scenario.cluster
    *load_cores, node_core = sorted(os.sched_getaffinity(0))
    for node in cluster.nodes.values():
        node.command[:0] = ["taskset", "--cpu-list", str(node_core)]
    scenario.start_servers()
    scenario.start_recorders()

    def count_accepted():
        url = cluster.nodes[1].get_url("operator")
        return wait_until(lambda: scenario.client.read_totals(url, 0), "totals are served").reports[
            "accepted"
        ]

    def measure_throughput(duration_s, options):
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

    measure_throughput(30, "--connections 4")  # The start of an epoch is slower: no key is revealed.
    capacity = measure_throughput(25, "--connections 4")
    throughput = measure_throughput(120, f"--rate {3 * capacity}")
    refusal_count = sum(
        cluster.sum_series("asterism_collector_rejected_requests", each) for each in cluster.nodes
    )
    peak_rss_mib = max(node.measure_resources()["peak_rss_mib"] for node in cluster.nodes.values())
    scenario.measurements |= dict(
        capacity=capacity, throughput=throughput, refusal_count=refusal_count, peak_rss_mib=peak_rss_mib
    )
    scenario.wait_for_deletion(0)
    scenario.check_promises()
    assert refusal_count > 0
    assert throughput > 0.8 * capacity
    assert peak_rss_mib < MAX_RSS_MIB
