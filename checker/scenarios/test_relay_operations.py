"""The relays' runbooks, under upload load."""

import json
import signal
import time

import pytest
from test_relay_faults import erase_spool, start_uploads

from asterism_check.client.delivery import verify_configuration
from asterism_check.harness.scripted_client import build_options
from asterism_check.polling import wait_until
from asterism_check.record.recording_client import generate_values

# The listeners reload their certificates within this time.
RELOAD_TIME_S = 11


def restart_server(cluster, server):
    """Its new connections show that the others have reloaded their files."""
    server.kill_process(signal.SIGTERM)
    server.start_process()
    cluster.wait_until_ready()
    cluster.wait_for_relays()


@pytest.mark.parametrize("role", ["relay", "peer"])
def test_relay_token_rotation(create_scenario, role):
    """A relay loses its disk between the steps."""
    scenario = create_scenario()
    cluster = start_uploads(scenario)
    path = cluster.relays[1].directory / f"{role}.tokens"
    (old_token,) = (line for line in path.read_text().splitlines() if line and not line.startswith("#"))
    for step, relay in zip(("rotate", "activate", "retire"), cluster.relays.values(), strict=True):
        cluster.run_command("tokens", step, f"--role={role}")
        erase_spool(relay)
        relay.start_process()
        cluster.wait_for_relays()
        scenario.upload_cohort()
        time.sleep(4)
    assert old_token not in path.read_text()
    if role == "relay":
        for url in cluster.list_urls("collector"):
            headers = {"Authorization": f"Bearer {old_token}"}
            assert cluster.endpoints.send_request(f"{url}/v1/configuration", headers=headers).status == 401
    scenario.check_promises()


def test_spool_survives_a_token_that_is_retired_too_early(create_scenario):
    scenario = create_scenario()
    cluster = start_uploads(scenario)
    old_text = (cluster.relays[1].directory / "relay.tokens").read_text()
    paths = [relay.directory / "relay.tokens" for relay in cluster.relays.values()]
    cluster.run_command("tokens", "rotate", "--role=relay")
    cluster.run_command("tokens", "retire", "--role=relay", "--force")
    new_text = paths[0].read_text()
    assert new_text != old_text
    for path in paths:
        path.write_text(old_text)
    wait_until(lambda: cluster.sum_relay_series("can_deliver") == 0, "no relay can deliver")
    wait_until(lambda: cluster.wait_for_status()["health"]["state"] == "critical", "the verdict is critical")
    for path in paths:
        path.write_text(new_text)
    scenario.check_promises()


@pytest.mark.parametrize("party", ["cluster", "relay"])
def test_certificate_authority_rotation_with_relays(create_scenario, party):
    scenario = create_scenario("--tls")
    cluster = scenario.start_with_relays(max_delay_ms=3000)
    for step in ("add-authority", "renew", "retire-authority"):
        scenario.upload_cohort()
        cluster.run_command("certificates", step, *([] if step == "renew" else [f"--party={party}"]))
        for endpoints in (cluster.endpoints, scenario.client.endpoints, scenario.uploader.endpoints):
            endpoints.load_certificates()
        time.sleep(RELOAD_TIME_S)
        for server in (cluster.relays[1], *cluster.nodes.values()):
            restart_server(cluster, server)
        for relay_id in cluster.relays:
            scenario.upload_cohort(relay_id)
    scenario.check_promises()


def test_signing_key_rotation(create_scenario, start_client, tmp_path):
    """One store moves from the old verification key to the new one within an epoch."""
    scenario = create_scenario()
    cluster, client, values = scenario.start_with_relays(), start_client(), generate_values()
    scenario.uploader.deliver_reports(scenario.uploader.seal_cohort(0, values, 50))
    old_options = build_options(cluster, "mixing")

    def report_values(options, timeout_s=60):
        client.open_store(tmp_path / "store", options)
        client.record_values(values)
        return client.flush_reports(timeout_s)

    def wait_for_signatures(expected_count, key):
        for url in cluster.endpoints.relay_urls:

            def fetch_document(url=url):
                body = cluster.endpoints.send_request(f"{url}/v1/configuration").body
                return body if body[1] == expected_count else None

            document = wait_until(fetch_document, f"{url} serves {expected_count} signatures")
            verify_configuration(document, bytes.fromhex(key))

    assert report_values(old_options) == 0
    cluster.run_command("signing-key", "rotate")
    new_key = json.loads((cluster.directory / "cluster.json").read_text())["verification_key"]
    new_options = old_options | {"verification_key": new_key}
    assert new_options != old_options
    wait_for_signatures(4, new_key)
    time.sleep(3)
    assert (report_values(old_options), report_values(new_options)) == (0, 0)
    cluster.run_command("signing-key", "retire", "--yes")
    time.sleep(3)
    wait_for_signatures(2, new_key)
    assert (report_values(old_options, 3), report_values(new_options)) == (1, 0)
    url = cluster.list_urls("operator")[0]
    wait_until(
        lambda: scenario.client.read_export(url, 0).get_counts().get(values) == (51, 55),
        "the store has one share and 5 reports",
    )


def test_removed_relay_loses_no_envelope(create_scenario):
    """A second relay loses its disk as soon as the command has returned."""
    scenario = create_scenario()
    cluster = start_uploads(scenario, 15_000)
    cluster.run_command("relay", "remove", "3")
    removed_relay = cluster.relays.pop(3)
    removed_relay.kill_process(signal.SIGTERM)
    erase_spool(cluster.relays[1])
    cluster.relays[1].start_process()
    cluster.wait_for_relays()
    restart_server(cluster, cluster.relays[2])
    scenario.stop_load()
    scenario.wait_for_empty_spools(400)
    scenario.check_promises()
