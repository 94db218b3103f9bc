"""Polling with a deadline."""

import time
from collections.abc import Callable
from typing import TypeVar

Result = TypeVar("Result")

# One fifth of the 10 minutes that P3 allows for a reveal.
DEFAULT_TIMEOUT_S = 120.0


def wait_until(
    poll: Callable[[], Result | None], condition: str, timeout_s: float = DEFAULT_TIMEOUT_S
) -> Result:
    """Returns the first truthy result of `poll`. `condition` describes it in the TimeoutError."""
    deadline = time.monotonic() + timeout_s
    while not (result := poll()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"not true within {timeout_s:.0f} s: {condition}")
        time.sleep(0.1)
    return result


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0.0, unix_time - time.time()))
