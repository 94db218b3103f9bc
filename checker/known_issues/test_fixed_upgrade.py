"""Upgrades that must keep what the earlier release had recorded."""

import os
import time
from pathlib import Path

import pytest

from .conftest import REPOSITORY, DeploymentFactory
from .expectation import check_promise


def test_recovery_marks_the_gap_of_an_outage_that_began_before_the_upgrade(
    create_deployment: DeploymentFactory, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """`scripts/test upgrade` builds the earlier release."""
    new_binary = Path(os.environ.get("ASTERISM_BINARY", REPOSITORY / "target/release/asterism")).resolve()
    releases = Path(os.environ.get("ASTERISM_RELEASES", REPOSITORY / "target/released"))
    monkeypatch.setenv("ASTERISM_BINARY", str(releases / "asterism-4e64663c"))
    deployment = create_deployment()
    cluster = deployment.cluster
    deployment.start_servers()
    deployment.deliver_cohort("common", 60)
    time.sleep(6)
    hidden_log = deployment.log_directory.rename(tmp_path / "hidden-log")
    deployment.log_directory.touch()
    deployment.deliver_cohort("common", 40)
    deployment.wait_for_counts({"common": 100})
    cluster.binary = new_binary
    for node_id, node in deployment.nodes.items():
        cluster.kill_nodes(node_id)
        node.command[0] = str(new_binary)
        cluster.start_nodes(node_id)
        time.sleep(8)
    cluster.kill_nodes(*deployment.nodes)
    deployment.log_directory.unlink()
    hidden_log.rename(deployment.log_directory)
    deployment.recover_from_empty_disks()
    counts, is_marked = deployment.wait_for_read()
    check_promise(counts == {"common": 100} or is_marked, f"100 clients became {counts} without a mark")
