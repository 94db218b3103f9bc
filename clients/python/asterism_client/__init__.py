"""The Asterism client. It stores, schedules and sends on threads of its own."""

import atexit
import contextlib
import functools
import logging
import multiprocessing.util
import operator
import os
import re
import threading
from collections.abc import Callable, Sequence
from datetime import timedelta
from typing import ParamSpec, Self, TypeVar

from . import _native
from ._native import ClientEvent, ClientStatus, DropReason, EventKind, ListedMeasurement

__all__ = [
    "Client",
    "ClientError",
    "ClientEvent",
    "ClientStatus",
    "DropReason",
    "EventKind",
    "ListedMeasurement",
]

_logger = logging.getLogger(__name__)
_Parameters = ParamSpec("_Parameters")
_Result = TypeVar("_Result")
_MAX_AMOUNT = 2**53 - 1
# Has the attribute `is_listening` on a thread that calls listeners.
_thread_state = threading.local()

# UniFFI writes the fields only in `__str__`, but lists and failed assertions use `__repr__`.
for _record_type in (ClientEvent, ClientStatus, ListedMeasurement):
    _record_type.__repr__ = _record_type.__str__  # type: ignore[assignment]


class ClientError(Exception):
    """A call failed. No message contains a measured value.

    `code` is "config", "unknown_metric", "value", "wrong_method", "queue_full", "store" or "unavailable".
    """

    code: str


def _convert_errors(function: Callable[_Parameters, _Result]) -> Callable[_Parameters, _Result]:
    # Type checkers cannot see the subclasses of UniFFI's exception.
    @functools.wraps(function)
    def call_function(*arguments: _Parameters.args, **keywords: _Parameters.kwargs) -> _Result:
        try:
            return function(*arguments, **keywords)
        except _native.ClientError as native_error:
            error = ClientError(str(native_error))
            error.code = re.sub(r"\B([A-Z])", r"_\1", type(native_error).__name__).lower()
            raise error from None
        except UnicodeEncodeError:
            error = ClientError("a text has an unpaired surrogate, expected valid Unicode")
            error.code = "value"
        # Outside the handler, because the context of an exception would keep the measured value.
        raise error

    return call_function


class Client:
    """Records the measurements of one user profile, and delivers them in the background.

    Any thread may call any method. `record`, `add`, `set` and `set_enabled` never wait, except in a
    daemonic process of `multiprocessing`, where they save. The other methods wait, so a coroutine calls
    them through `asyncio.to_thread`. The client runs until `shutdown`, the end of its `with` block, or
    the exit of its process.
    """

    @_convert_errors
    def __init__(
        self,
        config: str,
        directory: str | os.PathLike[str],
        *,
        definitions: str | None = None,
        is_enabled: bool | None = None,
        listener: Callable[[ClientEvent], object] | None = None,
        sends_automatically: bool = True,
        clock: Callable[[], int] | None = None,
    ) -> None:
        """Validates the settings, and opens `directory` in the background.

        `config` is the text that `asterism client-config` prints. `definitions` is the constant that
        `asterism generate` writes, and replaces the metrics of `config`. `is_enabled` is the user's
        preference; without it, the stored one applies. Without a `listener`, events are logged. If
        `sends_automatically` is false, only `flush` and `process_pending` send. `clock` returns the
        Unix time in milliseconds.
        """
        self._attach(
            _native.Client(
                config,
                os.fspath(directory),
                definitions,
                is_enabled,
                _Listener(listener or _log_event),
                sends_automatically,
                _Clock(clock) if clock else None,
            )
        )

    @classmethod
    @_convert_errors
    def open_for_test(cls, definitions: str) -> Self:
        """Returns a client without a store or a network, whose status lists what was recorded."""
        client = cls.__new__(cls)
        client._attach(_native.Client.open_for_test(definitions))
        return client

    @_convert_errors
    def record(self, metric_name: str, values: Sequence[str | float]) -> None:
        """Queues a measurement, with one value per attribute."""
        self._native.record(metric_name, _format_values(values))
        self._save_if_needed()

    @_convert_errors
    def add(self, metric_name: str, leading_values: Sequence[str | float] = (), amount: int = 1) -> None:
        """Adds `amount` to a count or a sum. `leading_values` has all attributes but the last."""
        clamped_amount = max(-_MAX_AMOUNT, min(operator.index(amount), _MAX_AMOUNT))
        self._native.add(metric_name, _format_values(leading_values), clamped_amount)
        self._save_if_needed()

    @_convert_errors
    def set(self, metric_name: str, values: Sequence[str | float]) -> None:
        """Sets a maximum or a last value, with one value per attribute."""
        self._native.set(metric_name, _format_values(values))
        self._save_if_needed()

    @_convert_errors
    def set_enabled(self, is_enabled: bool) -> None:
        """The opt-out. False erases every value, report and secret, and stops collection."""
        self._native.set_enabled(is_enabled)
        self._save_if_needed()

    @_convert_errors
    def save(self) -> None:
        """Returns once all earlier calls are on disk."""
        self._native.save_blocking()

    @_convert_errors
    def flush(self, timeout_s: float) -> bool:
        """Uploads at once. Returns whether everything that is due was delivered within `timeout_s`."""
        return self._native.flush_blocking(timeout_s)

    @_convert_errors
    def process_pending(self) -> timedelta:
        """Does the work that is due, and returns the time until the next call."""
        return self._native.process_pending_blocking()

    @_convert_errors
    def get_status(self) -> ClientStatus:
        """Returns the opt-out setting, and the pending and sent measurements."""
        return self._native.get_status_blocking()

    @_convert_errors
    def shutdown(self) -> None:
        """Saves, stops sending and unlocks the directory. Later calls fail, except this one."""
        try:
            self._native.shutdown_blocking()
        finally:
            atexit.unregister(self.shutdown)
            self._finalizer.cancel()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.shutdown()

    def _attach(self, native: _native.Client) -> None:
        self._native = native
        # Saves the queued calls, and ends the callbacks, which crash an interpreter that is finalizing.
        atexit.register(self.shutdown)
        # A forked process of `multiprocessing` runs only these at its exit.
        self._finalizer = multiprocessing.util.Finalize(None, self._prepare_exit, exitpriority=0)
        # The parent ends a daemonic process, such as a worker of `Pool`, with SIGTERM.
        self._saves_each_call = multiprocessing.current_process().daemon

    def _prepare_exit(self) -> None:
        # The process still waits for its threads, which may go on recording.
        self._saves_each_call = True
        # The listener gets each failure, and the child of a bare `fork` has nothing to save.
        with contextlib.suppress(ClientError):
            self.save()

    def _save_if_needed(self) -> None:
        if self._saves_each_call and not hasattr(_thread_state, "is_listening"):
            self._native.save_blocking()


class _Listener(_native.ClientListener):
    def __init__(self, function: Callable[[ClientEvent], object]) -> None:
        self._function = function

    def on_event(self, event: ClientEvent) -> None:
        _thread_state.is_listening = True
        try:
            self._function(event)
        except Exception:
            _logger.exception("the listener failed")


class _Clock(_native.WallClock):
    def __init__(self, function: Callable[[], int]) -> None:
        self._function = function

    def read_unix_ms(self) -> int:
        return self._function()


def _log_event(event: ClientEvent) -> None:
    # A device is often offline, and a warning would go to the standard error of any program.
    _logger.info("%s", event.message)


def _format_values(values: Sequence[str | float]) -> list[str]:
    if isinstance(values, str | bytes):
        raise TypeError("values is a string, expected a sequence with one value per attribute")
    for index, value in enumerate(values):
        if not isinstance(value, str | int | float):
            raise TypeError(f"values[{index}] is a {type(value).__name__}, expected a string or a number")
    return [value if isinstance(value, str) else str(value) for value in values]
