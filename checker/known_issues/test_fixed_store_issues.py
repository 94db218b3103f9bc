"""Former known issues of a report log whose store is empty or slow. These scenarios must pass."""

import shutil
import time
from pathlib import Path

from asterism_check.client.endpoints import Response
from asterism_check.harness.mock_server import Request

from .bucket import Bucket
from .conftest import DeploymentFactory
from .expectation import check_promise, poll_condition


def test_running_nodes_acknowledge_nothing_into_an_emptied_store(
    create_deployment: DeploymentFactory,
) -> None:
    """The log's directory is empty for a while, like a mount point without its mount."""
    deployment = create_deployment()
    deployment.start_servers()
    deployment.deliver_cohort("common", 60)
    reports = deployment.seal_cohort("common", 40)
    time.sleep(6)
    unmounted_directory = deployment.log_directory.rename(deployment.directory / "unmounted")
    deployment.log_directory.mkdir()
    is_acknowledged = poll_condition(lambda: deployment.post_reports(reports, 1) == {204}, 25)
    deployment.cluster.kill_nodes(*deployment.nodes)
    shutil.rmtree(deployment.log_directory)
    unmounted_directory.rename(deployment.log_directory)
    deployment.recover_from_empty_disks()
    counts, is_marked = deployment.wait_for_read()
    expected = {"common": 100 if is_acknowledged else 60}
    check_promise(counts == expected, f"{expected} became {counts}, is_incomplete={is_marked}")


def test_lost_store_starts_no_rebuild_that_deletes_the_survivors(
    create_deployment: DeploymentFactory,
) -> None:
    """Each shard keeps at least one replica."""
    deployment = create_deployment("--nodes=5 --replication-factor=3")
    cluster = deployment.cluster
    deployment.start_servers()
    deployment.deliver_cohort("common", 70)
    deployment.wait_for_counts({"common": 70})
    time.sleep(5)
    deployment.log_directory.rename(deployment.directory / "lost")
    deployment.log_directory.mkdir()
    time.sleep(15)
    cluster.kill_nodes(3, 4)
    for node_id in (3, 4):
        deployment.nodes[node_id].erase_disk()
    cluster.start_nodes(3, 4)
    time.sleep(40)
    cluster.run_command("recover", "--yes")
    counts, _ = deployment.wait_for_read()
    check_promise(counts == {"common": 70}, f"the survivors had 70 clients, and the counts are {counts}")


def test_slow_store_that_refuses_reports_has_a_cause(
    create_deployment: DeploymentFactory, tmp_path: Path
) -> None:
    with Bucket() as bucket:
        deployment = create_deployment(bucket.format_init_options(tmp_path))
        deployment.start_servers()
        deployment.deliver_cohort("common", 60)

        def delay_request(request: Request) -> Response:
            time.sleep(1)
            return bucket.execute_request(request)

        def is_acknowledged_or_reported() -> bool:
            statuses = deployment.post_reports(deployment.seal_cohort("common", 1))
            return statuses == {204} or any(cause["severity"] != "info" for cause in deployment.list_causes())

        bucket.handle_request = delay_request
        check_promise(poll_condition(is_acknowledged_or_reported, 45), "reports are refused without a cause")
