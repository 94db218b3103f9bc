"""Records and checks a history of any cluster. See docs/fault-tolerance.md."""

import argparse
import json
import os
import select
import sys
import time
from functools import partial
from pathlib import Path

from .record.promises import find_violations, summarize_history
from .record.recording_client import METRIC, RecordingClient
from .record.uploading_client import UploadingClient
from .record.workload import run_background, run_readers, run_writer


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m asterism_check", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("metric", help="print the metric that the cluster must have, as TOML")
    for name, description in {
        "write": "send and record reports until the file HISTORY/stop exists",
        "upload": "the same, through the mixing relays",
        "read": "record the exports of every node until HISTORY/stop exists",
        "background": "repeat an `asterism simulate --reports N` command until HISTORY/stop exists",
        "check": "record the settled results, then check the history against every promise",
    }.items():
        command = commands.add_parser(name, help=description)
        command.add_argument("directory", type=Path, help="the cluster directory")
        command.add_argument("history", type=Path, help="the directory of the history files")
        if name == "background":
            command.add_argument("simulate_command", nargs=argparse.REMAINDER)
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    if arguments.command == "metric":
        print(METRIC.format_toml())
        return 0
    client_type = UploadingClient if arguments.command == "upload" else RecordingClient
    client = client_type(arguments.directory, arguments.history)
    is_stopped = (arguments.history / "stop").exists
    if arguments.command in ("write", "upload"):
        run_writer(client, is_stopped)
    elif arguments.command == "read":
        run_readers(client, is_stopped)
    elif arguments.command == "background":
        run_background(client, is_stopped, arguments.simulate_command)
    else:
        client.record_settled_reads(client.endpoints.operator_urls)
        model = client.load_model()
        violations = find_violations(model)
        print(json.dumps({**summarize_history(model), "violations": violations}, indent=2))
        return 1 if violations else 0
    return 0


if __name__ == "__main__":
    if "FAKETIME" in os.environ:
        # Under libfaketime 0.9.10, the absolute `clock_nanosleep` of `time.sleep` fails with EINVAL.
        setattr(time, "sleep", partial(select.select, [], [], []))  # noqa: B010
    sys.exit(main())
