"""A cluster under recorded load."""

import json
import os
import shutil
import signal
import subprocess
import sys
from collections.abc import Iterable
from contextlib import suppress
from functools import partial
from pathlib import Path

from ..client.randomness import EpochEndedError
from ..client.sealing import Values
from ..polling import DEFAULT_TIMEOUT_S, sleep_until, wait_until
from ..record.model import THRESHOLD
from ..record.promises import find_violations, summarize_history
from ..record.recording_client import RecordingClient, generate_values
from ..record.uploading_client import UploadingClient
from .cluster import Cluster
from .leaks import find_files, find_leaks, sample_sealed_shares


class Scenario:
    def __init__(self, binary: Path, directory: Path, init_options: list[str], background_rate: int) -> None:
        self.directory = directory
        self.cluster = Cluster(binary, directory / "cluster", init_options)
        self.client = RecordingClient(self.cluster.directory, directory / "history")
        self.uploader = UploadingClient(self.cluster.directory, directory / "history")
        self.schedule = self.client.schedule
        self.measurements: dict[str, object] = {}
        self._background_rate = background_rate
        self._workers: list[subprocess.Popen[bytes]] = []

    def start_servers(self) -> None:
        for server in self.cluster.list_servers():
            server.start_process()
        self.cluster.wait_until_ready()
        for metric in self.client.metrics:
            self.cluster.register_metric(metric)

    def start_with_relays(self, **relay_settings: int) -> Cluster:
        """Starts the servers, and then the mixing relays with `relay_settings` in their configuration."""
        self.start_servers()
        for relay in self.cluster.relays.values():
            for key, value in relay_settings.items():
                relay.set_config_value(key, value)
            relay.start_process()
        self.cluster.wait_for_relays()
        for url in self.cluster.endpoints.relay_urls:
            wait_until(partial(self.uploader.fetch_configuration, url), f"{url} serves a configuration")
        return self.cluster

    def upload_cohort(self, *relay_ids: int, client_count: int = THRESHOLD) -> Values:
        """Returns a new measurement whose reports `relay_ids`, by default any relay, have confirmed."""
        values = generate_values()
        urls = [self.cluster.relays[relay_id].get_url("relay") for relay_id in relay_ids]
        reports = self.uploader.seal_cohort(self.schedule.get_current_epoch(), values, client_count)
        assert self.uploader.deliver_reports(reports, urls) == client_count
        return values

    def wait_for_empty_spools(self, timeout_s: float = DEFAULT_TIMEOUT_S) -> None:
        """No running relay has a spool file, or keeps a deleted one open."""

        def list_spool_files() -> list[Path]:
            relays = [relay for relay in self.cluster.relays.values() if relay.process]
            return [
                path
                for relay in relays
                for path, _ in relay.read_files()
                if path != relay.log_path
                and path.parent not in (relay.data_directory, relay.data_directory / "receipts-v1")
            ]

        with suppress(TimeoutError):
            wait_until(lambda: not list_spool_files(), "the spools are empty", timeout_s)
        assert not (paths := list_spool_files()), f"{len(paths)} spool files remain, such as {paths[:3]}"

    def start_recorders(self, writer_role: str = "write") -> None:
        for role in (writer_role, writer_role, "read"):
            self.start_worker(role)

    def start_with_load(self, simulate_options: str = "") -> Cluster:
        """Starts the servers, the recorders and the background load, and waits for the first reveal."""
        self.start_servers()
        self.start_recorders()
        options = simulate_options or f"--rate {self._background_rate} --reports {5 * self._background_rate}"
        options += (
            " --batch-size 200 --randomness keyed-hash --replay-fraction 0.05 --threads 2 --connections 8"
        )
        command = [str(self.cluster.binary), "simulate", f"--directory={self.cluster.directory}"]
        self.start_worker("background", *command, *options.split())
        wait_until((self.directory / "background.log").read_text, "the background load starts")
        self.wait_for_reveal()
        return self.cluster

    def start_worker(self, role: str, *arguments: str) -> None:
        directories = [str(self.cluster.directory), str(self.directory / "history")]
        with (self.directory / f"{role}.log").open("ab") as log:
            command = [sys.executable, "-m", "asterism_check", role, *directories, *arguments]
            package_parent = Path(__file__).parents[2]
            self._workers.append(
                subprocess.Popen(command, stdout=log, stderr=log, cwd=package_parent, process_group=0)
            )

    def wait_for_reveal(self, *node_ids: int) -> None:
        """P3: a new value of 50 clients is accepted by `node_ids` and appears on each of them."""
        self.cluster.check_no_crash()

        def deliver_cohort() -> tuple[int, tuple[str, ...]] | None:
            epoch, values = self.schedule.get_current_epoch(), generate_values()
            with suppress(EpochEndedError):
                reports = self.client.seal_cohort(epoch, values, THRESHOLD)
                if (
                    self.client.deliver_reports(reports, self.cluster.list_urls("collector", *node_ids))
                    == THRESHOLD
                ):
                    return epoch, values
            return None

        def is_published(url: str) -> bool:
            export = self.client.read_export(url, epoch)
            return export is not None and values in export.get_counts()

        epoch, values = wait_until(deliver_cohort, "a cohort is acknowledged before its epoch closes")
        urls = self.cluster.list_urls("operator", *node_ids)
        wait_until(lambda: all(map(is_published, urls)), f"{urls} publish {values} in epoch {epoch}")

    def wait_for_close(self, epoch: int, *node_ids: int) -> None:
        """P4: `epoch` closes, and then each collector refuses a new report with 410."""

        def is_closed(url: str) -> bool:
            totals = self.client.read_totals(url, epoch)
            return totals is not None and totals.state == "closed"

        sleep_until(self.client.get_schedule(epoch).get_close_time(epoch))
        urls = self.cluster.list_urls("operator", *node_ids)
        wait_until(lambda: all(map(is_closed, urls)), f"epoch {epoch} is closed on {urls}")
        report = self.client.seal_singleton(epoch)
        collector_urls = self.cluster.list_urls("collector", *node_ids)
        wait_until(
            lambda: all(self.client.post_reports(url, [report]) == [410] for url in collector_urls),
            f"all collectors refuse a report of epoch {epoch}",
        )

    def wait_for_deletion(self, epoch: int) -> None:
        """P4: once all nodes confirm the deletion of `epoch`, no file has its sealed shares."""

        def is_confirmed() -> bool:
            epochs = (self.cluster.fetch_status() or {"epochs": []})["epochs"]
            return any(
                (each["epoch"], each["state"], each["pending_deletions"]) == (epoch, "closed", [])
                for each in epochs
            )

        self.wait_for_close(epoch)
        shares = sample_sealed_shares(self.client.load_model(), epoch)
        assert shares, f"epoch {epoch} has no sealed share to search for"
        wait_until(is_confirmed, f"all nodes confirm the deletion of epoch {epoch}")
        paths = find_files(self.cluster, shares)
        assert not paths, f"sealed shares of epoch {epoch} remain in {paths}"

    def stop_load(self) -> None:
        (self.directory / "history" / "stop").touch()
        for worker in self._workers:
            assert worker.wait(2 * DEFAULT_TIMEOUT_S) == 0, f"{worker.args!r} failed; see its log"

    def check_promises(self, other_values: Iterable[str] = ()) -> None:
        """Stops the load, lets all retries finish, and checks the whole history.

        `other_values` are published by other metrics, so they are no leak.
        """
        self.cluster.wait_until_ready()
        self.wait_for_reveal()
        self.stop_load()
        self.wait_for_empty_spools()
        self.client.record_settled_reads(self.cluster.list_urls("operator"))
        model = self.client.load_model()
        self.measurements |= summarize_history(model)
        violations = find_violations(model) + find_leaks(self.cluster, model, other_values)
        assert not violations, "\n".join(violations)
        self.cluster.check_no_crash()

    def stop_scenario(self, keep_data: bool) -> None:
        for worker in self._workers:
            if worker.poll() is None:
                os.killpg(worker.pid, signal.SIGKILL)
                worker.wait()
        if keep_data and self.cluster.list_urls("operator"):
            (self.directory / "status.json").write_text(json.dumps(self.cluster.fetch_status()))
        self.cluster.stop_cluster()
        (self.directory / "summary.json").write_text(json.dumps(self.measurements))
        if not keep_data:
            for server in self.cluster.list_servers():
                shutil.rmtree(server.data_directory, ignore_errors=True)
