"""A confirmed report counts, or else its epoch is marked, across closes, recoveries and wrong clocks."""

import json
import subprocess
import time

import pytest
from test_recovery import INCOMPLETE, damage_logs, is_incomplete, wait_for_counts
from test_relay_faults import WEEK_S, copy_spool, erase_spool, needs_faketime, restore_spool, start_uploads

from asterism_check.client.sealing import Metric
from asterism_check.polling import sleep_until, wait_until
from asterism_check.record.recording_client import METRIC, generate_values


def format_weekly_schedule(remaining_s, grace_period):
    """Returns the `init` options of weekly epochs, of which the first ends in `remaining_s`."""
    return f"--epoch-origin {int(time.time()) + remaining_s - WEEK_S} --grace-period {grace_period}"


def list_codes(cluster):
    return [cause["code"] for cause in cluster.wait_for_status()["health"]["causes"]]


def fetch_epoch_status(cluster, epoch):
    return next(each for each in cluster.wait_for_status()["epochs"] if each["epoch"] == epoch)


def upload_to_each_relay(scenario):
    """Returns the client count of each new measurement."""
    return {scenario.upload_cohort(relay_id): 50 for relay_id in scenario.cluster.relays}


def recover_from_node_3(cluster):
    cluster.kill_nodes(1, 2)
    for node_id in (1, 2):
        cluster.nodes[node_id].erase_disk()
    cluster.start_nodes(1, 2, 3)
    time.sleep(3)
    cluster.run_command("recover", "--yes")


@pytest.mark.parametrize("outage_s", [10, pytest.param(1200, marks=pytest.mark.long)])
@pytest.mark.parametrize("kinds", ["nodes", "relays", "nodes-relays"])
def test_outage_across_a_close_loses_nothing(create_scenario, kinds, outage_s):
    """The servers lose power while the spools are full, and return `outage_s` after the close was due."""
    scenario = create_scenario(format_weekly_schedule(45, "20s"))
    cluster = start_uploads(scenario, 480_000)
    time.sleep(5)
    scenario.stop_load()
    assert cluster.sum_relay_series("pending_envelopes") > 1000
    servers = [server for kind in kinds.split("-") for server in getattr(cluster, kind).values()]
    for server in servers:
        server.simulate_power_loss()
    sleep_until(scenario.schedule.get_close_time(0) + outage_s)
    for server in servers:
        server.start_process()
        time.sleep(4)
    scenario.wait_for_deletion(0)
    assert "relay_envelopes_lost" not in list_codes(cluster)
    scenario.check_promises()


def recover_later_epoch(scenario):
    """Destroys a shard of epoch 1 while the spools have reports of epochs 0 and 1.

    Returns the client count of each measurement, for each of these epochs.
    """
    cluster, uploader = scenario.start_with_relays(max_delay_ms=4000), scenario.uploader
    cohorts = {values: uploader.seal_cohort(0, values, 50) for values in map(generate_values, [()] * 3)}
    sleep_until(scenario.schedule.get_end_time(0) + 1)
    later_counts = upload_to_each_relay(scenario)
    wait_for_counts(scenario, 1, later_counts)
    cluster.kill_nodes(1, 2, 3)
    for reports, url in zip(cohorts.values(), cluster.endpoints.relay_urls, strict=True):
        assert uploader.post_upload(url, uploader.encrypt_reports(reports), reports, True).status == 200
    later_counts |= upload_to_each_relay(scenario)
    for node in cluster.nodes.values():
        damage_logs(node, "epochs/1/*/shard-0-*/manifest")
    cluster.start_nodes(1, 2, 3)
    time.sleep(3)
    cluster.run_command("recover", "--yes")
    return dict.fromkeys(cohorts, 50), later_counts


def test_rebuild_of_a_later_epoch_keeps_the_spools_of_both_epochs(create_scenario):
    scenario = create_scenario(format_weekly_schedule(30, "100s"))
    earlier_counts, later_counts = recover_later_epoch(scenario)
    later_counts |= upload_to_each_relay(scenario)
    scenario.wait_for_close(0)
    wait_for_counts(scenario, 0, earlier_counts)
    wait_for_counts(scenario, 1, later_counts)
    scenario.check_promises()
    assert not any(is_incomplete(scenario.cluster, epoch) for epoch in (0, 1))


# The restart of all nodes marks the open epochs; see "False marks without a log" in the README.
@pytest.mark.xfail(raises=AssertionError, strict=True, reason="epoch 0 is complete, but marked")
def test_recovery_of_a_later_epoch_without_a_report_log_keeps_the_spools_of_an_earlier_one(create_scenario):
    scenario = create_scenario(format_weekly_schedule(30, "100s"))
    cluster, uploader = scenario.cluster, scenario.uploader
    cluster.remove_report_log()
    earlier_counts, _ = recover_later_epoch(scenario)

    def check_direct_refusal():
        """Epoch 1 is stopped but not closed, so it takes no report and gives no final status."""
        for url in cluster.list_urls("collector"):
            assert scenario.client.post_reports(url, [scenario.client.seal_singleton(1)]) == [503]

    check_direct_refusal()
    scenario.wait_for_close(0)
    wait_for_counts(scenario, 0, earlier_counts)
    assert (is_incomplete(cluster, 0), is_incomplete(cluster, 1)) == (False, True)
    check_direct_refusal()
    reports = [uploader.seal_singleton(1)]
    for url in cluster.endpoints.relay_urls:
        assert uploader.post_upload(url, uploader.encrypt_reports(reports), reports).status == 503


@needs_faketime
@pytest.mark.parametrize(("node_ids", "relay_ids"), [((1,), (1,)), ((1, 2), (1, 2, 3))], ids=["one", "most"])
def test_nodes_and_relays_that_are_weeks_ahead_lose_nothing(create_scenario, node_ids, relay_ids):
    """Relay 1 reaches only node 1."""
    scenario = create_scenario(format_weekly_schedule(75, "20s"))
    cluster = scenario.cluster
    servers = [*map(cluster.nodes.get, node_ids), *map(cluster.relays.get, relay_ids)]
    cluster.relays[1].set_config_value("gateway_urls", cluster.endpoints.collector_urls[:1])
    for server in servers:
        server.set_clock_offset(0)
    start_uploads(scenario, 15_000)
    for offset_s in (3 * WEEK_S, 0):
        for server in servers:
            server.set_clock_offset(offset_s)
        time.sleep(8)
    assert scenario.schedule.get_current_epoch() == 0
    upload_to_each_relay(scenario)
    scenario.wait_for_deletion(0)
    upload_to_each_relay(scenario)
    scenario.stop_load()
    scenario.wait_for_empty_spools(400)
    scenario.check_promises()


def test_upload_after_the_loss_of_an_envelope_key_counts_or_is_refused(create_scenario):
    scenario = create_scenario("--epoch-length 45s --grace-period 10s")
    cluster, uploader = scenario.start_with_relays(max_delay_ms=20_000), scenario.uploader
    cluster.wait_until_replicated()
    cluster.kill_nodes(3)
    epoch = max(each["epoch"] for each in cluster.wait_for_status()["epochs"]) + 2
    sleep_until(scenario.schedule.get_end_time(epoch - 1) + 1)
    uploader.seal_cohort(epoch, generate_values(), 1)
    recover_from_node_3(cluster)
    statuses = []
    for url in cluster.endpoints.relay_urls * 20:
        reports = [uploader.seal_singleton(epoch)]
        statuses.append(uploader.post_upload(url, uploader.encrypt_reports(reports), reports).status)
        time.sleep(0.2)
    scenario.wait_for_close(epoch)
    wait_for_counts(scenario, epoch + 1, upload_to_each_relay(scenario))
    totals = scenario.client.read_totals(cluster.list_urls("operator")[0], epoch)
    assert totals.reports["accepted"] == statuses.count(200), (statuses, is_incomplete(cluster, epoch))


def recover_from_a_node_without_metric(scenario, lost_metric):
    cluster = scenario.start_with_relays()
    cluster.wait_until_replicated()
    cluster.kill_nodes(3)
    cluster.register_metric(lost_metric)
    metric_id, urls = lost_metric.compute_digest()[:8], cluster.endpoints.relay_urls
    wait_until(
        lambda: all(metric_id in scenario.uploader.fetch_configuration(url).metric_ids for url in urls),
        "every relay lists the metric",
    )
    recover_from_node_3(cluster)
    wait_for_counts(scenario, 0, upload_to_each_relay(scenario))


def test_recovery_keeps_a_metric_that_the_survivor_lacks(create_scenario):
    scenario, metric = create_scenario(), Metric("check.lost", METRIC.attributes)
    cluster = scenario.cluster
    recover_from_a_node_without_metric(scenario, metric)
    for url in cluster.list_urls("collector"):
        assert metric.name.encode() in cluster.endpoints.send_request(f"{url}/v1/config").body
    scenario.check_promises()
    assert "metrics_lost" not in list_codes(cluster)
    assert not is_incomplete(cluster, 0)


def test_metric_that_a_recovery_without_a_report_log_loses_blocks_no_other(create_scenario):
    scenario, lost_metric = create_scenario(), Metric("check.lost", METRIC.attributes)
    cluster = scenario.cluster
    cluster.remove_report_log()
    recover_from_a_node_without_metric(scenario, lost_metric)
    wait_until(lambda: "metrics_lost" in list_codes(cluster), "the status names the cause")
    assert is_incomplete(cluster, 0)
    cluster.register_metric(lost_metric)
    wait_until(lambda: "metrics_lost" not in list_codes(cluster), "the remedy ends the cause")
    wait_for_counts(scenario, 0, upload_to_each_relay(scenario))


@needs_faketime
def test_short_grace_period_admits_uploads_through_its_first_half(create_scenario):
    scenario = create_scenario(format_weekly_schedule(45 * 60, "1h"))
    cluster, uploader = scenario.cluster, scenario.uploader
    servers = [*cluster.list_servers(), *cluster.relays.values()]
    for server in servers:
        server.set_clock_offset(0)
    scenario.start_with_relays(max_delay_ms=480_000)
    for minutes_after_end, expected_status in ((-45, 200), (-1, 200), (1, 200), (28, 200), (55, 410)):
        for server in servers:
            server.set_clock_offset(60 * (45 + minutes_after_end))
        time.sleep(4)
        for url in cluster.endpoints.relay_urls:
            reports = [uploader.seal_singleton(0)]
            response = uploader.post_upload(url, uploader.encrypt_reports(reports), reports)
            assert response.status == expected_status, (minutes_after_end, response)


def test_deletion_stays_unconfirmed_while_a_relay_is_down(create_scenario):
    scenario = create_scenario(format_weekly_schedule(30, "10s"))
    cluster = scenario.start_with_relays(max_delay_ms=480_000)
    expected = upload_to_each_relay(scenario)
    cluster.relays[2].kill_process()
    scenario.wait_for_close(0)
    wait_for_counts(scenario, 0, expected)
    cluster.simulate_power_loss(1, 2, 3)
    cluster.start_nodes(1, 2, 3)
    cluster.wait_until_ready()
    time.sleep(5)
    status = fetch_epoch_status(cluster, 0)
    assert status["deletion"] == "pending" and status["pending_relays"] == ["relay-2"]
    assert sorted(relay["is_up"] for relay in cluster.wait_for_status()["relays"]) == [False, True, True]
    cluster.relays[2].start_process()
    wait_until(lambda: fetch_epoch_status(cluster, 0)["deletion"] == "confirmed", "the deletion is confirmed")
    scenario.wait_for_empty_spools(0)
    scenario.check_promises()


@pytest.mark.parametrize(
    "faults",
    ["erase-erase-none", "erase-erase-erase", "restore-restore-restore", "down-erase-none", "down-down-none"]
    + ["delete-delete-delete", "truncate-truncate-truncate"],
)
def test_loss_of_both_copies_marks_every_view(create_scenario, tmp_path, faults):
    """`faults` has one fault for each relay."""
    archive_option = f'--set operator.archive.directory="{tmp_path}/archive"'
    scenario = create_scenario(f"{format_weekly_schedule(40, '10s')} {archive_option}")
    cluster = scenario.start_with_relays(max_delay_ms=480_000)
    cluster.run_command("settings", "--drain-timeout=60s")
    backups = [copy_spool(relay) for relay in cluster.relays.values()]
    for _ in range(4):
        upload_to_each_relay(scenario)
        time.sleep(1)
    for relay in cluster.relays.values():
        relay.kill_process()
    for relay, backup, fault in zip(cluster.relays.values(), backups, faults.split("-"), strict=True):
        if fault == "erase":
            erase_spool(relay)
        elif fault == "restore":
            restore_spool(relay, backup)
        for path in relay.list_files("spool/*") if fault in ("delete", "truncate") else []:
            path.unlink() if fault == "delete" else path.write_bytes(b"")
        if fault != "down":
            relay.start_process()
    if "down" in faults:
        wait_until(lambda: "drain_timed_out" in list_codes(cluster), "the drain times out", timeout_s=180)
        assert fetch_epoch_status(cluster, 0)["is_draining"]
        cluster.run_command("epoch", "force-close", "0", "--yes")
    scenario.wait_for_close(0)
    url = cluster.list_urls("operator")[0]
    accepted_count = scenario.client.read_totals(url, 0).reports["accepted"]
    assert accepted_count < 600, "the faults lost no report"
    assert is_incomplete(cluster, 0), f"{accepted_count} of 600 confirmed reports are unmarked"
    wait_until(lambda: "relay_envelopes_lost" in list_codes(cluster), "the incident is raised")
    cluster.run_command("acknowledge", "relay_envelopes_lost")
    cluster.simulate_power_loss(1, 2, 3)
    cluster.start_nodes(1, 2, 3)
    export_url = f"{url}/v1/epochs/0/metrics/{METRIC.name}/export"
    wait_until(lambda: cluster.endpoints.query_operator(export_url).status == 409, "the export is refused")
    cluster.wait_until_ready()
    assert (
        cluster.endpoints.query_operator(export_url + INCOMPLETE).headers["asterism-counts"] == "incomplete"
    )
    for command in (["query"], ["trend", "--value=any"]):
        command += [f"--metric={METRIC.name}", "--epoch=0", f"--directory={cluster.directory}"]
        assert (
            b"incomplete"
            in subprocess.check_output([cluster.binary, *command], stderr=subprocess.STDOUT).lower()
        )
    wait_until((path := tmp_path / "archive/0/manifest.json").exists, "the epoch is archived")
    assert json.loads(path.read_text())["is_incomplete"]
