"""Former known issues of rebuilds that lost what the cluster had confirmed. These scenarios must pass."""

import os
import signal
import time
from dataclasses import replace
from pathlib import Path

from asterism_check.client.sealing import seal_report
from asterism_check.polling import wait_until

from .conftest import DeploymentFactory
from .deployment import METRIC, Deployment
from .expectation import check_promise


def deliver_to_one_stream(deployment: Deployment) -> set[Path]:
    """Publishes a value of 100 clients. Returns the stream's last objects, which have 40 of them."""
    deployment.start_servers()
    deployment.deliver_cohort("common", 60, 1)
    deployment.wait_for_counts({"common": 60})
    time.sleep(4)
    earlier_paths = deployment.list_log_objects()
    for _ in range(4):
        deployment.deliver_cohort("common", 10, 1)
    deployment.wait_for_counts({"common": 100})
    return deployment.list_log_objects() - earlier_paths


def check_count_or_mark(deployment: Deployment) -> None:
    counts, is_marked = deployment.wait_for_read()
    check_promise(counts == {"common": 100} or is_marked, f"100 clients became {counts} without a mark")


def test_survivor_stays_if_the_store_loses_the_newest_objects(
    create_deployment: DeploymentFactory,
) -> None:
    """Node 3 still has every report when a rebuild becomes due."""
    deployment = create_deployment()
    for path in deliver_to_one_stream(deployment):
        path.unlink()
    deployment.erase_shards(1, 2)
    wait_until(
        lambda: any(cause["code"] == "report_log_gap" for cause in deployment.list_causes()),
        "the log has a gap",
    )
    deployment.cluster.run_command("recover", "--yes")
    counts, is_marked = deployment.wait_for_read()
    check_promise(counts == {"common": 100}, f"node 3 had 100 clients, and the counts are {counts}")
    check_promise(is_marked, "nothing proves that node 3 had every report, but the epoch has no mark")


def test_end_of_a_stream_is_recorded_after_a_restart(
    create_deployment: DeploymentFactory,
) -> None:
    """The log has the length of each stream within 60 s, whether or not its writer still runs."""
    deployment = create_deployment()
    paths = deliver_to_one_stream(deployment)
    deployment.nodes[1].kill_process(signal.SIGTERM)
    deployment.cluster.start_nodes(1)
    time.sleep(75)
    deployment.cluster.kill_nodes(*deployment.nodes)
    for path in paths:
        path.unlink()
    deployment.recover_from_empty_disks()
    check_count_or_mark(deployment)


def test_rebuild_keeps_each_published_row(create_deployment: DeploymentFactory) -> None:
    """A replay of either stream puts three invalid shares among the first 50 of each value."""
    deployment, values = create_deployment("--shard-count=1"), [f"value-{index}" for index in range(12)]
    deployment.start_servers()

    def seal_invalid_report(value: str) -> bytes:
        [layer] = deployment.client.randomness.fetch_layers(METRIC, 0, (value,))
        share = b"".join(b"\1" + os.urandom(15) for _ in "xy")
        return seal_report(METRIC, 0, 0, os.urandom(12), [replace(layer, share=share)])

    valid = [[report for value in values for report in deployment.seal_cohort(value, 25)] for _ in range(2)]
    invalid = [list(map(seal_invalid_report, values * 3)) for _ in range(2)]
    # A writer that logged secrets periodically would now wait for its next interval.
    deployment.deliver_cohort("first", 50, 1)
    wait_until(lambda: len(list(deployment.log_directory.glob("epochs/0/log/*"))) > 1, "a secret is logged")
    deployment.deliver_reports(valid[0], 1)
    deployment.deliver_reports(valid[1], 2)
    published = dict.fromkeys([*values, "first"], 50)
    deployment.wait_for_counts(published)
    deployment.deliver_reports(invalid[0], 2)
    deployment.deliver_reports(invalid[1], 1)
    deployment.cluster.kill_nodes(*deployment.nodes)
    deployment.recover_from_empty_disks()
    counts, is_marked = deployment.wait_for_read()
    message = f"{len(counts)} of {len(published)} published rows remain without a mark"
    check_promise(counts.keys() == published.keys() or is_marked, message)
