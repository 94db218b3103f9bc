"""Commands and checks that approve a broken state."""

import shutil

from .conftest import DeploymentFactory
from .expectation import check_promise, known_issue, poll_condition

pytestmark = known_issue


def test_known_issue_node_at_the_former_location_of_the_log_acknowledges(
    create_deployment: DeploymentFactory,
) -> None:
    """The operator copies the log while the nodes are stopped, and misses the configuration of node 3."""
    deployment = create_deployment()
    cluster = deployment.cluster
    deployment.start_servers()
    deployment.deliver_cohort("common", 60)
    cluster.kill_nodes(1, 2, 3)
    shutil.copytree(deployment.log_directory, cluster.directory / "former-log")
    deployment.nodes[3].edit_config('"../report-log"', '"../former-log"')
    cluster.start_nodes(1, 2)
    cluster.wait_until_ready()
    cluster.start_nodes(3)
    reports = deployment.seal_cohort("common", 40)
    is_acknowledged = poll_condition(lambda: deployment.post_reports(reports, 3) == {204}, 30)
    cluster.kill_nodes(1, 2, 3)
    deployment.nodes[3].edit_config('"../former-log"', '"../report-log"')
    deployment.recover_from_empty_disks()
    counts, _ = deployment.wait_for_read()
    check_promise(counts == {"common": 100} or not is_acknowledged, f"100 clients became {counts}")
