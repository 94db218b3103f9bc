"""Scenarios of former known issues: the report log keeps the effect of a command that has succeeded."""

import time
from pathlib import Path

from asterism_check.client.endpoints import Response
from asterism_check.client.sealing import Metric
from asterism_check.harness.mock_server import Request
from asterism_check.polling import wait_until

from .bucket import Bucket
from .conftest import DeploymentFactory
from .deployment import METRIC
from .expectation import check_promise


def test_command_that_reverts_one_of_unknown_outcome_is_not_undone(
    create_deployment: DeploymentFactory, tmp_path: Path
) -> None:
    """The store writes the snapshot of `rows unhide`, and goes down before it answers."""
    with Bucket() as bucket:
        deployment = create_deployment(bucket.format_init_options(tmp_path))
        deployment.start_servers()
        deployment.deliver_cohort("personal", 60)
        deployment.wait_for_counts({"personal": 60})
        options = (f"--metric={METRIC.name}", "--value=personal")
        deployment.cluster.run_command("rows", "hide", *options)
        time.sleep(3)

        def fail_after_snapshot(request: Request) -> Response:
            response = bucket.execute_request(request)
            if request.method != "PUT" or "/facts/" not in request.path:
                return response
            bucket.handle_request = lambda _: Response(503)
            return Response(503)

        bucket.handle_request = fail_after_snapshot
        assert deployment.run_command("rows", "unhide", *options).returncode != 0
        is_hidden = deployment.run_command("rows", "hide", *options).returncode == 0
        deployment.cluster.kill_nodes(*deployment.nodes)
        bucket.handle_request = bucket.execute_request
        deployment.recover_from_empty_disks()
        counts, _ = deployment.wait_for_read()
    check_promise(not (is_hidden and counts), f"`rows hide` has succeeded, and the rows are {counts}")


def test_restore_keeps_annotations_beside_a_registration(
    create_deployment: DeploymentFactory,
) -> None:
    deployment = create_deployment()
    deployment.start_servers()

    def apply_metrics(expiry_year: int, other_text: str) -> None:
        text = METRIC.format_toml() + f'expires = "{expiry_year}-01-01"\n' + other_text
        (path := deployment.directory / "annotated.toml").write_text(text)
        deployment.cluster.run_command("metrics", "apply", str(path))

    def fetch_annotations() -> object:
        metrics = wait_until(lambda: deployment.query_operator("/v1/metrics"), "the metrics are listed")
        return metrics["annotations"]

    apply_metrics(2130, "")
    time.sleep(10)
    deployment.copy_disks()
    apply_metrics(2135, Metric("later", (("other", 8),)).format_toml())
    expected = fetch_annotations()
    time.sleep(10)
    deployment.cluster.kill_nodes(*deployment.nodes)
    deployment.restore_disks()
    wait_until(lambda: "later" in str(deployment.query_operator("/v1/metrics")), "the new metric is adopted")
    time.sleep(5)
    actual = fetch_annotations()
    check_promise(actual == expected, f"the annotations are {actual}, expected {expected}")
