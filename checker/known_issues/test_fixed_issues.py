"""Scenarios of former known issues, which must pass."""

import re
import time

from asterism_check.polling import sleep_until

from .conftest import DeploymentFactory
from .deployment import RESERVE_MIB, format_schedule
from .expectation import check_promise, poll_condition
from .volumes import set_free_space


def test_close_needs_no_collector(create_deployment: DeploymentFactory) -> None:
    deployment = create_deployment(f"--storage-only --collector-nodes=1 {format_schedule(3600, 20)}")
    deployment.start_servers()
    deployment.deliver_cohort("common", 60)
    deployment.wait_for_counts({"common": 60})
    deployment.cluster.kill_nodes(4)
    sleep_until(deployment.schedule.get_close_time(0))
    is_closed = poll_condition(lambda: deployment.fetch_epoch_state(0) == "closed", 60)
    check_promise(is_closed, f"epoch 0 is not closed after 60 s, with {deployment.describe_causes()}")


def test_reads_resume_after_a_restart_below_the_reserve(create_deployment: DeploymentFactory) -> None:
    deployment = create_deployment()
    deployment.mount_data_volumes(256)
    deployment.start_servers()
    deployment.deliver_cohort("common", 60)
    time.sleep(3)
    for node in deployment.nodes.values():
        set_free_space(node, RESERVE_MIB * 3 // 4)
    time.sleep(10)
    deployment.wait_for_counts({"common": 60})
    deployment.cluster.kill_nodes(*deployment.nodes)
    deployment.cluster.start_nodes(*deployment.nodes)
    is_readable = poll_condition(deployment.read_counts, 60)
    check_promise(is_readable, f"no read succeeds for 60 s, with {deployment.describe_causes()}")


def test_check_stop_refuses_the_node_between_two_others(
    create_deployment: DeploymentFactory,
) -> None:
    deployment = create_deployment()
    cluster = deployment.cluster
    cluster.enable_proxies()
    deployment.start_servers()
    deployment.deliver_cohort("common", 60)
    cluster.wait_until_replicated()
    cluster.network.partition_nodes([1], [3])
    time.sleep(15)
    if deployment.run_command("node", "check-stop", "2", "--wait=20s").returncode == 0:
        cluster.kill_nodes(2)
    reports = deployment.seal_cohort("common", 1)
    is_acknowledged = poll_condition(lambda: deployment.post_reports(reports) == {204}, 30)
    check_promise(is_acknowledged, f"the approved stop of node 2 leaves {deployment.describe_causes()}")


def test_cluster_without_a_collector_has_a_cause(create_deployment: DeploymentFactory) -> None:
    deployment = create_deployment()
    for node in deployment.nodes.values():
        text = (node.directory / "config.toml").read_text()
        (node.directory / "config.toml").write_text(
            re.sub(r"(?ms)^\[collector[^\n]*\n.*?(?=^\[|\Z)", "", text)
        )
        del node.config["collector"]
    deployment.start_servers()
    deployment.cluster.wait_until_replicated()
    has_cause = poll_condition(lambda: "no_collector" in deployment.describe_causes(), 30)
    check_promise(has_cause, f"no node takes reports, and `status` has {deployment.describe_causes()}")
