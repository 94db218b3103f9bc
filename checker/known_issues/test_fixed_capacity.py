"""Scenarios of former known issues with large sizes, which must pass."""

import signal
from functools import partial

import pytest

from asterism_check.client.sealing import Domain, Metric
from asterism_check.polling import wait_until

from .conftest import DeploymentFactory
from .expectation import check_promise, poll_condition

pytestmark = pytest.mark.long


def test_nodes_start_and_count_with_over_64_mib_of_metadata(create_deployment: DeploymentFactory) -> None:
    """Each retired definition has 3 MB."""
    deployment = create_deployment("--shard-count=2")
    cluster, path = deployment.cluster, deployment.directory / "version.toml"
    deployment.start_servers()

    def repeat_command(*arguments: str) -> None:
        """A change of this size can time out."""
        wait_until(lambda: deployment.run_command(*arguments).returncode == 0, f"{arguments} succeeds")

    attributes = tuple((f"attribute_{index}", 64) for index in range(12))
    domain = Domain(tuple(f"label-{index}-".ljust(56, "x") for index in range(4096)))
    for version in range(33):
        metric = Metric(f"catalog.v{version}", attributes, domains=(domain,) * len(attributes))
        path.write_text(metric.format_toml())
        repeat_command("metrics", "apply", str(path))
        repeat_command("metrics", "retire", metric.name, "--yes")

    def is_healthy(url: str) -> bool:
        return cluster.endpoints.send_request(url).status == 200

    for node_id, node in deployment.nodes.items():
        node.kill_process(signal.SIGTERM)
        node.start_process()
        url = f"{node.get_url('collector')}/healthz"
        is_ready = poll_condition(partial(is_healthy, url), 60)
        check_promise(is_ready, f"node {node_id} is not ready 60 s after its restart")
    deployment.deliver_cohort("common", 60)
    deployment.wait_for_counts({"common": 60})
    cluster.kill_nodes(*deployment.nodes)
    deployment.recover_from_empty_disks()
    deployment.wait_for_counts({"common": 60})
    cluster.check_no_crash()
