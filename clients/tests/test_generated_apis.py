"""What `asterism generate` writes, checked by each language's compiler and run in the test mode."""

import re
import tomllib
from pathlib import Path

import pytest

from projects import TESTS_DIRECTORY, CommandError, Project

METRICS_PATH = TESTS_DIRECTORY / "awkward.toml"
MARKER = "INVALID CALLS"


def test_every_name_and_label_stays_text(project: Project, tmp_path: Path) -> None:
    labels = tomllib.loads(METRICS_PATH.read_text())["metric"][2]["attributes"][0]["values"]
    # The largest enumeration also makes a definition longer than a string constant of the JVM.
    many_labels = [f"label-number-{index}" for index in range(4096)]
    large_metric = f"[[metric]]\nname = 'large'\nattributes = [{{ name = 'page', values = {many_labels} }}]"
    metrics_path = tmp_path / "metrics.toml"
    metrics_path.write_text(METRICS_PATH.read_text() + large_metric)
    command = project.build_program(project.typed_path.read_text(), metrics_path, "org.example")

    # The last text is no label, so the fallback replaces it.
    output = project.run_command(*command, *(text.encode().hex() for text in [*labels[:-1], "absent"]))

    lines = map(str.split, output.splitlines())
    actual = [[name, *(bytes.fromhex(value).decode() for value in values)] for name, *values in lines]
    expected = [
        ["language", "linux", "es"],
        ["class", "a", "b", "default", "init"],
        *(["quotes.and-more", label] for label in labels),
        ["launches", "7"],
        ["bytes", "up", "-3"],
        ["tabs", "[10,100)"],
        ["zoom", "[1,2)"],
    ]
    assert sorted(actual) == sorted(expected)


def test_wrong_attributes_and_labels_do_not_compile(project: Project) -> None:
    lines = project.typed_path.read_text().splitlines()
    marker_index = next(index for index, line in enumerate(lines) if MARKER in line)
    lines[marker_index : marker_index + 1] = project.invalid_calls

    with pytest.raises(CommandError) as error:
        project.build_program("\n".join(lines) + "\n", METRICS_PATH, "org.example")

    pattern = re.escape(project.main_name) + r"[:(](\d+)"
    line_numbers = {int(number) for number in re.findall(pattern, str(error.value))}
    expected = {marker_index + 1 + index for index in range(len(project.invalid_calls))}
    assert line_numbers == expected, str(error.value)
