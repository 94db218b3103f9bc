"""Faults while the epochs of three schedules close at once."""

import json
import time
from datetime import UTC, datetime

import pytest
from test_recovery import is_incomplete
from test_relay_faults import erase_spool, start_uploads

from asterism_check.harness.server import FAKETIME_LIBRARIES
from asterism_check.polling import sleep_until, wait_until

INIT_OPTIONS = (
    "--epoch-length 20s --grace-period 4s --schedule short=10s --schedule long=40s --schedule monthly=month"
)
MAX_DELAY_MS = 1500


def cut_power(cluster):
    cluster.simulate_power_loss(*cluster.nodes)
    time.sleep(4)
    cluster.start_nodes(*cluster.nodes)


def replace_one_of_each(cluster):
    for server in (cluster.nodes[1], cluster.relays[1], cluster.randomness_replicas[1]):
        erase_spool(server)
        server.start_process()


def recover_without(cluster, *node_ids):
    cluster.kill_nodes(*cluster.nodes)
    for node_id in node_ids:
        cluster.nodes[node_id].erase_disk()
    cluster.start_nodes(*cluster.nodes)
    time.sleep(3)
    assert "incomplete" not in cluster.run_command("recover", "--yes")


FAULTS = {
    "power_loss": cut_power,
    "one_disk_of_each_service": replace_one_of_each,
    "lost_majority": lambda cluster: recover_without(cluster, 2, 3),
    "loss_of_every_disk": lambda cluster: recover_without(cluster, 1, 2, 3),
}


@pytest.mark.parametrize("offset_s", [-2, 3], ids=["before_the_end", "before_the_close"])
@pytest.mark.parametrize("fault", FAULTS)
def test_promises_hold_for_each_schedule(create_scenario, fault, offset_s):
    scenario = create_scenario(INIT_OPTIONS)
    cluster = start_uploads(scenario, MAX_DELAY_MS)
    end_time = scenario.schedule.get_end_time(1)
    sleep_until(end_time + offset_s)
    FAULTS[fault](cluster)
    cluster.wait_until_ready()
    *closing_epochs, month = [schedule.get_epoch(end_time - 1) for schedule in scenario.client.schedules]
    for epoch in closing_epochs:
        scenario.wait_for_deletion(epoch)
    scenario.check_promises()
    acknowledged = scenario.client.load_model().acknowledged
    epochs = [epoch for epoch, groups in acknowledged.items() if groups]
    assert {*closing_epochs, month} <= {*epochs}
    assert not [epoch for epoch in epochs if is_incomplete(cluster, epoch)]


def shift_all_clocks(monkeypatch, unix_time):
    """Sets the wall clock of this process, and of those that it starts, to `unix_time`."""
    get_real_time = time.time
    offset_s = round(unix_time - get_real_time())
    monkeypatch.setattr(time, "time", lambda: get_real_time() + offset_s)
    monkeypatch.setenv("LD_PRELOAD", FAKETIME_LIBRARIES[0])
    monkeypatch.setenv("FAKETIME", f"{offset_s:+d}")
    monkeypatch.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")


@pytest.mark.parametrize(
    "fault", [pytest.param(name, marks=[pytest.mark.short] * (name == "power_loss")) for name in FAULTS]
)
def test_day_week_and_calendar_month_close_at_once(create_scenario, monkeypatch, fault):
    end_time = datetime(2026, 6, 1, tzinfo=UTC).timestamp()  # A Monday.
    shift_all_clocks(monkeypatch, end_time - 40)
    options = f"--epoch-origin {end_time - 7 * 86_400:.0f} --grace-period 4s"
    scenario = create_scenario(f"{options} --schedule daily=1d --schedule monthly=month")
    cluster = start_uploads(scenario, MAX_DELAY_MS)
    sleep_until(end_time - 2)
    FAULTS[fault](cluster)
    cluster.wait_until_ready()
    epochs = [schedule.get_epoch(end_time - 1) for schedule in scenario.client.schedules]
    for epoch in epochs:
        scenario.wait_for_deletion(epoch)
    scenario.check_promises()
    acknowledged = scenario.client.load_model().acknowledged
    urls = [f"{cluster.list_urls('operator')[0]}/v1/epochs/{epoch}" for epoch in epochs]
    periods = [json.loads(cluster.endpoints.query_operator(url).body)["period"] for url in urls]
    assert periods == ["2026-W22", "2026-05-31", "2026-05"]
    assert all(acknowledged[epoch] and acknowledged[epoch + 1] for epoch in epochs)
    assert not [epoch for epoch in epochs if is_incomplete(cluster, epoch)]
    for name, period, epoch in zip(("default", "daily", "monthly"), periods, epochs, strict=True):
        expected = cluster.run_command("epoch", "show", str(epoch))
        for selector in (period, str(epoch)):
            assert cluster.run_command("epoch", "show", "--schedule", name, selector) == expected
    with pytest.raises(AssertionError, match='is not of schedule "daily"'):
        cluster.run_command("epoch", "show", "--schedule", "daily", str(epochs[0]))


@pytest.mark.short
def test_each_schedule_is_archived_under_its_period(create_scenario, tmp_path):
    directory = tmp_path / "archive"
    scenario = create_scenario(f'{INIT_OPTIONS} --set operator.archive.directory="{directory}"')
    cluster = scenario.start_with_load()
    epochs = [
        schedule.get_epoch(scenario.schedule.get_end_time(0) - 1) for schedule in scenario.client.schedules
    ]
    for epoch in epochs[:2]:
        scenario.wait_for_deletion(epoch)
    url = f"{cluster.list_urls('operator')[0]}/v1/epochs/{epochs[1]}"
    period = json.loads(cluster.endpoints.query_operator(url).body)["period"].replace(":", "")
    paths = [directory / name / "manifest.json" for name in ("0", f"short-{period}")]
    wait_until(lambda: all(path.exists() for path in paths), f"{paths} exist")
    scenario.check_promises()
