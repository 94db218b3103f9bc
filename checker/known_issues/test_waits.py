"""Work that waits for a server although a majority of the nodes and the store are up."""

import time

from asterism_check.polling import sleep_until

from .conftest import DeploymentFactory
from .deployment import format_schedule
from .expectation import check_promise, known_issue, poll_condition

pytestmark = known_issue


def test_known_issue_restart_during_a_close_waits_for_a_dead_node(
    create_deployment: DeploymentFactory,
) -> None:
    deployment = create_deployment(format_schedule(3600, 15, 4))
    deployment.start_servers()
    deployment.deliver_cohort("common", 60)
    sleep_until(deployment.schedule.get_end_time(0) + 0.5)
    deployment.deliver_reports(deployment.seal_cohort("common", 60, 1))
    deployment.wait_for_counts({"common": 60}, 1)
    deadline = time.monotonic() + 30
    while not any(deployment.log_directory.glob("closes/*")):
        assert time.monotonic() < deadline, "the close has not begun"
        time.sleep(0.01)
    time.sleep(0.05)
    deployment.cluster.kill_nodes(1, 2, 3)
    deployment.cluster.start_nodes(1, 2)
    is_readable = poll_condition(lambda: deployment.read_counts(1), 60)
    check_promise(is_readable, f"epoch 1 is unreadable for 60 s, with {deployment.describe_causes()}")
