"""Scenarios of former known issues, which must pass."""

import re
import shutil
import time
from pathlib import Path

from asterism_check.client.endpoints import Response
from asterism_check.client.sealing import Metric
from asterism_check.harness.mock_server import Request
from asterism_check.polling import sleep_until, wait_until

from .bucket import Bucket
from .conftest import DeploymentFactory
from .deployment import METRIC, RESERVE_MIB, Deployment, format_schedule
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


def hide_row(deployment: Deployment, value: str) -> bool:
    command = ("rows", "hide", f"--metric={METRIC.name}", f"--value={value}")
    return deployment.run_command(*command).returncode == 0


def test_recovery_undoes_no_command_that_has_succeeded(create_deployment: DeploymentFactory) -> None:
    deployment = create_deployment()
    deployment.start_servers()
    deployment.deliver_cohort("personal", 60)
    deployment.wait_for_counts({"personal": 60})
    time.sleep(3)
    unmounted_directory = deployment.log_directory.rename(deployment.directory / "unmounted")
    is_hidden = hide_row(deployment, "personal")
    deployment.cluster.kill_nodes(*deployment.nodes)
    unmounted_directory.rename(deployment.log_directory)
    deployment.recover_from_empty_disks()
    counts, _ = deployment.wait_for_read()
    check_promise(not (is_hidden and counts), f"`rows hide` has succeeded, and the rows are {counts}")


def test_restore_before_the_store_keeps_a_logged_command(
    create_deployment: DeploymentFactory,
) -> None:
    deployment = create_deployment()
    deployment.start_servers()
    for value in ("first", "second"):
        deployment.deliver_cohort(value, 60)
    deployment.wait_for_counts({"first": 60, "second": 60})
    # The copies then have a record of the metric, as they do with a description or an owner.
    assert hide_row(deployment, "first")
    time.sleep(3)
    deployment.copy_disks()
    assert hide_row(deployment, "second")
    time.sleep(10)
    deployment.cluster.kill_nodes(*deployment.nodes)
    unmounted_directory = deployment.log_directory.rename(deployment.directory / "unmounted")
    deployment.restore_disks()
    time.sleep(8)
    unmounted_directory.rename(deployment.log_directory)
    deployment.wait_for_read()
    time.sleep(15)
    counts, _ = deployment.wait_for_read()
    check_promise(not counts, f"the hidden rows {counts} are published again")


def test_rejected_metric_is_never_registered(create_deployment: DeploymentFactory, tmp_path: Path) -> None:
    """The store writes the snapshot, answers 500, and is then down until the command has ended."""
    with Bucket() as bucket:
        deployment = create_deployment(bucket.format_init_options(tmp_path))
        deployment.start_servers()
        time.sleep(3)

        def fail_after_snapshot(request: Request) -> Response:
            response = bucket.execute_request(request)
            if request.method != "PUT" or "/facts/" not in request.path:
                return response
            bucket.handle_request = lambda _: Response(503)
            return Response(500)

        (path := tmp_path / "later.toml").write_text(Metric("later", (("other", 8),)).format_toml())
        bucket.handle_request = fail_after_snapshot
        result = deployment.run_command("metrics", "apply", str(path))
        bucket.handle_request = bucket.execute_request
        time.sleep(10)
        metrics = wait_until(lambda: deployment.query_operator("/v1/metrics"), "the metrics are listed")
    # Status 422 is a rejection. A 503 or a timeout leaves the outcome unknown, which would be correct.
    is_registered = any(metric["name"] == "later" for metric in metrics["metrics"])
    check_promise(not ("422" in result.stderr and is_registered), f"registered after {result.stderr!r}")


def test_restart_during_a_close_needs_no_third_node(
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


def test_node_at_the_former_location_of_the_log_loses_no_report(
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
