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
