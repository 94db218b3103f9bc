"""One check per promise. Each yields a description of every violation in a history."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import islice

from ..client.endpoints import NO_RESPONSE, NOT_CONNECTED
from ..client.schedules import get_schedule_id
from ..client.sealing import Values
from .history import Counts, Export
from .model import THRESHOLD, Group, Model, is_lower

MAX_REVEAL_LAG_S = 600
MAX_VIOLATIONS_PER_CHECK = 5
CLOCK_TOLERANCE_S = 0.25


def check_no_loss(model: Model) -> Iterator[str]:
    """P1: final and settled counts include every acknowledged report."""
    for export in model.exports:
        if export.is_final or export.is_settled:
            for prefix, expected in model.find_deficits(export).items():
                actual = export.get_counts().get(prefix)
                yield f"{describe_export(export)}: {prefix} is {actual}, acknowledged {expected}"


def check_no_overcount(model: Model) -> Iterator[str]:
    """P1: no count exceeds the distinct reports that were sent so far and not refused."""
    for export in model.exports:
        counts = export.get_counts()
        if len(counts) != len(export.rows):
            yield f"{describe_export(export)}: a row is listed twice"
        for prefix, actual in counts.items():
            limit = (model.attempted[export.epoch].get(prefix) or Group()).count_until(export.end_time)
            if is_lower(limit, actual):
                yield f"{describe_export(export)}: {prefix} is {actual}, attempted {limit}"


def check_totals(model: Model) -> Iterator[str]:
    """P1: `accepted` counts distinct reports, and a closed epoch accounts for each."""
    accepted_counts: dict[str, dict[int, int]] = defaultdict(dict)
    for totals in model.totals:
        reports = totals.reports
        outcome_count = reports["counted"] + reports["sealed"] + reports["invalid"]
        if totals.state == "closed" and reports["accepted"] != outcome_count:
            yield f"{totals.url}: the totals of closed epoch {totals.epoch} are inconsistent: {reports}"
        if totals.is_settled:
            accepted_counts[totals.url][totals.epoch] = reports["accepted"]
    for url, counts in accepted_counts.items():
        if not model.acknowledged_count <= (total := sum(counts.values())) <= model.attempted_count:
            yield f"{url} accepted {total}, expected {model.acknowledged_count} to {model.attempted_count}"


def check_threshold(model: Model) -> Iterator[str]:
    """P2: no row appears before its 50th distinct share was sent, or with fewer clients."""
    for export in model.exports:
        for prefix, (clients, _) in export.get_counts().items():
            group = model.attempted[export.epoch].get(prefix) or Group()
            if export.end_time < group.reveal_time or clients < THRESHOLD:
                yield f"{describe_export(export)}: {prefix} has {clients} clients and is below the threshold"


def check_monotonic_reads(model: Model) -> Iterator[str]:
    """P3: no export is lower than one that ended, on any node, before it started."""
    pending = sorted(model.exports, key=lambda export: export.end_time, reverse=True)
    maxima: dict[int, dict[Values, Counts]] = defaultdict(dict)
    for export in sorted(model.exports, key=lambda export: export.start_time):
        while pending and pending[-1].end_time < export.start_time:
            earlier = pending.pop()
            for prefix, (clients, reports) in earlier.get_counts().items():
                maximum = maxima[earlier.epoch].get(prefix, (0, 0))
                maxima[earlier.epoch][prefix] = max(clients, maximum[0]), max(reports, maximum[1])
        counts = export.get_counts()
        for prefix, maximum in maxima[export.epoch].items():
            if is_lower(counts.get(prefix, (0, 0)), maximum):
                yield f"{describe_export(export)}: {prefix} decreased from {maximum} to {counts.get(prefix)}"


def check_monotonic_totals(model: Model) -> Iterator[str]:
    """P3: `accepted` and `counted` are not lower than in a read that ended, on any node, before."""
    pending = sorted(model.totals, key=lambda totals: totals.end_time, reverse=True)
    maxima: dict[int, Counter[str]] = defaultdict(Counter)
    for totals in sorted(model.totals, key=lambda totals: totals.start_time):
        while pending and pending[-1].end_time < totals.start_time:
            earlier = pending.pop()
            maxima[earlier.epoch] |= Counter(earlier.reports)
        for name in ("accepted", "counted"):
            if (count := totals.reports[name]) < (maximum := maxima[totals.epoch][name]):
                yield f"{totals.url}, epoch {totals.epoch}: {name} decreased from {maximum} to {count}"


def check_reveal_lag(model: Model) -> Iterator[str]:
    """P3: a row appears within 10 minutes of its 50th acknowledged share."""
    if (lag_s := measure_reveal_lag(model)) > MAX_REVEAL_LAG_S:
        yield f"a row was absent {lag_s:.0f} s after its threshold, the limit is {MAX_REVEAL_LAG_S} s"


def check_no_early_close(model: Model) -> Iterator[str]:
    """P4: nothing indicates a close before the grace period has ended."""
    observations = list_closed_observations(model)
    observations += [(totals.epoch, totals.end_time) for totals in model.totals if totals.state == "closing"]
    for submission in model.submissions:
        for report_id, status in submission.statuses.items():
            if status == 410:
                observations.append((model.reports[report_id].epoch, submission.end_time))
    for epoch, time in observations:
        if (
            remaining_s := model.schedules[get_schedule_id(epoch)].get_close_time(epoch) - time
        ) > CLOCK_TOLERANCE_S:
            yield f"epoch {epoch} closed {remaining_s:.1f} s early"


def check_late_reports(model: Model) -> Iterator[str]:
    """P4: a report that is first sent after its epoch was seen closed is not acknowledged."""
    closed_times = dict(sorted(list_closed_observations(model), reverse=True))
    for submission in model.submissions:
        for report_id, status in submission.statuses.items():
            epoch = model.reports[report_id].epoch
            if status == 204 and model.attempt_times[report_id] > closed_times.get(epoch, math.inf):
                yield f"{submission.url} acknowledged report {report_id} of closed epoch {epoch}"
    for upload in model.uploads:
        epoch = model.reports[upload.report_ids[0]].epoch
        first_time = max(model.attempt_times.get(report_id, 0) for report_id in upload.report_ids)
        if upload.status == 200 and first_time > closed_times.get(epoch, math.inf):
            yield f"{upload.url} confirmed an upload of closed epoch {epoch} at {upload.end_time:.3f}"


def check_final_results(model: Model) -> Iterator[str]:
    """P4: all final exports of an epoch are equal."""
    results: dict[int, dict[Values, Counts]] = {}
    for export in model.exports:
        if export.is_final and (counts := export.get_counts()) != results.setdefault(export.epoch, counts):
            yield f"{describe_export(export)}: differs from another final export"


def check_statuses(model: Model) -> Iterator[str]:
    """A well-formed report gets a documented status, and a 503 has Retry-After."""
    for submission in model.submissions:
        statuses = set(submission.statuses.values())
        if unexpected := statuses - {NO_RESPONSE, NOT_CONNECTED, 204, 410, 425, 503}:
            yield f"{submission.url} answered {unexpected} at {submission.end_time:.3f}"
        if 503 in statuses and not submission.has_retry_after:
            yield f"{submission.url} answered 503 without Retry-After at {submission.end_time:.3f}"
    for upload in model.uploads:
        if upload.status not in (NO_RESPONSE, NOT_CONNECTED, 200, 410, 425, 429, 500, 503):
            yield f"{upload.url} answered {upload.status} at {upload.end_time:.3f}"
        if upload.status in (429, 503) and not upload.has_retry_after:
            yield f"{upload.url} answered {upload.status} without Retry-After at {upload.end_time:.3f}"


def check_coverage(model: Model) -> Iterator[str]:
    """The other checks are not vacuous: rows exist, and each epoch with reports has a settled export."""
    settled_epochs = {export.epoch for export in model.exports if export.is_settled}
    if not any(export.rows for export in model.exports):
        yield "no export has a row"
    for epoch, groups in model.acknowledged.items():
        if groups and epoch not in settled_epochs:
            yield f"epoch {epoch} has no settled export"


CHECKS = (
    check_no_loss,
    check_no_overcount,
    check_totals,
    check_threshold,
    check_monotonic_reads,
    check_monotonic_totals,
    check_reveal_lag,
    check_no_early_close,
    check_late_reports,
    check_final_results,
    check_statuses,
    check_coverage,
)


def find_violations(model: Model) -> list[str]:
    return [
        f"{check.__name__}: {violation}"
        for check in CHECKS
        for violation in islice(check(model), MAX_VIOLATIONS_PER_CHECK)
    ]


def summarize_history(model: Model) -> dict[str, object]:
    return {
        "recorded_reports": len(model.reports),
        "acknowledged_reports": model.acknowledged_count,
        "unknown_outcomes": model.attempted_count - model.acknowledged_count,
        "statuses": dict(Counter(status for each in model.submissions for status in each.statuses.values())),
        "upload_statuses": dict(Counter(upload.status for upload in model.uploads)),
        "exports": len(model.exports),
        "max_reveal_lag_s": round(measure_reveal_lag(model), 1),
    }


def measure_reveal_lag(model: Model) -> float:
    """Returns the longest time from a row's threshold to the start of an export that omits it."""
    lag_s = 0.0
    for export in model.exports:
        counts = export.get_counts()
        for prefix, group in model.acknowledged[export.epoch].items():
            if export.start_time - group.reveal_time > lag_s and prefix not in counts:
                lag_s = export.start_time - group.reveal_time
    return lag_s


def list_closed_observations(model: Model) -> list[tuple[int, float]]:
    observations = [(totals.epoch, totals.end_time) for totals in model.totals if totals.state == "closed"]
    return observations + [(export.epoch, export.end_time) for export in model.exports if export.is_final]


def describe_export(export: Export) -> str:
    return f"{export.url}, epoch {export.epoch}, at {export.start_time:.3f}"
