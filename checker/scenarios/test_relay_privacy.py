"""What a mixing relay refuses, stores, and shows to a collector."""

import os
import statistics
import time
from contextlib import contextmanager

import pytest

from asterism_check.client.delivery import Upload
from asterism_check.harness.leaks import find_files
from asterism_check.harness.mock_server import MockServer, forward_request
from asterism_check.polling import wait_until
from asterism_check.record.recording_client import generate_values

ADDRESS_HEADER = "x-client-address"


def create_upload(envelope_count=64, size_bytes=384, epoch=0):
    """A relay cannot tell random bytes from envelopes."""
    return Upload(epoch, tuple(os.urandom(size_bytes) for _ in range(envelope_count)))


def post_body(cluster, body, source_index=0):
    headers = {ADDRESS_HEADER: f"198.18.{source_index}.1", "cookie": "client-identity"}
    return cluster.endpoints.send_request(f"{cluster.endpoints.relay_urls[0]}/v1/uploads", body, 30, headers)


def prepare_relays(cluster, gateway_url=None):
    for relay in cluster.relays.values():
        section = "[relay.rate_limit]\n"
        relay.edit_config(
            section, f'{section}client_address_header = "{ADDRESS_HEADER}"\nproxy_entry_count = 1\n'
        )
        relay.edit_config('level = "info"', 'level = "debug"')
        if gateway_url:
            relay.set_config_value("gateway_urls", [gateway_url])


@contextmanager
def observe_gateway(scenario, **relay_settings):
    """Starts relays whose only gateway is a recording proxy of a collector."""
    cluster = scenario.cluster
    collector_url = cluster.endpoints.collector_urls[0]
    with MockServer(lambda request: forward_request(cluster.endpoints, collector_url, request)) as gateway:
        prepare_relays(cluster, gateway.url)
        scenario.start_with_relays(**relay_settings)
        yield gateway


def list_arrivals(gateway):
    """Returns the time and the bytes of each envelope, in order."""
    arrivals = []
    for request in list(gateway.requests):
        offset = 0
        while request.path.startswith("/v1/envelopes") and offset < len(request.body):
            end = offset + 2 + int.from_bytes(request.body[offset : offset + 2])
            arrivals.append((request.arrival_time, request.body[offset + 2 : end]))
            offset = end
    return arrivals


def test_order_and_time_of_arrival_do_not_group_an_upload(create_scenario):
    scenario, uploads = create_scenario(), [create_upload() for _ in range(20)]
    cluster, repeated_upload = scenario.cluster, create_upload(256)
    with observe_gateway(scenario, max_delay_ms=4000, min_sources=20) as gateway:
        for index, upload in enumerate(uploads):
            assert not list_arrivals(gateway), f"envelopes left with {index} sources"
            for _ in range(2):
                assert post_body(cluster, upload.encode_body(), index).body == upload.compute_receipt()
            if index == 10:
                time.sleep(1.5)
        assert post_body(cluster, repeated_upload.encode_body(is_repeat=True)).status == 200
        scenario.wait_for_empty_spools()
    owners = {envelope: index for index, upload in enumerate(uploads) for envelope in upload.envelopes}
    arrivals = [(time, owners[envelope]) for time, envelope in list_arrivals(gateway) if envelope in owners]
    assert len(arrivals) == len(owners), "a retry with the same bytes was forwarded"
    times, indexes = zip(*arrivals, strict=True)
    # For a uniform shuffle, both limits are more than 5 standard deviations away.
    assert abs(statistics.correlation(range(len(indexes)), indexes)) < 0.15
    assert statistics.mean(map(int.__eq__, indexes, indexes[1:])) < 0.09
    assert statistics.stdev(times) > 0.7, "expected 1 s for a uniform spread over 3.5 s"
    repeat_times = [time for time, envelope in list_arrivals(gateway) if envelope not in owners]
    assert statistics.stdev(repeat_times) > 16, "expected 23 s for a uniform spread over 80 s"
    assert not any(text in str(gateway.requests) for text in ("198.18.", "client-identity"))
    assert not find_files(cluster, [b"198.18.", b"client-identity"])


def test_spool_has_no_address_whole_receipt_or_plain_envelope(create_scenario):
    scenario, upload = create_scenario(), create_upload()
    cluster = scenario.cluster
    prepare_relays(cluster)
    scenario.start_with_relays(max_delay_ms=480_000)
    assert post_body(cluster, upload.encode_body(), 1).status == 200
    patterns = [b"198.18.", b"client-identity", upload.compute_receipt(), upload.envelopes[0][:16]]
    for delay_s in (0, 4):  # The journal, then the segment.
        time.sleep(delay_s)
        assert not find_files(cluster, patterns)
    assert sum(bool(relay.list_files("spool/*")) for relay in cluster.relays.values()) >= 2
    # `wait_for_empty_spools` ignores these files, and they outlive their epoch.
    paths = [path for relay in cluster.relays.values() for path in relay.list_files("receipts-v1/*")]
    assert b"".join(path.read_bytes() for path in paths) == upload.compute_receipt()[:9]


def test_quota_and_shapes(create_scenario):
    scenario = create_scenario()
    cluster = scenario.cluster
    prepare_relays(cluster)
    scenario.start_with_relays(envelopes_per_s=1, burst_envelopes=256)
    body = create_upload(8).encode_body()
    bodies = [body[:length] for length in (0, 1, 7, 8, 9, len(body) - 1)]
    bodies += [body + b"\0", b"\1" + body[1:], b"\2\2" + body[2:], body[:6] + bytes(2)]
    bodies += [create_upload(*shape).encode_body() for shape in ((7, 384), (257, 384), (512, 128), (8, 385))]
    assert {post_body(cluster, each).status for each in bodies} == {400}
    assert post_body(cluster, create_upload(256, 2176).encode_body()).status == 413
    assert post_body(cluster, create_upload(epoch=2).encode_body()).status == 425
    assert cluster.sum_relay_series("stored_envelopes_total") == 0
    assert post_body(cluster, create_upload(255, 2048).encode_body(), 1).status == 200
    refusal = post_body(cluster, create_upload(256).encode_body(), 1)
    assert (refusal.status, "retry-after" in refusal.headers) == (429, True)
    assert post_body(cluster, create_upload(256).encode_body(), 2).status == 200
    scenario.wait_for_empty_spools()


@pytest.mark.parametrize("kind", ["random", "truncated_report", "unregistered_metric", "other_epoch"])
def test_invalid_envelopes_block_no_valid_one(create_scenario, kind):
    scenario = create_scenario()
    cluster, uploader = scenario.start_with_relays(), scenario.uploader
    reports = uploader.seal_cohort(0, generate_values(), 50)
    invalid_report = {
        "truncated_report": reports[0][:-1],
        "unregistered_metric": reports[0][:1] + bytes(8) + reports[0][9:],
        "other_epoch": reports[0][:9] + (1).to_bytes(4) + reports[0][13:],
    }.get(kind, b"")
    upload = uploader.encrypt_reports(reports + [invalid_report] * 14)
    if kind == "random":
        upload = Upload(0, upload.envelopes[:50] + create_upload(13).envelopes + (bytes(384),))
    assert uploader.post_upload(cluster.endpoints.relay_urls[0], upload, reports).status == 200
    scenario.check_promises()
    wait_until(lambda: cluster.sum_relay_series("delivered_envelopes_total") == 64, "all are delivered")
