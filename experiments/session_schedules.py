"""Compares session schedules and expiry rules on seeded usage patterns. See journal/session-budget.md.

Times are in seconds, clocks are right, and every session succeeds. `--all` prints every pattern.
"""

import random
import sys
from collections import Counter
from itertools import product
from math import inf

HOUR, DAY, EPOCH = 3600, 86_400, 604_800
EPOCH_COUNT, CLIENT_COUNT, METRIC_COUNT = 12, 40, 25
WINDOW_STARTS = [HOUR * slot for slot in (0, 24, 48, 72, 96, 120, 144, 162, 168, 192)]
USAGE_DAYS = {
    "daily": lambda day, _: True,
    "weekdays": lambda day, _: day % 7 < 5,
    "vacations": lambda day, _: day % 30 < 18,
    "random days": lambda _, generator: generator.random() < 0.4,
    **{f"weekly {index}": lambda day, _, index=index: day % 7 == index for index in range(7)},
    "twice a month": lambda day, _: day % 15 == 0,
}
DURATIONS = {"10 s": 10, "5 min": 300, "2 h": 2 * HOUR, "8 h": 8 * HOUR, "varied": None}


def generate_runs(usage, duration_name, recording, generator):
    """Yields the start, the end and the measurements of each run. A run records each metric once."""
    first_day, phase = generator.randrange(7), generator.randrange(30)
    for day in range(first_day, 7 * (EPOCH_COUNT + 3)):
        if usage == "all day":
            start, duration = day * DAY, DAY
        elif USAGE_DAYS[usage](day + phase * (usage in ("vacations", "twice a month")), generator):
            start = day * DAY + (phase % 10 + generator.uniform(0, 4)) * HOUR
            duration = DURATIONS[duration_name] or min(8 * HOUR, HOUR * generator.lognormvariate(0, 1))
            duration *= generator.uniform(0.8, 1.2)
        else:
            continue
        low, high = {"start": (0, 0), "throughout": (0, duration), "exit": (duration, duration)}[recording]
        times = [start + generator.uniform(low, high) for _ in range(METRIC_COUNT)]
        yield start, start + duration, sorted(zip(times, range(METRIC_COUNT), strict=True))


def find_window(time):
    return sum(start <= time % EPOCH for start in WINDOW_STARTS) - 1


class Interval:
    """Release 0.2: at each start, and then every 10 minutes."""

    due, has_close_upload = 0, False

    def observe_start(self, time):
        self.due = time

    def observe_activity(self, time):
        pass

    def observe_session(self, time, generator):
        self.due = time + 600


class Budget:
    """One session per window, and spare ones that `reserve` does not keep for later windows."""

    def __init__(self, reserve, spacing, has_close_upload=False):
        self.reserve, self.spacing, self.has_close_upload = reserve, spacing, has_close_upload
        self.due = self.window_start = self.session_count = self.visit_count = self.previous_duration = 0
        self.visit_start = self.visit_end = -EPOCH
        self.epoch, self.previous_visit_count, self.spare_count, self.visit_interval = None, inf, 0, 0

    def observe_start(self, time):
        if time >= self.window_start:
            self.due = time

    def observe_activity(self, time):
        if time - self.visit_start >= 16 * HOUR:
            self.visit_interval = time - self.visit_start
            self.previous_duration, self.visit_start = self.visit_end - self.visit_start, time
            self.visit_count += 1
        self.visit_end = time

    def observe_session(self, time, generator):
        self.observe_activity(time)
        epoch, window = time // EPOCH, find_window(time)
        if self.epoch not in (None, epoch):
            self.previous_visit_count, self.visit_count, self.session_count = self.visit_count - 1, 1, 0
        self.epoch = epoch
        self.session_count += 1
        is_last_visit = (
            self.previous_visit_count <= min(self.visit_count, 7)
            and EPOCH - time % EPOCH < 3 * self.visit_interval
        )
        reserved_count = {
            "all": 7 - window,
            "none": 0,
            "history": int(window < 6) if is_last_visit else 7 - window,
            "history, no minimum": 0 if is_last_visit else 7 - window,
        }[self.reserve]
        self.spare_count = 8 - self.session_count - reserved_count
        next_window = window + 1 if self.session_count < 8 else 8
        self.window_start, end = (epoch * EPOCH + start for start in WINDOW_STARTS[next_window:][:2])
        self.due = generator.uniform(self.window_start, end - HOUR * (next_window == 7))
        if self.spare_count > self.has_close_upload:
            elapsed = time - self.visit_start
            remaining = self.previous_duration - elapsed
            delay = max(750, {"fixed": 0, "doubling": elapsed}.get(self.spacing, elapsed / self.spare_count))
            if self.spacing == "predicted" and remaining > 0:
                delay = max(min(750, self.previous_duration / 2), remaining / self.spare_count)
            self.due = min(self.due, time + delay * generator.uniform(0.8, 1))


def simulate_client(runs, schedule, deferred_epoch_count, generator, totals):
    pending, values, delivered_values, session_counts = [], set(), set(), Counter()

    def run_session(time):
        session_counts[time // EPOCH] += 0
        valid = [(recorded, metric) for recorded, metric, expiry in pending if time <= expiry]
        pending.clear()
        if valid:
            session_counts[time // EPOCH] += 1
            schedule.observe_session(time, generator)
        for recorded, metric in valid:
            if recorded < EPOCH_COUNT * EPOCH:
                totals["delivered"] += 1
                if recorded // EPOCH == time // EPOCH:
                    totals["own epoch"] += 1
                    delivered_values.add((recorded // EPOCH, metric))

    previous_end = ready = None
    for start, end, measurements in runs:
        if start != previous_end:
            schedule.observe_start(start)
            ready = start + 2
        previous_end = end
        for time, metric in [*measurements, (end, None)]:
            if pending and max(ready, schedule.due) < time:
                run_session(max(ready, schedule.due))
            if metric is None:
                break
            ready = ready if pending else time + 2
            schedule.observe_activity(time)
            max_age = EPOCH * (deferred_epoch_count if time // EPOCH in session_counts else 1)
            pending.append((time, metric, time + max_age))
            if time < EPOCH_COUNT * EPOCH:
                totals["recorded"] += 1
                values.add((time // EPOCH, metric))
        if pending and schedule.has_close_upload and (schedule.spare_count > 0 or schedule.due <= end):
            run_session(end)
    assert max(session_counts.values()) <= (inf if isinstance(schedule, Interval) else 8)
    totals["sessions"] += sum(session_counts[epoch] for epoch in range(EPOCH_COUNT))
    totals.update({"values": len(values), "delivered values": len(delivered_values)})


def simulate_pattern(pattern, create_schedule, deferred_epoch_count):
    """Returns the percentages delivered (all, in their epoch, single values), and sessions per epoch."""
    totals = Counter()
    for seed in range(CLIENT_COUNT):
        runs = generate_runs(*pattern, random.Random(seed))
        simulate_client(runs, create_schedule(), deferred_epoch_count, random.Random(-seed - 1000), totals)
    return (
        100 * totals["delivered"] / totals["recorded"],
        100 * totals["own epoch"] / totals["recorded"],
        100 * totals["delivered values"] / totals["values"],
        totals["sessions"] / CLIENT_COUNT / EPOCH_COUNT,
    )


OPTIONS = {
    "0.2": (Interval, 1),
    "no borrowing, doubling": (lambda: Budget("all", "doubling"), 1),
    "the same, 5 epochs": (lambda: Budget("all", "doubling"), 5),
    "borrow all, fixed": (lambda: Budget("none", "fixed"), 5),
    "borrow all, doubling": (lambda: Budget("none", "doubling"), 5),
    "history, doubling": (lambda: Budget("history", "doubling"), 5),
    "history, predicted, 1 epoch": (lambda: Budget("history", "predicted"), 1),
    "history, predicted, 2 epochs": (lambda: Budget("history", "predicted"), 2),
    "history, predicted": (lambda: Budget("history", "predicted"), 5),
    "the same, no minimum reserve": (lambda: Budget("history, no minimum", "predicted"), 5),
    "the same, upload at close": (lambda: Budget("history", "predicted", True), 5),
}

if __name__ == "__main__":
    patterns = [
        ("all day", "", "throughout"),
        *product(USAGE_DAYS, DURATIONS, ("start", "throughout", "exit")),
    ]
    baseline = {pattern: simulate_pattern(pattern, *OPTIONS["0.2"]) for pattern in patterns}
    for name, option in OPTIONS.items():
        results = {pattern: simulate_pattern(pattern, *option) for pattern in patterns}
        print(name)
        for index, label in enumerate(("delivered", "own epoch", "single values")):
            losses = [(baseline[pattern][index] - results[pattern][index], pattern) for pattern in patterns]
            loss, pattern = max(losses)
            count = sum(loss > 5 for loss, _ in losses)
            print(f"  {label}: {count} patterns lose over 5 points, at most {loss:.0f} {pattern}")
        for pattern in patterns if "--all" in sys.argv else ():
            print("   ", *pattern, *(f"{figure:.1f}" for figure in results[pattern]), sep="\t")
