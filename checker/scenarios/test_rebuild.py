"""The rebuild of an epoch from the report log."""

import shutil
import time

import pytest
from test_receipts import list_codes
from test_recovery import deliver_cohort, is_incomplete, wait_for_counts

from asterism_check.polling import wait_until
from asterism_check.record.recording_client import generate_values


def get_rebuild_percent(cluster):
    return cluster.wait_for_status()["epochs"][0]["rebuild_percent"]


def check_exact_results(scenario):
    """The recorded history has every response and every read, so a lost report or a falling count fails."""
    scenario.wait_for_deletion(0)
    scenario.check_promises()
    assert not is_incomplete(scenario.cluster, 0)


@pytest.mark.short
def test_rebuild_takes_reports_and_continues_after_a_kill(create_scenario):
    scenario = create_scenario("--epoch-length 40s --grace-period 2s")
    cluster, values = scenario.start_with_load(), generate_values()
    deliver_cohort(scenario, 0, values, 60)
    wait_for_counts(scenario, 0, {values: 60})
    time.sleep(2)
    cluster.kill_nodes(1, 2, 3)
    for node in cluster.nodes.values():
        shutil.rmtree(node.data_directory / "epochs")
    # A directory in its place makes each read of one object fail, which holds the rebuild.
    path = max((cluster.directory / "report-log").glob("epochs/0/log/*/*/00a"))
    content = path.read_bytes()
    path.unlink()
    path.mkdir()
    cluster.start_nodes(1, 2, 3)
    cluster.run_command("recover", "--yes")

    wait_until(lambda: get_rebuild_percent(cluster), "the rebuild has progress")
    assert "epoch_rebuilding" in list_codes(cluster)
    response = cluster.endpoints.query_operator(f"{cluster.list_urls('operator', 1)[0]}/v1/epochs/0")
    assert response.status == 503 and b"% is done" in response.body
    deliver_cohort(scenario, 0, values, 10)
    cluster.kill_nodes(1, 2, 3)
    path.rmdir()
    path.write_bytes(content)
    cluster.start_nodes(1, 2, 3)
    wait_for_counts(scenario, 0, {values: 70})
    check_exact_results(scenario)


def test_lost_majority_that_returns_acknowledges_nothing(create_scenario):
    """Nodes 2 and 3 have more than the survivor, and return while it is down."""
    scenario = create_scenario("--epoch-length 50s --grace-period 2s")
    cluster, values = scenario.start_with_load(), generate_values()
    deliver_cohort(scenario, 0, values, 60)
    cluster.kill_nodes(1)
    deliver_cohort(scenario, 0, values, 40, 2, 3)
    wait_for_counts(scenario, 0, {values: 100}, 2, 3)
    cluster.kill_nodes(2, 3)
    cluster.start_nodes(1)
    assert "incomplete" not in cluster.run_command("recover", "--lost-node=2", "--lost-node=3", "--yes")
    wait_for_counts(scenario, 0, {values: 100}, 1)
    deliver_cohort(scenario, 0, values, 10, 1)

    cluster.kill_nodes(1)
    cluster.start_nodes(2, 3)
    deadline = time.monotonic() + 8
    while time.monotonic() < deadline:
        for url in cluster.list_urls("collector", 2, 3):
            assert scenario.client.post_reports(url, [scenario.client.seal_singleton(0)]) != [204]
    cluster.start_nodes(1)
    wait_for_counts(scenario, 0, {values: 110}, 1)
    cluster.kill_nodes(2, 3)
    scenario.wait_for_close(0)
    scenario.check_promises()
    assert not is_incomplete(cluster, 0)
