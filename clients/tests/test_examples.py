"""The programs of docs/instrumentation.md, against a cluster of real processes."""

import json
import random
import shutil
import socket
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from projects import BINARY, REPOSITORY, TESTS_DIRECTORY, CommandError, Project, run_command

METRICS_PATH = TESTS_DIRECTORY / "example.toml"
TIMEOUT_S = 180
PORT_COUNT = 30


@pytest.fixture
def cluster_directory(tmp_path: Path) -> Iterator[Path]:
    """Starts a cluster in the subdirectory `cluster`."""
    shutil.copy(METRICS_PATH, tmp_path / "metrics.toml")
    options = (
        "--metrics metrics.toml --epoch-length 30s --minimum-threshold 2 --set cluster.disk_reserve_mib=64"
    )
    options += f" --base-port {find_free_ports()}"
    run_command(BINARY, "init", "-d", "cluster", *options.split(), directory=tmp_path)
    with subprocess.Popen([BINARY, "up", "-d", "cluster"], cwd=tmp_path) as process:
        try:
            yield tmp_path
        finally:
            process.terminate()


def find_free_ports() -> int:
    """Returns the first of PORT_COUNT free ports, below those that the other suites select from."""
    for base_port in random.sample(range(4000, 7000, PORT_COUNT), 50):
        try:
            for port in range(base_port, base_port + PORT_COUNT):
                socket.create_server(("127.0.0.1", port)).close()
        except OSError:
            continue
        return base_port
    raise AssertionError(f"no {PORT_COUNT} consecutive ports are free")


def wait_for_output(line: str, directory: Path) -> str:
    """Repeats an `asterism` command until it succeeds and prints something."""
    deadline, output = time.monotonic() + TIMEOUT_S, ""
    while time.monotonic() < deadline:
        try:
            if output := run_command(BINARY, *line.split(), directory=directory):
                return output
        except CommandError as error:
            output = str(error)
        time.sleep(0.5)
    raise AssertionError(f"`{line}` had no result within {TIMEOUT_S} s: {output}")


def test_example_publishes_a_counter(project: Project, cluster_directory: Path) -> None:
    command = project.build_program(project.example_path.read_text(), METRICS_PATH)
    config = json.loads(wait_for_output("client-config -d cluster", cluster_directory))
    (cluster_directory / "client.json").write_text(json.dumps(config | {"minimum_threshold": 2}))
    generated_path = project.directory / project.generated_name
    check = f"metrics check --client-config client.json --generated {generated_path} metrics.toml"
    wait_for_output(check, cluster_directory)

    def run_example(profile: str) -> str:
        output = subprocess.check_output([*command, profile], cwd=cluster_directory, timeout=TIMEOUT_S)
        return output.decode().splitlines()[-1]

    # If an epoch ends while they start, two of the three are still in the same one.
    with ThreadPoolExecutor(3) as executor:
        assert list(executor.map(run_example, ["a", "b", "c"])) == ["sent wikipedia [7,8)"] * 3

    trend = wait_for_output("trend -d cluster --metric searches --prefix wikipedia --json", cluster_directory)
    assert json.loads(trend)["values"] == ["[7,8)"]


def test_guide_has_the_tested_files(project: Project) -> None:
    guide = (REPOSITORY / "docs" / "instrumentation.md").read_text()
    for path in [METRICS_PATH, *project.example_path.parent.glob("Package.swift"), project.example_path]:
        assert path.read_text() in guide, path
