"""Measures the throughput of three saturated nodes, before and after a fourth one joins.

Each node gets the same CPU quota, which needs root and the `cpu` controller of cgroup v1.
The arguments after `--` go to `asterism simulate`, and must offer more than four nodes take.
See journal/elasticity.md.
"""

import argparse
import contextlib
import os
import re
import subprocess
import tempfile
import time
import tomllib
import urllib.request
from pathlib import Path

CGROUP_ROOT = Path("/sys/fs/cgroup/cpu")
QUOTA_PERIOD_US = 20_000
SAMPLE_INTERVAL_S = 5


def start_process(stack: contextlib.ExitStack, command: list[str], log_path: Path) -> int:
    log_file = stack.enter_context(log_path.open("w"))
    process = stack.enter_context(subprocess.Popen(command, stderr=log_file))
    stack.callback(process.kill)
    return process.pid


def create_cgroup(stack: contextlib.ExitStack, name: str, core_count: float) -> Path:
    path = CGROUP_ROOT / f"asterism-{os.getpid()}-{name}"
    path.mkdir()
    stack.callback(path.rmdir)
    (path / "cpu.cfs_period_us").write_text(str(QUOTA_PERIOD_US))
    (path / "cpu.cfs_quota_us").write_text(str(round(core_count * QUOTA_PERIOD_US)))
    return path


def remove_report_log(directory: Path) -> None:
    for path in directory.glob("node-*/config.toml"):
        path.write_text(re.sub(r"\[report_log\]\s*directory = .*", "", path.read_text()))


def read_usage(node_directory: Path, process_id: int) -> tuple[float, float]:
    """Returns the reports that the node's collector has acknowledged, and its CPU seconds."""
    config = tomllib.loads((node_directory / "config.toml").read_text())
    token = (node_directory / "read.tokens").read_text().split()[-1]
    request = urllib.request.Request(
        f"http://{config['operator']['listener']['address']}/metrics",
        headers={"Authorization": f"Bearer {token}"},
    )
    with urllib.request.urlopen(request) as response:
        lines = response.read().decode().splitlines()
    name = "asterism_collector_acknowledged_reports_total"
    report_count = sum(float(line.split()[1]) for line in lines if line.startswith(name))
    fields = Path(f"/proc/{process_id}/stat").read_text().rsplit(")")[1].split()
    return report_count, (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def run_experiment(arguments: argparse.Namespace, stack: contextlib.ExitStack) -> None:
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=arguments.parent)))
    program, selector = arguments.binary, f"--directory={directory}"
    subprocess.run([program, "init", selector, *arguments.init_argument], check=True)
    if arguments.no_report_log:
        remove_report_log(directory)
    nodes: dict[Path, int] = {}

    def start_server(path: Path) -> None:
        is_node = path.name.startswith("node-")
        cgroup = create_cgroup(stack, path.name, arguments.cores) if is_node else None
        command = [program, "serve", f"--config={path}/config.toml"]
        process_id = start_process(stack, command, arguments.parent / f"{path.name}.log")
        if cgroup:
            (cgroup / "cgroup.procs").write_text(str(process_id))
            nodes[path] = process_id

    for config_path in sorted(directory.glob("*/config.toml")):
        start_server(config_path.parent)
    time.sleep(SAMPLE_INTERVAL_S)
    # The simulator reads the collectors' URLs once, so the fourth node is registered before.
    subprocess.run([program, "node", "add", selector], check=True)
    command = [program, "simulate", selector, "--verify", *arguments.simulate_arguments]
    simulator = stack.enter_context(subprocess.Popen(command))
    stack.callback(simulator.kill)
    previous: dict[Path, tuple[float, float]] = {}
    previous_time, load_duration_s = time.monotonic(), 0.0
    while simulator.poll() is None:
        time.sleep(SAMPLE_INTERVAL_S)
        current = {path: read_usage(path, process_id) for path, process_id in nodes.items()}
        elapsed_s = time.monotonic() - previous_time
        previous_time += elapsed_s
        rates = []
        for path, (report_count, cpu_s) in current.items():
            start_count, start_cpu_s = previous.get(path, (0, 0))
            rates.append(((report_count - start_count) / elapsed_s, (cpu_s - start_cpu_s) / elapsed_s))
        previous = current
        load_duration_s += elapsed_s * any(count for count, _ in current.values())
        columns = [f"{rate:8.0f} {core_count:.3f}" for rate, core_count in rates]
        total_rate = sum(rate for rate, _ in rates)
        print(f"{load_duration_s:4.0f} s {total_rate:8.0f}/s |", " |".join(columns), flush=True)
        if load_duration_s >= arguments.add_after_s and len(nodes) == 3:
            start_server(directory / "node-4")
    if simulator.returncode:
        raise SystemExit(f"the simulator exited with status {simulator.returncode}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="asterism")
    parser.add_argument("--cores", type=float, default=0.2, help="the quota of each node")
    parser.add_argument("--add-after-s", type=float, default=40)
    parser.add_argument("--parent", type=Path, default=Path(tempfile.gettempdir()))
    parser.add_argument("--no-report-log", action="store_true", help="saves most disk space")
    parser.add_argument("--init-argument", action="append", default=[])
    parser.add_argument("simulate_arguments", nargs="+")
    with contextlib.ExitStack() as stack:
        run_experiment(parser.parse_args(), stack)


if __name__ == "__main__":
    main()
