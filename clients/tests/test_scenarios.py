"""The scenarios of clients/scenarios, with the built packages, real HTTP and real files."""

import json
import os

import pytest

from projects import REPOSITORY, TESTS_DIRECTORY, Project, run_command


@pytest.mark.parametrize("project", ["kotlin", "swift", "python"], indirect=True)
def test_package_passes_the_shared_scenarios(project: Project) -> None:
    command = project.build_program(project.driver_path.read_text(), TESTS_DIRECTORY / "example.toml")
    environment = os.environ | {"ASTERISM_DRIVER": json.dumps(list(map(str, command)))}
    runner = "cargo test --workspace --locked --test client -- --ignored --nocapture binding_scenarios::"

    output = run_command(*runner.split(), directory=REPOSITORY, environment=environment)

    print(output)
    assert "1 passed" in output
