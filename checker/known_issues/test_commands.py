"""Commands that succeed although the report log may not keep their effect."""

import time
from pathlib import Path

from asterism_check.client.endpoints import Response
from asterism_check.harness.mock_server import Request

from .bucket import Bucket
from .conftest import DeploymentFactory
from .deployment import METRIC
from .expectation import check_promise, known_issue

pytestmark = known_issue


def test_known_issue_command_that_reverts_one_of_unknown_outcome_is_undone(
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
