"""The Python package's own code: its types, and the exit and the `fork` of its process."""

import json
import shutil
from collections.abc import Callable
from pathlib import Path

from projects import TESTS_DIRECTORY, Project, run_command

CONFIG = {
    "relay_urls": ["https://relay.invalid"],
    "verification_key": "3b6a27bcceb6a42d62a3a8d02a6f0d73653215771de243a63ac048a18b59da29",
    "randomness_urls": ["https://randomness.invalid"],
    "metrics": [],
}
PROGRAM = f"""
import os, sys
from asterism_client import Client, ClientError
from metrics import DEFINITIONS

client = Client({json.dumps(CONFIG)!r}, "profile", definitions=DEFINITIONS, sends_automatically=False)
print(client.get_status().pending_count, flush=True)
if os.fork() == 0:
    try:
        client.save()
    except ClientError as error:
        print(error.code, error)
    sys.exit()
print(os.wait()[1])
client.record("language", ["linux", "es"])
"""


def test_python_saves_at_exit_and_refuses_a_forked_client(get_project: Callable[[str], Project]) -> None:
    project = get_project("python")
    command = project.build_program(PROGRAM, TESTS_DIRECTORY / "awkward.toml")
    refusal = "unavailable the client belongs to the parent process; open one after the fork"
    for pending_count in ["0", "1"]:
        assert project.run_command(*command).splitlines() == [pending_count, refusal, "0"]


def test_python_package_has_valid_types(get_project: Callable[[str], Project], tmp_path: Path) -> None:
    # mypy reports nothing inside site-packages.
    [package] = get_project("python").directory.glob("environment/lib/*/site-packages/asterism_client")
    shutil.copytree(package, tmp_path / package.name)
    arguments = ["--strict", "--follow-imports", "silent", f"{package.name}/__init__.py"]
    assert "no issues found" in run_command("mypy", *arguments, directory=tmp_path)


def test_python_status_prints_the_fields_of_its_measurements(get_project: Callable[[str], Project]) -> None:
    project = get_project("python")
    program = """
from asterism_client import Client
from metrics import DEFINITIONS, Metrics

client = Client.open_for_test(DEFINITIONS)
Metrics(client).add_searches(engine="maps", amount=3)
print(repr(client.get_status()))
"""
    output = project.run_command(*project.build_program(program, TESTS_DIRECTORY / "example.toml"))
    assert "metric_name=searches, values=['maps', '[2,5)'], count=1, aggregate_value=3.0" in output


CLIENT_SOURCE = f"""
# mypy: ignore-errors
import multiprocessing, os, signal, sys, threading, time
from asterism_client import Client, ClientError
from metrics import DEFINITIONS

def open_client(directory, **options):
    config = {json.dumps(CONFIG | {"minimum_threshold": 2})!r}
    return Client(config, directory, definitions=DEFINITIONS, sends_automatically=False, **options)
"""


def run_program(project: Project, source: str, metrics_name: str = "example.toml") -> list[str]:
    command = project.build_program(CLIENT_SOURCE + source, TESTS_DIRECTORY / metrics_name)
    return project.run_command(*command).splitlines()


def test_python_worker_processes_save_their_calls(get_project: Callable[[str], Project]) -> None:
    source = """
def add_searches(directory):
    open_client(directory).add("searches", ["maps"], 7)

def add_searches_later(directory):
    client = open_client(directory)
    def add_searches():
        time.sleep(0.5)
        client.add("searches", ["maps"], 7)
    threading.Thread(target=add_searches).start()

if __name__ == "__main__":
    for method in ["fork", "forkserver", "spawn"]:
        context = multiprocessing.get_context(method)
        for target, name in [(add_searches, "process"), (add_searches_later, "thread")]:
            process = context.Process(target=target, args=[f"{method}-{name}"])
            process.start()
            process.join()
        with context.Pool(1) as pool:
            pool.apply(add_searches, [f"{method}-pool"])
        for directory in [f"{method}-process", f"{method}-thread", f"{method}-pool"]:
            with open_client(directory) as client:
                print(sum(entry.aggregate_value for entry in client.get_status().pending))
"""
    assert run_program(get_project("python"), source) == ["7.0"] * 9


def test_python_child_does_not_keep_the_lock_of_a_killed_parent(
    get_project: Callable[[str], Project],
) -> None:
    source = """
read_end, write_end = os.pipe()
started_read_end, started_write_end = os.pipe()
if os.fork() == 0:
    client = open_client("killed")
    client.add("searches", ["maps"], 7)
    client.save()
    if os.fork() == 0:
        os.close(write_end)
        os.write(started_write_end, b"x")
        os.read(read_end, 1)
        os._exit(0)
    os.read(started_read_end, 1)
    os.kill(os.getpid(), signal.SIGKILL)
os.wait()
with open_client("killed") as client:
    print(client.get_status().pending[0].aggregate_value)
"""
    assert run_program(get_project("python"), source) == ["7.0"]


def test_python_invalid_text_raises_client_error_without_the_value(
    get_project: Callable[[str], Project],
) -> None:
    source = """
client = Client.open_for_test(DEFINITIONS)
try:
    client.add("searches", ["secret\\udc80"])
except ClientError as error:
    print(error.code, error.__context__, "secret" in repr(error))
client.add("searches", ["maps"], 2**63)
print(int(client.get_status().pending[0].aggregate_value))
"""
    assert run_program(get_project("python"), source) == ["value None False", str(2**53 - 1)]


def test_python_amount_must_be_an_integer(get_project: Callable[[str], Project]) -> None:
    source = """
client = Client.open_for_test(DEFINITIONS)
for amount in ["nan", "inf", "1e300"]:
    try:
        client.add("searches", ["maps"], float(amount))
    except TypeError:
        print(len(client.get_status().pending))
"""
    assert run_program(get_project("python"), source) == ["0"] * 3


def test_python_is_told_of_each_queued_call_that_is_refused(get_project: Callable[[str], Project]) -> None:
    source = """
events = []
with open_client("full", listener=events.append) as client:
    for _ in range(4097):
        client.record("language", ["linux", "es"])
    try:
        client.save()
    except ClientError as error:
        print(error.code)
    client.record("language", ["linux", "es"])
print(len(events))
"""
    assert run_program(get_project("python"), source, "awkward.toml") == ["queue_full", "2"]
