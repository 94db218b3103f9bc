"""Measures the nodes' disk, memory, and times of a query, a restart and a close after one workload.

The arguments after `--` go to `asterism simulate`. See journal/node-scaling.md.
"""

import argparse
import contextlib
import json
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from saturated_nodes import remove_report_log

EPOCH_LENGTH_S = 7 * 86400
POLL_INTERVAL_S = 0.05


def measure_duration_s(is_done: Callable[[], bool]) -> float:
    start_time = time.monotonic()
    while not is_done():
        time.sleep(POLL_INTERVAL_S)
    return round(time.monotonic() - start_time, 3)


def sum_file_bytes(directory: Path, pattern: str) -> int:
    return sum(path.stat().st_size for path in directory.glob(pattern) if path.is_file())


def print_usage(directory: Path, process: subprocess.Popen[bytes]) -> None:
    status = Path(f"/proc/{process.pid}/status").read_text().splitlines()
    fields = Path(f"/proc/{process.pid}/stat").read_text().rsplit(")")[1].split()
    print(
        f"{directory.name}: log {sum_file_bytes(directory, 'data/epochs/*/*/log/*')} B,",
        f"checkpoints {sum_file_bytes(directory, 'data/epochs/*/*/*/files/**/*')} B,",
        f"CPU {int(fields[11]) + int(fields[12])} ticks,",
        *(" ".join(line.split()) for line in status if line.startswith(("VmHWM", "VmRSS"))),
    )


def run_experiment(arguments: argparse.Namespace, stack: contextlib.ExitStack) -> None:
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=arguments.parent)))
    log_file = stack.enter_context((arguments.parent / "servers.log").open("w"))

    def run_command(*words: str) -> subprocess.CompletedProcess[bytes]:
        command = [arguments.binary, *words, f"--directory={directory}"]
        return subprocess.run(command, capture_output=True, check=False)

    def start_server(path: Path) -> subprocess.Popen[bytes]:
        command = [arguments.binary, "serve", f"--config={path}/config.toml"]
        process = stack.enter_context(subprocess.Popen(command, stderr=log_file))
        stack.callback(process.kill)
        return process

    def run_query(*words: str) -> bool:
        return run_command(*words, f"--metric={arguments.metric}").returncode == 0

    def is_deleted() -> bool:
        epoch = json.loads(run_command("status", "--json").stdout)["epochs"][0]
        return epoch["state"] == "closed" and not epoch["pending_deletions"]

    end_s = int(time.time()) + arguments.end_after_s
    origin = f"--epoch-origin={end_s - EPOCH_LENGTH_S}"
    run_command("init", origin, "--grace-period=1s", *arguments.init_argument).check_returncode()
    if arguments.no_report_log:
        remove_report_log(directory)
    servers = {path.parent: start_server(path.parent) for path in directory.glob("*/config.toml")}
    nodes = sorted(directory.glob("node-*"))
    measure_duration_s(lambda: run_query("query"))
    command = [arguments.binary, "simulate", f"--directory={directory}"]
    subprocess.run([*command, "--verify", *arguments.simulate_arguments], check=True)
    for path in nodes:
        print_usage(path, servers[path])
        servers[path].kill()
        servers[path].wait()
    print(f"report log: {sum_file_bytes(directory, 'report-log/**/*')} B")
    servers |= {path: start_server(path) for path in nodes}
    print("restart until a query succeeds:", measure_duration_s(lambda: run_query("query")), "s")
    print("query:", measure_duration_s(lambda: run_query("query", "--limit=99")), "s")
    print("export:", measure_duration_s(lambda: run_query("export")), "s")
    print_usage(nodes[0], servers[nodes[0]])
    print(f"The epoch ends in {end_s - time.time():.0f} s.", flush=True)
    time.sleep(max(0, end_s + 1 - time.time()))
    print("close and deletion:", measure_duration_s(is_deleted), "s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="asterism")
    parser.add_argument("--metric", default="girasol.m00")
    parser.add_argument("--end-after-s", type=int, required=True, help="the end of the epoch")
    parser.add_argument("--parent", type=Path, default=Path(tempfile.gettempdir()))
    parser.add_argument("--no-report-log", action="store_true", help="saves most disk space")
    parser.add_argument("--init-argument", action="append", default=[])
    parser.add_argument("simulate_arguments", nargs="+")
    with contextlib.ExitStack() as stack:
        run_experiment(parser.parse_args(), stack)


if __name__ == "__main__":
    main()
