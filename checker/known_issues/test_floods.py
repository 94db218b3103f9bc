"""Floods that stop more than the flooded metrics."""

from asterism_check.client.sealing import Metric

from .conftest import DeploymentFactory
from .expectation import known_issue
from .test_fixed_floods import SMALL_METRICS, check_other_metrics, flood_until_refused, start_on_volumes

pytestmark = known_issue


def test_known_issue_flood_that_keeps_moving_stops_the_others(create_deployment: DeploymentFactory) -> None:
    flooded_metrics = [Metric(f"flooded_{index}", ((f"text_{index}", 1000),)) for index in range(4)]
    deployment = create_deployment("", [*flooded_metrics, *SMALL_METRICS])
    start_on_volumes(deployment, 60)
    for metric in flooded_metrics:
        flood_until_refused(deployment, 0, metric)
    deployment.cluster.kill_nodes(*deployment.nodes)
    deployment.cluster.start_nodes(*deployment.nodes)
    deployment.cluster.wait_until_ready(listener="collector")
    flood_until_refused(deployment, 0, *flooded_metrics)
    check_other_metrics(deployment, 0, *SMALL_METRICS)
