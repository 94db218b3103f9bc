"""Each check passes a correct history and fails one with its violation."""

from dataclasses import replace

import pytest

from asterism_check.client.endpoints import NO_RESPONSE
from asterism_check.client.schedules import Schedule
from asterism_check.record.history import Export, Sealed, Submission, Totals
from asterism_check.record.model import Model
from asterism_check.record.promises import CHECKS, find_violations

pytestmark = pytest.mark.short

SCHEDULE = Schedule(origin_s=0, length_s=900, grace_period_s=100)


def create_report(report_id, time, status=204, value="common", x=None):
    return [
        Sealed(report_id, 0, [value], [report_id if x is None else x]),
        Submission("collector", time, time + 1, {report_id: status}, has_retry_after=False),
    ]


def create_cohort(value, client_count, time):
    return [
        event
        for index in range(client_count)
        for event in create_report(f"{value}{index}", time, value=value)
    ]


def create_export(time, is_final=False, **counts):
    return Export(
        "node", time, time + 1, 0, [([value], count, count) for value, count in counts.items()], is_final
    )


def create_totals(time, state, accepted, counted=51):
    reports = {"accepted": accepted, "counted": counted, "sealed": 49, "invalid": 0}
    return Totals("node", time, time + 1, 0, state, reports, is_settled=True)


def list_failed_checks(history):
    return {violation.split(":")[0] for violation in find_violations(Model(history, SCHEDULE))}


REPORTS = [*create_cohort("common", 50, 10), *create_report("last", 20), *create_cohort("rare", 49, 10)]
HISTORY = [*REPORTS, replace(create_export(30, common=51), is_settled=True)]
UNKNOWN_OUTCOME = create_report("unknown", 40, NO_RESPONSE)

PERMITTED = {
    "exact": [create_totals(1001, "closed", 100), create_export(1002, True, common=51)],
    "delayed_reveal": [create_export(25)],
    "concurrent_reads": [create_export(22, common=51), create_export(22.5, common=50)],
    "unknown_outcome_stored": [*UNKNOWN_OUTCOME, create_export(1001, True, common=52)],
    "unknown_outcome_dropped": [*UNKNOWN_OUTCOME, create_export(1001, True, common=51)],
    "late_report_refused": create_report("late", 1001, 410),
}

VIOLATIONS = [
    ("check_no_loss", [*create_report("lost", 40), create_export(1001, True, common=51)]),
    ("check_no_loss", [*create_report("lost", 40, x=""), create_export(1001, True, common=51)]),
    ("check_no_loss", [*create_report("50th", 998, value="rare"), create_export(1001, True, common=51)]),
    ("check_no_overcount", [*create_report("last", 40), create_export(50, common=52)]),
    ("check_no_overcount", [*create_report("late", 1001, 410), create_export(1005, common=52)]),
    ("check_no_overcount", [create_export(15, common=51)]),
    ("check_totals", [create_totals(50, "open", 99)]),
    ("check_totals", [create_totals(50, "open", 101)]),
    ("check_totals", [create_totals(1001, "closed", 100, counted=50)]),
    ("check_threshold", [create_export(50, common=51, rare=49)]),
    ("check_threshold", [create_export(5, common=50)]),
    (
        "check_threshold",
        [*create_report("again", 40, value="rare", x="rare0"), create_export(50, common=51, rare=50)],
    ),
    ("check_monotonic_reads", [create_export(22, common=51), create_export(24, common=50)]),
    ("check_monotonic_reads", [create_export(50)]),
    ("check_monotonic_totals", [create_totals(50, "open", 100), create_totals(52, "open", 99)]),
    ("check_monotonic_totals", [create_totals(50, "open", 100), create_totals(52, "open", 100, counted=50)]),
    ("check_reveal_lag", [*create_report("50th", 40, value="rare"), create_export(642, common=51)]),
    ("check_no_early_close", [create_totals(990, "closing", 100)]),
    ("check_no_early_close", create_report("refused", 990, 410)),
    ("check_late_reports", [create_totals(1001, "closed", 100), *create_report("late", 1003)]),
    (
        "check_final_results",
        [*UNKNOWN_OUTCOME, create_export(1001, True, common=51), create_export(1003, True, common=52)],
    ),
    ("check_statuses", create_report("error", 40, 500)),
    ("check_statuses", create_report("no_retry_after", 40, 503)),
]


@pytest.mark.parametrize("name", PERMITTED)
def test_correct_history_passes(name):
    assert list_failed_checks(HISTORY + PERMITTED[name]) == set()


@pytest.mark.parametrize(("check_name", "events"), VIOLATIONS)
def test_violation_is_detected(check_name, events):
    assert check_name in list_failed_checks(HISTORY + events)


@pytest.mark.parametrize("history", [[], [*REPORTS, create_export(30, common=51)]])
def test_history_without_a_settled_export_fails(history):
    assert list_failed_checks(history) == {"check_coverage"}


def test_every_check_has_a_failing_history():
    assert {name for name, _ in VIOLATIONS} | {"check_coverage"} == {check.__name__ for check in CHECKS}
