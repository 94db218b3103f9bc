"""Prints the phases of one run, and what its machines did, from the files of sample.py.

Usage: summarize.py FILE...

A file named *.jsonl or *.jsonl.gz has one machine's samples, and one named *.json the output of
`asterism simulate --json`. A machine has finished a phase once its counter has reached 99% of
its last value.
"""

import gzip
import json
import math
import statistics
import sys
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Any

FINISHED_FRACTION = 0.99
CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
# Each phase has a role, and the counter of its progress.
PHASES = {
    "evaluate": ("randomness", "randomness_evaluations_total"),
    "store": ("relay", "relay_stored_envelopes_total"),
    "deliver": ("relay", "relay_delivered_envelopes_total"),
    "log": ("node", "report_log_written_bytes_total"),
    "commit": ("node", "collector_acknowledged_reports_total"),
}


@dataclass
class Machine:
    name: str
    role: str
    samples: list[dict[str, float]]

    def get_value(self, counter: str, time_s: float) -> float:
        """Returns the last value that was sampled until `time_s`, or else the first one."""
        samples = [sample for sample in self.samples if counter in sample]
        earlier = [sample for sample in samples if sample["time_s"] <= time_s]
        return (earlier[-1:] or samples or [{counter: 0.0}])[0][counter]

    def get_increase(self, counter: str, start_s: float, end_s: float) -> float:
        return self.get_value(counter, end_s) - self.get_value(counter, start_s)

    def find_finish_time(self, counter: str) -> float:
        target = FINISHED_FRACTION * self.get_value(counter, math.inf)
        return next(sample["time_s"] for sample in self.samples if sample.get(counter, -1) >= target)


def read_machine(path: Path) -> Machine:
    with gzip.open(path, "rt") if path.suffix == ".gz" else path.open() as file:
        rows = [json.loads(line) for line in file if line.endswith("\n")]
    return Machine(path.parent.name, rows[0]["role"], [row["counters"] for row in rows])


def get_percentile(values: list[float], fraction: float) -> float:
    return sorted(values)[math.ceil(fraction * len(values)) - 1]


def print_phases(machines: list[Machine], start_s: float) -> dict[str, float]:
    """Returns for each role the time at which 90% of its machines had finished their last phase."""
    end_times: dict[str, float] = defaultdict(float)
    print("phase: half, 90% and the last machine in s; the last one; its work over the mean")
    for phase, (role, counter) in PHASES.items():
        active = [machine for machine in machines if machine.role == role]
        active = [machine for machine in active if machine.get_value(counter, math.inf)]
        if not active:
            continue
        times = [machine.find_finish_time(counter) - start_s for machine in active]
        totals = [machine.get_value(counter, math.inf) for machine in active]
        last_index = times.index(max(times))
        percentiles = ", ".join(f"{get_percentile(times, fraction):.0f}" for fraction in (0.5, 0.9, 1))
        work_ratio = totals[last_index] / statistics.mean(totals)
        print(f"  {phase}: {percentiles}; {active[last_index].name}; {work_ratio:.2f}")
        end_times[role] = max(end_times[role], start_s + get_percentile(times, 0.9))
    return end_times


def print_activity(machines: list[Machine], start_s: float, end_s: float, report_count: int) -> None:
    """Prints the shares of the cores' time until `end_s`, which is 100% for a role."""

    def sum_increases(*counters: str) -> float:
        return sum(machine.get_increase(name, start_s, end_s) for machine in machines for name in counters)

    total_s = sum_increases(*CPU_STATES)
    process_s = sum_increases("process_user_s", "process_system_s")
    shares = {
        "process user": sum_increases("process_user_s"),
        "process kernel": sum_increases("process_system_s"),
        "network and other": sum_increases("user", "nice", "system", "irq", "softirq") - process_s,
        "disk wait": sum_increases("iowait"),
        "stolen": sum_increases("steal"),
        "idle": sum_increases("idle"),
    }
    text = ", ".join(f"{name} {100 * seconds / total_s:.1f}%" for name, seconds in shares.items())
    print(f"{machines[0].role} ({len(machines)} machines, {end_s - start_s:.0f} s): {text}")
    stall_share = sum_increases("disk_stall_s") / len(machines) / (end_s - start_s)
    retransmitted_share = sum_increases("retransmitted_segments") / sum_increases("sent_segments")
    interfaces = [name for name in machines[0].samples[0] if name.startswith("sent_bytes:")]
    sent_bytes = {name.split(":")[1]: round(sum_increases(name) / report_count) for name in interfaces}
    print(
        f"  {1e6 * process_s / report_count:.1f} µs per report; a thread waited for the disk "
        f"{100 * stall_share:.0f}% of the time; {100 * retransmitted_share:.2f}% retransmitted; "
        f"bytes sent per report { ({name: size for name, size in sent_bytes.items() if size}) }"
    )


def print_clients(simulations: list[dict[str, Any]]) -> None:
    report_count = sum(simulation["acknowledged_count"] for simulation in simulations)
    counts: dict[int, int] = defaultdict(int)
    for simulation in simulations:
        for second, row in enumerate(simulation["seconds"]):
            counts[second] += row["acknowledged_count"]
    for fraction in (0.5, 0.9, 0.99, 0.999, 1):
        confirmed_count = 0
        for second in sorted(counts):
            confirmed_count += counts[second]
            if confirmed_count >= fraction * report_count:
                print(f"{100 * fraction:g}% of {report_count} reports confirmed after {second + 1} s")
                break
    latencies = {"session": [simulation["acknowledgement_latency"] for simulation in simulations]}
    for name in ("evaluation", "confirmation"):
        latencies[name] = [simulation["sessions"][f"{name}_latency"] for simulation in simulations]
    for name, rows in latencies.items():
        p50_ms, p99_ms = statistics.median(row["p50_ms"] for row in rows), max(row["p99_ms"] for row in rows)
        print(f"{name}: p50 {p50_ms:.0f} ms (median simulator), p99 {p99_ms:.0f} ms (worst simulator)")


def main() -> None:
    paths = [Path(argument) for argument in sys.argv[1:]]
    machines = [read_machine(path) for path in paths if ".jsonl" in path.suffixes]
    outputs = [json.loads(path.read_text()) for path in paths if path.suffix == ".json"]
    simulations = [output["simulation"] for output in outputs]
    difference_count = sum(output["verification"]["difference_count"] for output in outputs)
    print(f"{len(outputs)} simulators found {difference_count} differences")
    print_clients(simulations)
    start_s = min(simulation["start_unix_ms"] for simulation in simulations) / 1000
    report_count = sum(simulation["acknowledged_count"] for simulation in simulations)
    end_times = print_phases(machines, start_s)
    end_times |= {"client": end_times["randomness"], "store": end_times["node"]}
    for role, end_s in end_times.items():
        if role_machines := [machine for machine in machines if machine.role == role]:
            print_activity(role_machines, start_s, end_s, report_count)


if __name__ == "__main__":
    main()
