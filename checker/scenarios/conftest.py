"""Creates scenarios and cleans up after them."""

import os
import sys
from pathlib import Path

import pytest

from asterism_check.harness.scenario import Scenario

DEFAULT_BINARY = Path(__file__).parents[2] / "target/release/asterism"


def pytest_exception_interact(node, report):
    """Stores a failure beside its logs at once, while other scenarios still run."""
    if directory := getattr(node, "funcargs", {}).get("tmp_path"):
        (directory / "failure.txt").write_text(report.longreprtext)


@pytest.fixture
def create_scenario(request, tmp_path):
    """Yields a function from `asterism init` options to a Scenario. A failure keeps the nodes' data."""
    if sys.platform != "linux":
        pytest.skip("fault injection needs Linux")
    binary = Path(os.environ.get("ASTERISM_BINARY", DEFAULT_BINARY)).resolve()
    background_rate = int(os.environ.get("CHECK_BACKGROUND_RATE", "500"))
    scenarios = []

    def create(init_options=""):
        directory = tmp_path / f"scenario-{len(scenarios) + 1}" if scenarios else tmp_path
        directory.mkdir(exist_ok=True)
        print(f"logs and history: {directory}")
        scenarios.append(Scenario(binary, directory, init_options.split(), background_rate))
        return scenarios[-1]

    yield create
    has_failed = (tmp_path / "failure.txt").exists()
    for scenario in scenarios:
        scenario.measurements |= {"scenario": request.node.name, "has_failed": has_failed}
        scenario.stop_scenario(keep_data=has_failed)
