"""Bounds on the published counts, computed from the clients' side of a history."""

import math
from bisect import bisect_right
from collections import defaultdict
from dataclasses import dataclass, field

from ..client.endpoints import NOT_CONNECTED
from ..client.schedules import Schedule
from ..client.sealing import Values
from .history import Background, Counts, Event, Export, Relayed, Sealed, Submission, Totals, select_events

THRESHOLD = 50
NOTHING_STORED_STATUSES = {NOT_CONNECTED, 400, 410, 413, 422, 425, 429}


@dataclass
class Group:
    """The ascending times of one prefix's reports and shares."""

    report_times: list[float] = field(default_factory=list)
    share_times: list[float] = field(default_factory=list)
    share_xs: set[str] = field(default_factory=set)
    reveal_time: float = math.inf
    """When this group and all its ancestors had THRESHOLD distinct shares."""

    def count_until(self, time: float = math.inf) -> Counts:
        return bisect_right(self.share_times, time), bisect_right(self.report_times, time)


Groups = dict[int, dict[Values, Group]]


class Model:
    """`attempted` is the upper bound: reports that may be stored. `acknowledged` is the lower bound."""

    def __init__(self, history: list[Event], *schedules: Schedule) -> None:
        self.schedules = schedules
        self.reports = {report.report_id: report for report in select_events(history, Sealed)}
        self.submissions = select_events(history, Submission)
        self.uploads = select_events(history, Relayed)
        self.exports = select_events(history, Export)
        self.totals = select_events(history, Totals)
        self.attempt_times: dict[str, float] = {}
        acknowledgement_times: dict[str, float] = {}
        for submission in self.submissions:
            for report_id, status in submission.statuses.items():
                if status not in NOTHING_STORED_STATUSES:
                    keep_minimum(self.attempt_times, report_id, submission.start_time)
                if status == 204:
                    keep_minimum(acknowledgement_times, report_id, submission.end_time)
        for upload in self.uploads:
            for report_id in upload.report_ids:
                if upload.status not in NOTHING_STORED_STATUSES | {503}:
                    keep_minimum(self.attempt_times, report_id, upload.start_time)
                if upload.status == 200:
                    keep_minimum(acknowledgement_times, report_id, upload.end_time)
        self.attempted = self._build_groups(self.attempt_times)
        self.acknowledged = self._build_groups(acknowledgement_times)
        self.attempted_count = len(self.attempt_times)
        self.acknowledged_count = len(acknowledgement_times)
        for load in select_events(history, Background):
            self.attempted_count += load.attempted_count
            self.acknowledged_count += load.acknowledged_count

    def find_deficits(self, export: Export) -> dict[Values, Counts]:
        """Returns the acknowledged counts of each row that `export` omits or undercounts."""
        counts = export.get_counts()
        return {
            prefix: group.count_until()
            for prefix, group in self.acknowledged[export.epoch].items()
            if group.reveal_time < math.inf and is_lower(counts.get(prefix, (0, 0)), group.count_until())
        }

    def _build_groups(self, times: dict[str, float]) -> Groups:
        epochs: Groups = defaultdict(lambda: defaultdict(Group))
        for report_id, time in sorted(times.items(), key=lambda item: item[1]):
            report = self.reports[report_id]
            for depth, x in enumerate(report.share_xs, 1):
                group = epochs[report.epoch][tuple(report.values[:depth])]
                group.report_times.append(time)
                if x:
                    group.share_times.append(time)
                    group.share_xs.add(x)
                    if len(group.share_xs) == THRESHOLD:
                        group.reveal_time = min(group.reveal_time, time)
        for groups in epochs.values():
            for prefix, group in groups.items():  # Insertion order has parents first.
                if len(prefix) > 1:
                    group.reveal_time = max(group.reveal_time, groups[prefix[:-1]].reveal_time)
        return epochs


def is_lower(left: Counts, right: Counts) -> bool:
    """Whether either count of `left` is below that of `right`."""
    return left[0] < right[0] or left[1] < right[1]


def keep_minimum(times: dict[str, float], report_id: str, time: float) -> None:
    times[report_id] = min(time, times.get(report_id, math.inf))
