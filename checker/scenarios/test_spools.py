"""The duplicates, the quota and the disk space of the relays."""

import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from itertools import cycle

import pytest
from test_relay_faults import erase_spool
from test_relay_privacy import create_upload, list_arrivals, observe_gateway, post_body, prepare_relays

from asterism_check.client.endpoints import Response
from asterism_check.harness.mock_server import MockServer, forward_request
from asterism_check.polling import wait_until

# Longer than the 30 s after which a peer takes over.
FAULT_DURATION_S = 38


def post_upload(cluster, url, upload):
    return cluster.endpoints.send_request(f"{url}/v1/uploads", upload.encode_body(), 3).status


@contextmanager
def upload_continuously(cluster):
    """Yields the confirmed envelopes. No upload is repeated, so the relays cause every duplicate."""
    confirmed, is_stopped = set(), threading.Event()

    def upload_to_relay(url):
        while not is_stopped.wait(0.1):
            if post_upload(cluster, url, upload := create_upload(32, 128)) == 200:
                confirmed.update(upload.envelopes)

    with ThreadPoolExecutor() as pool:
        results = pool.map(upload_to_relay, cluster.endpoints.relay_urls)
        try:
            yield confirmed
        finally:
            is_stopped.set()
        list(results)


@pytest.mark.parametrize("delay_s", [0, 1, 2, 4])
def test_pause_after_one_upload_does_not_link_it(create_scenario, delay_s):
    scenario, upload = create_scenario(), create_upload(32)
    cluster = scenario.cluster
    with observe_gateway(scenario, max_delay_ms=45_000) as gateway:
        assert post_body(cluster, upload.encode_body()).status == 200
        time.sleep(delay_s)
        cluster.relays[1].send_signal(signal.SIGSTOP)
        time.sleep(FAULT_DURATION_S)
        cluster.relays[1].send_signal(signal.SIGCONT)
        scenario.wait_for_empty_spools(300)
    envelopes = [envelope for _, envelope in list_arrivals(gateway)]
    scenario.measurements["duplicate_count"] = len(envelopes) - 32
    assert set(envelopes) == set(upload.envelopes)
    assert len(envelopes) <= 33, "two duplicates link two reports"


@pytest.mark.long
@pytest.mark.parametrize(("max_delay_ms", "gap_s"), [(8000, 5), (120_000, 5), (480_000, 5), (480_000, 20)])
def test_pauses_and_partitions_duplicate_under_one_percent(create_scenario, max_delay_ms, gap_s):
    scenario = create_scenario()
    cluster, network = scenario.cluster, scenario.cluster.network
    with observe_gateway(scenario, max_delay_ms=max_delay_ms) as gateway:
        urls = {index: relay.config["relay"]["mixing"]["peer_url"] for index, relay in cluster.relays.items()}
        for source_id, relay in cluster.relays.items():
            for target_id, url in (urls | {0: gateway.url}).items():
                port = int(url.split(":")[-1])
                relay.set_control(f"port-{port}", network.start_proxy(source_id, target_id, port))
            relay.kill_process()
            relay.start_process()
        cluster.wait_for_relays()
        with upload_continuously(cluster) as confirmed:
            for relay_id, blocked_ids in zip(cycle((1, 2, 3)), [None, [1, 2, 3], [0], [0, 1, 2, 3]] * 2):
                time.sleep(gap_s)
                if blocked_ids:
                    network.partition_nodes([relay_id], blocked_ids)
                else:
                    cluster.relays[relay_id].send_signal(signal.SIGSTOP)
                time.sleep(FAULT_DURATION_S)
                cluster.relays[relay_id].send_signal(signal.SIGCONT)
                network.heal_links()
        scenario.wait_for_empty_spools(120 + max_delay_ms / 1000)
    envelopes = [envelope for _, envelope in list_arrivals(gateway)]
    duplicate_count = len(envelopes) - len(set(envelopes))
    scenario.measurements |= {"confirmed_count": len(confirmed), "duplicate_count": duplicate_count}
    assert len(confirmed - set(envelopes)) == 0
    assert "relay_envelopes_lost" not in str(cluster.wait_for_status())
    assert duplicate_count < 0.01 * len(confirmed)


@pytest.mark.parametrize("is_repeat", [False, True])
def test_default_quota_charges_bytes_and_holding_time(create_scenario, is_repeat):
    scenario = create_scenario()
    prepare_relays(scenario.cluster)
    cluster = scenario.start_with_relays(max_delay_ms=480_000, envelopes_per_s=100, burst_envelopes=65536)
    start_time = time.time()
    statuses = [
        post_body(cluster, create_upload(16, 32640).encode_body(is_repeat)).status for _ in range(200)
    ]
    cost = 510 * (20 if is_repeat else 1)
    assert 429 in statuses
    assert 0 < statuses.count(200) <= 1 + (65536 + 100 * (time.time() - start_time)) / cost
    assert post_body(cluster, create_upload().encode_body(), 1).status == 200


@contextmanager
def throttle_gateway(scenario, is_refused, **relay_settings):
    """Answers a batch with 503 if `is_refused()`. Yields a prefix of each committed envelope of 384 bytes."""
    endpoints, committed = scenario.cluster.endpoints, []

    def answer_request(request):
        is_batch = request.path.startswith("/v1/envelopes")
        if is_batch and is_refused():
            return Response(503)
        response = forward_request(endpoints, endpoints.collector_urls[0], request)
        if is_batch and response.status == 204:
            committed.extend(
                request.body[offset : offset + 18] for offset in range(0, len(request.body), 386)
            )
        return response

    with MockServer(answer_request) as gateway:
        prepare_relays(scenario.cluster, gateway.url)
        scenario.start_with_relays(max_delay_ms=2000, **relay_settings)
        yield committed


def count_receipts(cluster):
    """Uploads 256 envelopes to each relay."""
    return [post_upload(cluster, url, create_upload(256)) for url in cluster.endpoints.relay_urls].count(200)


def test_refused_batch_repeats_no_committed_one(create_scenario):
    scenario, generator, refusal_probability = create_scenario(), random.Random(0), 1
    with throttle_gateway(scenario, lambda: generator.random() < refusal_probability) as committed:
        stored_count = 256 * sum(count_receipts(scenario.cluster) for _ in range(300))
        refusal_probability = 0.3
        scenario.wait_for_empty_spools()
    distinct_count, committed_count = len(set(committed)), len(committed)
    assert stored_count <= distinct_count and committed_count < 1.01 * distinct_count


def test_space_returns_as_a_backlog_leaves(create_scenario):
    scenario, allowed_count, stored_count = create_scenario(), 0, 0
    cluster = scenario.cluster
    with throttle_gateway(scenario, lambda: len(committed) >= allowed_count, max_spool_mib=64) as committed:
        while (receipt_count := count_receipts(cluster)) or stored_count < 130_000:
            stored_count += receipt_count * 256
            time.sleep(0.1)
        full_bytes, used_fractions = cluster.sum_relay_series("spool_bytes"), []
        for _ in range(4):
            allowed_count += stored_count // 5
            wait_until(lambda count=allowed_count: len(committed) >= count, "another fifth is delivered")
            time.sleep(5)
            used_fractions.append(round(cluster.sum_relay_series("spool_bytes") / full_bytes, 2))
        scenario.measurements["used_fractions"] = used_fractions
        assert used_fractions[-1] < 0.5 and count_receipts(cluster) == 3


@pytest.mark.parametrize("downtime_s", [0, FAULT_DURATION_S])
def test_copies_return_to_a_replaced_disk(create_scenario, downtime_s):
    scenario = create_scenario()
    cluster = scenario.start_with_relays(max_delay_ms=480_000)
    with upload_continuously(cluster):
        time.sleep(20)
        erase_spool(cluster.relays[2])
        time.sleep(downtime_s)
        cluster.relays[2].start_process()
        cluster.wait_for_relays()
        time.sleep(50)
    # The last segment is rewritten within seconds, and is on the disk twice meanwhile.
    relays, samples = cluster.relays.values(), []
    for _ in range(10):
        samples.append([sum(len(content) for _, content in relay.read_files()) for relay in relays])
        time.sleep(1)
    scenario.measurements["sizes"] = sizes = list(map(min, *samples))
    assert min(sizes) > 0.75 * max(sizes), sizes
    for owner_id, holder_id in [(1, 2), (2, 3), (3, 1)]:
        expected_count = pytest.approx(cluster.sum_relay_series("pending_envelopes", owner_id), rel=0.02)
        assert cluster.sum_relay_series("copied_envelopes", holder_id) == expected_count


@pytest.mark.long
def test_status_shows_reports_while_they_wait(create_scenario):
    cluster = create_scenario().start_with_relays(max_delay_ms=480_000)
    assert sum(count_receipts(cluster) for _ in range(20)) == 60
    wait_until(
        lambda: all(
            relay["spool"]["waiting_envelope_count"] for relay in cluster.wait_for_status()["relays"]
        ),
        "every relay shows its envelopes before half of them have left",
        240,
    )
