"""Each test runs once per language that it supports. `-k LANGUAGE` selects languages."""

import functools
from collections.abc import Callable

import pytest

from projects import PROJECT_CLASSES, Project


@pytest.fixture(scope="session")
def get_project(tmp_path_factory: pytest.TempPathFactory) -> Callable[[str], Project]:
    classes: dict[str, Callable[..., Project]] = {item.language: item for item in PROJECT_CLASSES}
    return functools.cache(lambda language: classes[language](tmp_path_factory.mktemp(language)))


@pytest.fixture(params=[item.language for item in PROJECT_CLASSES])
def project(request: pytest.FixtureRequest, get_project: Callable[[str], Project]) -> Project:
    return get_project(request.param)
