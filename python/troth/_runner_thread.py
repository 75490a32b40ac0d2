"""The threads of an `EffectRunner` beside that of its timers. Java's `RunnerThread` is the same."""

import logging
import threading
from collections.abc import Callable

from ._runner_host import RunnerHost
from ._schedule import EffectSchedule

_RETRY_INTERVAL_MILLIS = 1_000

logger = logging.getLogger(__name__)


class RunnerThread:
    """Repeats one step until the run ends. No failure of it stops the timers."""

    def __init__(self, host: RunnerHost, schedule: EffectSchedule, name: str, step: Callable[[], None]) -> None:
        self._host = host
        self._schedule = schedule
        self._name = name
        self._step = step
        self._is_started = False
        self._next_start_millis = 0
        self._exit: BaseException | None = None

    def ensure_started(self) -> None:
        """Call it from the timers' thread, repeatedly: the process may be at its limit on threads.

        Raises the `SystemExit` or `KeyboardInterrupt` of a callback that has run on this object's thread.
        """
        if self._exit:
            raise self._exit
        if self._is_started or self._host.get_monotonic_millis() < self._next_start_millis:
            return
        self._next_start_millis = self._host.get_monotonic_millis() + _RETRY_INTERVAL_MILLIS
        self._is_started = True
        try:
            threading.Thread(target=self._repeat_step, name=self._name, daemon=True).start()
        except (RuntimeError, MemoryError) as error:
            self._is_started = False
            logger.error("cannot start thread %s; the device follows its schedule: %r", self._name, error)

    def _repeat_step(self) -> None:
        try:
            while True:
                self._run_step()
        except Exception:  # noqa: BLE001 (the handler of _run_step has failed, so ensure_started replaces the thread)
            self._is_started = False
        except BaseException as error:  # noqa: BLE001 (ensure_started raises it, unless the run has ended)
            with self._schedule.lock:
                self._exit = error
                self._schedule.lock.notify_all()

    def _run_step(self) -> None:
        self._schedule.require_open()
        try:
            self._step()
        except Exception:
            logger.exception("thread %s failed, and retries; the device follows its schedule", self._name)
            self._host.sleep(_RETRY_INTERVAL_MILLIS)
