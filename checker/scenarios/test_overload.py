"""Overload and floods."""

import json
import os
import re
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import cycle

import pytest
from test_product_clients import check_added_counts, reveal_values

from asterism_check.client.sealing import Metric, seal_group
from asterism_check.harness.scripted_client import build_options
from asterism_check.polling import sleep_until, wait_until
from asterism_check.record.history import Background
from asterism_check.record.model import THRESHOLD
from asterism_check.record.promises import MAX_REVEAL_LAG_S

REPORT_COUNT = 200_000_000
CLOSED_LOOP_OPTIONS = "--connections 4"
MEMORY_OPTIONS = "--set cluster.memory_budget_mib=256 --set collector.request_memory_mib=64"
# The two settings, the default key cache, and as much again for logs, backlogs and the allocator.
MAX_RSS_MIB = 2 * (256 + 64 + 256)
FLOODED_METRIC = Metric("check.flooded", (("value", 274),))
SECOND_FLOODED_METRIC = Metric("check.flooded_too", (("value", 274),))
RESERVE_MIB = 64


def read_terminal(descriptor):
    """Returns the output of a pseudoterminal, whose end is an error."""
    output = bytearray()
    with open(descriptor, "rb", buffering=0) as terminal, suppress(OSError):
        while chunk := terminal.read(4096):
            output += chunk
    return output.decode(errors="replace")


def measure_throughput(scenario, duration_s, options):
    def count_accepted():
        url = cluster.nodes[1].get_url("operator")
        totals = wait_until(lambda: scenario.client.read_totals(url, 0), "totals are served")
        return totals.reports["accepted"]

    cluster = scenario.cluster
    load_cores = sorted(os.sched_getaffinity(0))[:-1]
    command = ["taskset", "--cpu-list", ",".join(map(str, load_cores)), cluster.binary, "simulate"]
    options += f" --reports {REPORT_COUNT} --batch-size 1000 --randomness keyed-hash --threads 3"
    command += [f"--directory={cluster.directory}", *options.split()]
    # The simulator is killed before its summary. On a terminal it shows its count five times a second.
    terminal, stderr = os.openpty()
    with (
        ThreadPoolExecutor(1) as pool,
        subprocess.Popen(command, stderr=stderr, env=os.environ | {"TERM": "xterm"}) as simulator,
    ):
        os.close(stderr)
        output = pool.submit(read_terminal, terminal)
        try:
            time.sleep(5)
            initial_count, start_time = count_accepted(), time.time()
            time.sleep(duration_s)
            throughput = int((count_accepted() - initial_count) / (time.time() - start_time))
        finally:
            simulator.kill()
    counts = re.findall(rf"([\d,]+)/{REPORT_COUNT:,} reports", output.result())
    assert counts, output.result()
    acknowledged_count = int(counts[-1].replace(",", ""))
    assert acknowledged_count > 0
    scenario.client.recorder.record_event(Background(REPORT_COUNT, acknowledged_count))
    return throughput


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


@pytest.mark.long
def test_overloaded_relays_lose_no_session(create_scenario, start_client, tmp_path, monkeypatch):
    """The relays share one core, and one loses power while they close excess connections."""
    scenario, report_count = create_scenario("--tls"), 2_000_000
    cluster = scenario.cluster
    for relay in cluster.relays.values():
        relay.command[:0] = ["taskset", "--cpu-list", str(max(os.sched_getaffinity(0)))]
    scenario.start_with_relays(max_delay_ms=4000)
    values, url = reveal_values(scenario), cluster.list_urls("operator")[0]
    (tmp_path / "roots.pem").write_text(
        "".join(json.loads(cluster.run_command("client-config"))["root_certificates"])
    )
    for name in ("SSL_CERT_FILE", "NODE_EXTRA_CA_CERTS"):
        monkeypatch.setenv(name, str(tmp_path / "roots.pem"))

    def run_session(index):
        client = start_client()
        time.sleep(index / 2)
        client.open_store(tmp_path / f"store-{index}", build_options(cluster, "mixing"))
        client.record_values(values)
        assert client.flush_reports(MAX_REVEAL_LAG_S) == 0

    options = f"--path mixing --first-day --reports {report_count} --rate 200000"
    with ThreadPoolExecutor(21) as pool:
        output = pool.submit(
            cluster.run_command, "simulate", "--json", "--stall-timeout-s=600", *options.split()
        )
        wait_until(lambda: cluster.sum_relay_series("stored_envelopes_total"), "the load starts")
        sessions = pool.map(run_session, range(20))
        time.sleep(6)
        cluster.relays[1].simulate_power_loss()
        cluster.relays[1].start_process()
        list(sessions)
    scenario.measurements |= json.loads(output.result())["simulation"]["sessions"]
    assert scenario.measurements["confirmation_latency"]["p99_ms"] > 30_000, "no session backed off"
    scenario.wait_for_empty_spools()
    check_added_counts(scenario, {values: (20, 20)})
    assert scenario.client.read_totals(url, 0).reports["accepted"] == report_count + THRESHOLD + 20
    cluster.check_no_crash()


def generate_random_reports(metric=FLOODED_METRIC):
    """Returns reports of 367 bytes with random tags for epoch 0."""
    (report,) = seal_group(metric, 0, ("",), 1)
    return [report[:15] + os.urandom(len(report) - 15) for _ in range(256)]


def post_flood(scenario, url, reports):
    """Returns the statuses of `reports`, and requires the acknowledged ones in the totals."""
    statuses = scenario.client.post_reports(url, reports)
    scenario.client.recorder.record_event(Background(len(reports), statuses.count(204)))
    return statuses


def start_small_disks(create_scenario):
    options = f"--epoch-length 60s --grace-period 20s --set cluster.disk_reserve_mib={RESERVE_MIB}"
    scenario = create_scenario(options)
    for node in scenario.cluster.nodes.values():
        node.mount_tmpfs(RESERVE_MIB * 9 // 4)
    scenario.start_with_relays(max_delay_ms=500, burst_envelopes=10**7).register_metric(FLOODED_METRIC)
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
        if set(post_flood(scenario, url, generate_random_reports())) != {204}:
            response = cluster.endpoints.send_request(f"{url}/v1/reports", generate_random_reports()[0])
            assert response.status in (204, 503)
            scenario.client.recorder.record_event(Background(1, int(response.status == 204)))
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


def upload_flood(scenario, metric):
    """Uploads random reports of `metric` to each relay, and returns how many were confirmed."""
    assert scenario.schedule.get_current_epoch() == 0
    endpoints, confirmed_count = scenario.cluster.endpoints, 0
    for url in endpoints.relay_urls:
        reports = generate_random_reports(metric)
        body = scenario.uploader.encrypt_reports(reports).encode_body()
        count = len(reports) * (endpoints.send_request(f"{url}/v1/uploads", body).status == 200)
        scenario.client.recorder.record_event(Background(len(reports), count))
        confirmed_count += count
    return confirmed_count


def test_relayed_flood_of_one_metric_stops_neither_the_other_metrics_nor_the_close(create_scenario):
    scenario = start_small_disks(create_scenario)
    cluster = scenario.cluster
    while not has_cause(cluster, FLOODED_METRIC.name):
        upload_flood(scenario, FLOODED_METRIC)
    check_both_paths(scenario)
    # Stored, these would take the disks far below the limit at which the whole epoch is refused.
    excess_count = 0
    while excess_count < 80_000:
        excess_count += upload_flood(scenario, FLOODED_METRIC)
    check_both_paths(scenario)
    assert scenario.schedule.get_current_epoch() == 0
    assert not has_cause(cluster, "are refused")
    assert cluster.sum_relay_series("pending_envelopes") > excess_count / 2
    sleep_until(scenario.schedule.get_end_time(0) + 2)
    check_both_paths(scenario)
    scenario.wait_for_deletion(0)
    scenario.check_promises()


def test_relayed_flood_leaves_disk_space_to_the_next_epoch_and_drains_into_the_reserve(create_scenario):
    """Two metrics are flooded equally, and both exceed their share."""
    scenario = start_small_disks(create_scenario)
    cluster = scenario.cluster
    cluster.register_metric(SECOND_FLOODED_METRIC)
    metrics = FLOODED_METRIC, SECOND_FLOODED_METRIC
    while not all(has_cause(cluster, f"metric {metric.name},") for metric in metrics):
        for metric in metrics:
            upload_flood(scenario, metric)
    check_both_paths(scenario)
    sleep_until(scenario.schedule.get_end_time(0) + 2)
    check_both_paths(scenario)

    for node in cluster.nodes.values():
        excess_bytes = shutil.disk_usage(node.data_directory).free - ((RESERVE_MIB - 1) << 20)
        (node.data_directory / "filler").write_bytes(bytes(excess_bytes))
    assert cluster.sum_relay_series("pending_envelopes") > 0
    scenario.wait_for_deletion(0)
    scenario.check_promises()
