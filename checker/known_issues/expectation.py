"""Expected failures that tell a broken promise from a failed setup."""

from collections.abc import Callable
from contextlib import suppress

import pytest

from asterism_check.polling import wait_until


class BrokenPromiseError(Exception):
    """The only exception that a test of a known issue may raise. Any other one fails the test."""


known_issue = pytest.mark.xfail(raises=BrokenPromiseError, strict=True, reason="see docs/known-issues.md")


def check_promise(condition: object, message: str) -> None:
    if not condition:
        raise BrokenPromiseError(message)


def poll_condition(condition: Callable[[], object], timeout_s: float) -> bool:
    """Returns whether `condition` becomes true within `timeout_s`."""
    with suppress(TimeoutError):
        return bool(wait_until(condition, "the condition holds", timeout_s))
    return False
