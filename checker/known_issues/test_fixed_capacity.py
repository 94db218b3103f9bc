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


def test_shard_replicas_follow_the_memory_budget(create_deployment: DeploymentFactory) -> None:
    """The limit is 4 times the budget, and 2.5 MiB per replica. Needs 8 GiB of disk space."""
    budget_mib, shard_count = 256, 96
    deployment = create_deployment(
        f"--set=cluster.memory_budget_mib={budget_mib} --shard-count={shard_count}"
    )
    deployment.start_servers()
    path = deployment.directory / "workload.toml"
    path.write_text(deployment.cluster.run_command("simulate", "--workload=singletons", "--print-metrics"))
    deployment.cluster.run_command("metrics", "apply", str(path))
    options = "--workload=singletons --reports=2000000 --batch-size=500 --randomness=keyed-hash --threads=2"
    deployment.cluster.run_command("simulate", *options.split())
    peak_mib = max(node.measure_resources()["peak_rss_mib"] for node in deployment.nodes.values())
    limit_mib = 4 * budget_mib + 2.5 * shard_count
    check_promise(peak_mib <= limit_mib, f"the peak RSS is {peak_mib} MiB, expected at most {limit_mib}")
