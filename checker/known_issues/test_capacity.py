"""Sizes that the documents permit and the nodes cannot hold."""

import pytest

from .conftest import DeploymentFactory
from .expectation import check_promise, known_issue

pytestmark = [known_issue, pytest.mark.long]


def test_known_issue_shard_replicas_exceed_the_memory_budget(create_deployment: DeploymentFactory) -> None:
    """docs/sizing.md gives a node 4 times its budget, and 2.5 MiB per replica. Needs 8 GiB of disk space."""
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
