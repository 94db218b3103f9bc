"""Overload and floods."""

import os
import shutil
import subprocess
import time
from itertools import cycle

import pytest

from asterism_check.client.sealing import Metric, seal_group
from asterism_check.polling import sleep_until, wait_until
from asterism_check.record.history import Background

REPORT_COUNT = 200_000_000
CLOSED_LOOP_OPTIONS = "--connections 4"
MEMORY_OPTIONS = "--set cluster.memory_budget_mib=256 --set collector.request_memory_mib=64"
# The two settings, the default key cache, and as much again for logs, backlogs and the allocator.
MAX_RSS_MIB = 2 * (256 + 64 + 256)
FLOODED_METRIC = Metric("check.flooded", (("value", 274),))
RESERVE_MIB = 64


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
    assert throughput > 0.9 * capacity
    assert peak_rss_mib < MAX_RSS_MIB


def generate_random_reports():
    """Returns reports of 367 bytes with random tags for epoch 0."""
    (report,) = seal_group(FLOODED_METRIC, 0, ("",), 1)
    return [report[:15] + os.urandom(len(report) - 15) for _ in range(256)]


def start_small_disks(create_scenario):
    options = f"--epoch-length 60s --grace-period 20s --set cluster.disk_reserve_mib={RESERVE_MIB}"
    scenario = create_scenario(options)
    for node in scenario.cluster.nodes.values():
        node.mount_tmpfs(RESERVE_MIB * 9 // 4)
    scenario.start_with_relays(max_delay_ms=500, burst_envelopes=10**7).register_metric(FLOODED_METRIC)
    scenario.client.recorder.record_event(Background(REPORT_COUNT, 0))
    scenario.client.deliver_reports([scenario.client.seal_singleton(0)])
    return scenario


def has_cause(cluster, text):
    return any(text in cause["message"] for cause in cluster.wait_for_status()["health"]["causes"])


def check_both_paths(scenario):
    """A new value of the recorded metric appears, both from direct reports and through the relays."""
    scenario.wait_for_reveal()
    epoch, values = scenario.schedule.get_current_epoch(), scenario.upload_cohort()

    def is_published():
        export = scenario.client.read_export(scenario.cluster.nodes[1].get_url("operator"), epoch)
        return export and values in export.get_counts()

    wait_until(is_published, f"{values} is published", 10)
    assert time.time() < scenario.schedule.get_close_time(0)


def test_direct_flood_leaves_disk_space_to_other_metrics_and_epochs(create_scenario):
    scenario = start_small_disks(create_scenario)
    cluster = scenario.cluster
    for url in cycle(cluster.list_urls("collector")):
        if set(scenario.client.post_reports(url, generate_random_reports())) != {204}:
            response = cluster.endpoints.send_request(f"{url}/v1/reports", generate_random_reports()[0])
            assert response.status in (204, 503)
            if b"disk" in response.body:
                break
    assert f"{FLOODED_METRIC.compute_digest()[:8].hex()} exceeds its share" in response.body.decode()
    wait_until(lambda: has_cause(cluster, FLOODED_METRIC.name), "the status names the metric")
    check_both_paths(scenario)
    assert scenario.schedule.get_current_epoch() == 0
    sleep_until(scenario.schedule.get_end_time(0) + 2)
    check_both_paths(scenario)
    scenario.wait_for_deletion(0)
    scenario.check_promises()


def test_relayed_flood_leaves_disk_space_to_the_next_epoch_and_drains_into_the_reserve(create_scenario):
    scenario = start_small_disks(create_scenario)
    cluster = scenario.cluster

    def flood_until(cause_text):
        while not has_cause(cluster, cause_text):
            assert scenario.schedule.get_current_epoch() == 0
            for url in cluster.endpoints.relay_urls:
                body = scenario.uploader.encrypt_reports(generate_random_reports()).encode_body()
                cluster.endpoints.send_request(f"{url}/v1/uploads", body)

    flood_until(FLOODED_METRIC.name)
    check_both_paths(scenario)
    flood_until("are refused")
    scenario.upload_cohort()
    sleep_until(scenario.schedule.get_end_time(0) + 2)
    check_both_paths(scenario)

    for node in cluster.nodes.values():
        excess_bytes = shutil.disk_usage(node.data_directory).free - ((RESERVE_MIB - 1) << 20)
        (node.data_directory / "filler").write_bytes(bytes(excess_bytes))
    assert cluster.sum_relay_series("pending_envelopes") > 0
    scenario.wait_for_deletion(0)
    scenario.check_promises()
