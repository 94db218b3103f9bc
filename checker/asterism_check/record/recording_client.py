"""Client and reader operations that record themselves in the history."""

import json
import os
import random
import struct
import time
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from pathlib import Path

from ..client.endpoints import Endpoints, Response
from ..client.randomness import RandomnessClient
from ..client.schedules import Schedule, get_schedule_id
from ..client.sealing import (
    NO_SHARE,
    ClientState,
    Layer,
    Metric,
    Values,
    derive_layers,
    hash_truncated,
    seal_report,
)
from ..client.voprf import prefix_length
from ..polling import DEFAULT_TIMEOUT_S, wait_until
from .history import Export, Recorder, Sealed, Submission, Totals, load_history
from .model import Model

METRIC = Metric("check.recorded", (("outer", 30), ("middle", 20), ("inner", 24)))
# Both ends are fixed, so a value that a block's checksum interrupts does not match as another value.
VALUE_PATTERN = rb"val[0-9a-f]{10}end"


def generate_value() -> str:
    """Returns a unique value that a byte search for VALUE_PATTERN finds."""
    return f"val{os.urandom(5).hex()}end"


def generate_values(prefix: Values = ()) -> Values:
    """Completes `prefix` to a measurement of METRIC with unique values."""
    return prefix + tuple(generate_value() for _ in METRIC.attributes[len(prefix) :])


def create_metric(schedule: Schedule) -> Metric:
    """Returns the recorded metric of `schedule`. The cluster refuses equal attributes on two schedules."""
    if not schedule.id:
        return METRIC
    attributes = tuple((f"{name}_{schedule.id}", max_bytes) for name, max_bytes in METRIC.attributes)
    return Metric(f"{METRIC.name}_{schedule.id}", attributes, schedule=schedule.name)


class RecordingClient:
    def __init__(self, directory: Path, history_directory: Path) -> None:
        self.endpoints = Endpoints(directory)
        self.schedule = self.endpoints.schedule
        self.schedules = self.endpoints.schedules
        self.metrics = list(map(create_metric, self.schedules))
        self.randomness = RandomnessClient(self.endpoints)
        self.recorder = Recorder(history_directory)
        self.send_collector_request: Callable[[str, bytes, float], Response] = self.endpoints.send_request
        self._history_directory = history_directory

    def get_schedule(self, epoch: int) -> Schedule:
        return self.schedules[get_schedule_id(epoch)]

    def get_metric(self, epoch: int) -> Metric:
        return self.metrics[get_schedule_id(epoch)]

    def seal_cohort(
        self, epoch: int, values: Values, client_count: int, repeat_count: int = 1
    ) -> list[bytes]:
        """Returns `repeat_count` reports of `values` from each of `client_count` new clients."""
        layers = self.randomness.fetch_layers(self.get_metric(epoch), epoch, values)
        clients = [ClientState() for _ in range(client_count)]
        return [
            self.seal_layers(epoch, values, client.attach_shares(layers)) for client in clients * repeat_count
        ]

    def seal_singleton(self, epoch: int) -> bytes:
        """Returns the only report of a new value. It needs no key, so `epoch` may have ended."""
        values = generate_values()
        layers = derive_layers(self.get_metric(epoch), epoch, values, [os.urandom(64) for _ in values])
        return self.seal_layers(epoch, values, ClientState().attach_shares(layers))

    def seal_layers(self, epoch: int, values: Values, layers: list[Layer]) -> bytes:
        # The protocol accepts any slot, such as that of a client with a wrong clock.
        slot = random.randrange(168 if random.random() < 0.95 else 65536)
        report = seal_report(self.get_metric(epoch), epoch, slot, os.urandom(12), layers)
        share_xs = ["" if layer.share == NO_SHARE else layer.share[:16].hex() for layer in layers]
        self.recorder.record_event(Sealed(hash_truncated(report).hex(), epoch, list(values), share_xs))
        return report

    def post_reports(self, url: str, reports: list[bytes], timeout_s: float = 10) -> list[int]:
        """Sends one request and returns each report's status. Only reports of `metrics` are recorded."""
        path, body = ("", reports[0]) if len(reports) == 1 else ("/batch", prefix_length(*reports))
        start_time = time.time()
        response = self.send_collector_request(f"{url}/v1/reports{path}", body, timeout_s)
        end_time = time.time()
        statuses = [response.status] * len(reports)
        if response.status == 200:
            statuses = list(struct.unpack(f">{len(reports)}H", response.body))
        metric_ids = {metric.compute_digest()[:8] for metric in self.metrics}
        if recorded := {
            hash_truncated(report).hex(): status
            for report, status in zip(reports, statuses, strict=True)
            if report[1:9] in metric_ids
        }:
            has_retry_after = "retry-after" in response.headers
            self.recorder.record_event(Submission(url, start_time, end_time, recorded, has_retry_after))
        return statuses

    def deliver_reports(
        self, reports: list[bytes], urls: list[str] | None = None, timeout_s: float = DEFAULT_TIMEOUT_S
    ) -> int:
        """Retries on random collectors until each report has 204 or 410. Returns the number of 204s."""
        statuses: dict[bytes, int] = {}

        def post_pending() -> bool:
            pending = [report for report in reports if statuses.get(report) not in (204, 410)]
            url = random.choice(urls or self.endpoints.collector_urls)
            # The short timeout abandons requests that are still in flight, so retries race with them.
            request_timeout_s = random.choice((0.5, 3)) + len(pending) / 1000
            statuses.update(zip(pending, self.post_reports(url, pending, request_timeout_s), strict=True))
            return set(statuses.values()) <= {204, 410}

        wait_until(post_pending, f"{len(reports)} reports have a final status", timeout_s)
        return list(statuses.values()).count(204)

    def read_export(
        self, url: str, epoch: int, metric: Metric | None = None, query: str = ""
    ) -> Export | None:
        metric = metric or self.get_metric(epoch)
        start_time = time.time()
        response = self.endpoints.query_operator(
            f"{url}/v1/epochs/{epoch}/metrics/{metric.name}/export{query}"
        )
        end_time = time.time()
        if response.status != 200:
            return None
        objects = json.loads(b"[" + b",".join(response.body.splitlines()) + b"]")
        rows = [(row["values"], row["clients"], row["reports"]) for row in objects]
        export = Export(
            url, start_time, end_time, epoch, rows, response.headers["asterism-counts"] == "final"
        )
        if metric in self.metrics:
            self.recorder.record_event(export)
        return export

    def read_totals(self, url: str, epoch: int) -> Totals | None:
        start_time = time.time()
        response = self.endpoints.query_operator(f"{url}/v1/epochs/{epoch}")
        if response.status != 200:
            return None
        body = json.loads(response.body)
        totals = Totals(url, start_time, time.time(), epoch, body["state"], body["reports"])
        self.recorder.record_event(totals)
        return totals

    def load_model(self) -> Model:
        return Model(load_history(self._history_directory), *self.schedules)

    def record_settled_reads(self, urls: list[str]) -> None:
        """Waits until all acknowledged reports are visible, then records what each of `urls` publishes.

        After a timeout it records the deficient reads, so that the checks name the missing reports.
        """
        model = self.load_model()
        sealed_epochs = sorted({report.epoch for report in model.reports.values()}, reverse=True)
        first_epochs = {self.get_schedule(epoch): epoch for epoch in sealed_epochs}
        epochs = [
            epoch
            for schedule, first_epoch in first_epochs.items()
            for epoch in range(first_epoch, schedule.get_current_epoch() + 1)
        ]
        deadline = time.monotonic() + DEFAULT_TIMEOUT_S
        for url in urls:
            # An epoch that passed while the cluster was down may not exist.
            existing_epochs = [
                epoch
                for epoch in epochs
                if model.acknowledged[epoch]
                or self.endpoints.query_operator(f"{url}/v1/epochs/{epoch}").status != 404
            ]
            while True:
                totals, exports = [], []
                for epoch in existing_epochs:
                    condition = f"{url} serves epoch {epoch}"
                    totals.append(wait_until(partial(self.read_totals, url, epoch), condition))
                    exports.append(wait_until(partial(self.read_export, url, epoch), condition))
                is_drained = sum(each.reports["accepted"] for each in totals) >= model.acknowledged_count
                deficient = [export for export in exports if model.find_deficits(export)]
                is_lost = any(export.is_final for export in deficient) or time.monotonic() > deadline
                if is_lost or (is_drained and not deficient):
                    break
                time.sleep(1)
            for epoch_totals, export in zip(totals, exports, strict=True):
                self.recorder.record_event(replace(epoch_totals, is_settled=True))
                self.recorder.record_event(replace(export, is_settled=True))
