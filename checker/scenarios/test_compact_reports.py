"""The compact layout and the summary of the metric list, with the independent client."""

import json
import os
from dataclasses import replace

from asterism_check.client.delivery import encrypt_upload, verify_response
from asterism_check.client.sealing import ClientState, Domain, Metric, seal_report
from asterism_check.polling import wait_until

METRIC = Metric(
    "check.compact",
    (("channel", 30), ("count", 30), ("locale", 6)),
    domains=(Domain(("release", "beta")), Domain(boundaries=(1, 10)), Domain()),
)


def test_compact_reports_are_counted_as_labels_at_the_threshold(create_scenario):
    scenario = create_scenario()
    cluster = scenario.start_with_relays()
    cluster.register_metric(METRIC)
    endpoints, epoch = cluster.endpoints, scenario.schedule.get_current_epoch()
    url, key = endpoints.relay_urls[0], bytes.fromhex(endpoints.verification_key)

    def fetch_configuration(query):
        return verify_response(endpoints.send_request(f"{url}/v1/configuration?{query}").body, key)

    def fetch_list_with_metric():
        result = fetch_configuration("version=3&metric_list=full")
        return result if METRIC.compute_digest()[:8] in result[0].metric_ids else None

    _, expected_summary = wait_until(fetch_list_with_metric, "the relay lists the metric")
    configuration, summary = fetch_configuration("version=3")
    assert (configuration.metric_ids, summary) == ((), expected_summary)

    def seal_reports(values, client_count, inner_field=None):
        layers = scenario.uploader.randomness.fetch_layers(METRIC, epoch, values)
        if inner_field is not None:
            layers[1] = replace(layers[1], padded_value=inner_field)
        return [
            seal_report(METRIC, epoch, 0, os.urandom(12), ClientState().attach_shares(layers))
            for _ in range(client_count)
        ]

    common_values = ("beta", "[1,10)", "es")
    reports = seal_reports(common_values, 50) + seal_reports(("release", "<1", "es"), 49)
    # The index of another label, and one beyond the last label.
    reports += seal_reports(common_values, 1, b"\x00") + seal_reports(common_values, 1, b"\x03")
    upload = encrypt_upload(configuration, reports, unit_bytes=8)
    assert len(upload.envelopes[0]) == 248
    assert endpoints.send_request(f"{url}/v1/uploads", upload.encode_body()).body == upload.compute_receipt()

    def fetch_counts():
        route = f"{cluster.list_urls('operator')[0]}/v1/epochs/{epoch}/metrics/{METRIC.name}/export"
        rows = map(json.loads, endpoints.query_operator(f"{route}?format=jsonl").body.splitlines())
        return {tuple(row["values"]): row["clients"] for row in rows}

    expected_counts = {common_values[:1]: 52, common_values[:2]: 50, common_values: 50}
    wait_until(lambda: fetch_counts() == expected_counts, "the rows have the valid layers' counts")
