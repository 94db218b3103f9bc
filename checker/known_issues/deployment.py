"""A cluster without background load, whose counts a test can state exactly."""

import json
import os
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from asterism_check.client.sealing import ClientState, Metric, seal_group, seal_report
from asterism_check.harness.cluster import Cluster
from asterism_check.polling import wait_until
from asterism_check.record.recording_client import RecordingClient

from .volumes import Volumes

METRIC = Metric("probe", (("value", 16),))
RESERVE_MIB = 64

Counts = dict[str, int]


class Deployment:
    """Has METRIC, `other_metrics` and no relay, unless `init_options` has `--relays`."""

    def __init__(
        self, binary: Path, directory: Path, init_options: str, other_metrics: Sequence[Metric]
    ) -> None:
        metrics_path = directory / "metrics.toml"
        metrics_path.write_text("".join(metric.format_toml() for metric in (METRIC, *other_metrics)))
        options = [f"--metrics={metrics_path}", f"--set=cluster.disk_reserve_mib={RESERVE_MIB}"]
        options += init_options.split() + ["--relays=0"] * ("--relays" not in init_options)
        self.directory = directory
        self.cluster = Cluster(binary, directory / "cluster", options)
        self.nodes = self.cluster.nodes
        self.client = RecordingClient(self.cluster.directory, directory / "history")
        self.schedule = self.client.schedule
        self.log_directory = self.cluster.directory / "report-log"
        self._volumes: Volumes | None = None

    def mount_tmpfs(self, directory: Path, size_mib: int) -> Path:
        """Returns the test's path to a tmpfs that the nodes see at `directory`. Must precede their start."""
        if not self._volumes:
            self._volumes = Volumes()
            for node in self.nodes.values():
                self._volumes.attach_server(node)
        return self._volumes.mount_tmpfs(directory, size_mib)

    def mount_data_volumes(self, size_mib: int) -> None:
        for node in self.nodes.values():
            node.data_directory = self.mount_tmpfs(node.data_directory, size_mib)

    def start_servers(self) -> None:
        for server in self.cluster.list_servers():
            server.start_process()
        self.cluster.wait_until_ready()
        self.cluster.wait_until_ready(listener="collector")

    def stop_deployment(self) -> None:
        self.cluster.stop_cluster()
        if self._volumes:
            self._volumes.close()
        for server in self.cluster.list_servers():
            shutil.rmtree(server.data_directory, ignore_errors=True)
        shutil.rmtree(self.log_directory, ignore_errors=True)

    def run_command(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        """Unlike `Cluster.run_command`, permits a failure."""
        command = [str(self.cluster.binary), *arguments, f"--directory={self.cluster.directory}"]
        return subprocess.run(command, capture_output=True, text=True, timeout=600)

    def seal_cohort(
        self, value: str, client_count: int, epoch: int = 0, metric: Metric = METRIC
    ) -> list[bytes]:
        """Returns a report of each of `client_count` new clients, with `value` in every attribute."""
        layers = self.client.randomness.fetch_layers(metric, epoch, (value,) * len(metric.attributes))
        return [
            seal_report(metric, epoch, 0, os.urandom(12), ClientState().attach_shares(layers))
            for _ in range(client_count)
        ]

    def post_reports(self, reports: list[bytes], *node_ids: int) -> set[int]:
        """Sends one request to one of `node_ids`, by default any collector, and returns the statuses."""
        url = random.choice(self.cluster.list_urls("collector", *node_ids))
        return set(self.client.post_reports(url, reports))

    def deliver_reports(self, reports: list[bytes], *node_ids: int) -> None:
        wait_until(lambda: self.post_reports(reports, *node_ids) == {204}, "the reports are acknowledged")

    def deliver_cohort(self, value: str, client_count: int, *node_ids: int) -> None:
        self.deliver_reports(self.seal_cohort(value, client_count), *node_ids)

    def query_operator(self, path: str, *node_ids: int) -> dict[str, Any]:
        """Returns an empty dictionary for any status but 200."""
        url = random.choice(self.cluster.list_urls("operator", *node_ids))
        response = self.cluster.endpoints.query_operator(url + path)
        return dict(json.loads(response.body)) if response.status == 200 else {}

    def read_counts(self, epoch: int = 0, *node_ids: int) -> tuple[Counts, bool] | None:
        """Returns the clients of each published value of METRIC, and whether `epoch` is marked."""
        page = self.query_operator(f"/v1/epochs/{epoch}/metrics/{METRIC.name}/values", *node_ids)
        if not page:
            return None
        return {row["value"]: row["clients"] for row in page["values"]}, page["is_incomplete"]

    def wait_for_counts(self, counts: Counts, epoch: int = 0) -> None:
        wait_until(lambda: self.read_counts(epoch) == (counts, False), f"epoch {epoch} has {counts}")

    def wait_for_read(self) -> tuple[Counts, bool]:
        return wait_until(self.read_counts, "epoch 0 is readable")

    def fetch_epoch_state(self, epoch: int) -> str | None:
        epochs = self.query_operator("/v1/status").get("epochs", [])
        return next((each["state"] for each in epochs if each["epoch"] == epoch), None)

    def list_causes(self) -> list[dict[str, Any]]:
        def fetch_health() -> Any:
            """A response with status 503 has `health` too."""
            url = random.choice(self.cluster.list_urls("operator"))
            return json.loads(self.cluster.endpoints.query_operator(f"{url}/v1/status").body or "{}").get(
                "health"
            )

        return list(wait_until(fetch_health, "a node serves its health")["causes"])

    def describe_causes(self) -> str:
        return f"causes {sorted({cause['code'] for cause in self.list_causes()})}"

    def list_log_objects(self) -> set[Path]:
        """Returns the objects of the streams of epoch 0."""
        return set(self.log_directory.glob("epochs/0/log/*/*/*"))

    def copy_disks(self) -> None:
        """Copies the data directory of every node at one instant."""
        for node in self.nodes.values():
            node.send_signal(signal.SIGSTOP)
        time.sleep(0.2)
        for node in self.nodes.values():
            ignore = shutil.ignore_patterns("reserve")
            shutil.copytree(node.data_directory, node.directory / "copy", ignore=ignore)
        for node in self.nodes.values():
            node.send_signal(signal.SIGCONT)

    def restore_disks(self) -> None:
        """Starts every stopped node on its copy of `copy_disks`."""
        for node in self.nodes.values():
            node.erase_disk()
            (node.directory / "copy").rename(node.data_directory)
        self.cluster.start_nodes(*self.nodes)

    def recover_from_empty_disks(self) -> None:
        """Starts every stopped node on an empty disk, and runs `recover`."""
        for node in self.nodes.values():
            node.erase_disk()
        self.cluster.start_nodes(*self.nodes)
        time.sleep(3)
        self.cluster.run_command("recover", "--yes")

    def erase_shards(self, *node_ids: int) -> None:
        """Restarts `node_ids` with their metadata and without their shard replicas."""
        self.cluster.kill_nodes(*node_ids)
        for node_id in node_ids:
            shutil.rmtree(self.nodes[node_id].data_directory / "epochs")
        self.cluster.start_nodes(*node_ids)


def seal_singletons(metric: Metric, epoch: int, report_count: int) -> list[bytes]:
    """Returns reports with distinct tags, which stay sealed."""
    values = ("rare",) * len(metric.attributes)
    return [seal_group(metric, epoch, values, 1)[0] for _ in range(report_count)]


def format_schedule(length_s: int, remaining_s: int, grace_period_s: int = 2) -> str:
    """Returns the options of `init` for a schedule whose epoch 0 ends in `remaining_s`."""
    origin_s = int(time.time()) - length_s + remaining_s
    return f"--epoch-length={length_s}s --grace-period={grace_period_s}s --epoch-origin {origin_s}"
