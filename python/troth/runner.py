"""Delivers the effects of one resource, or of a fleet, through start and stop callbacks."""

import re
from pathlib import Path

from ._reader import EffectReader
from ._runner_host import RunnerHost
from ._runner_thread import RunnerThread
from ._schedule import EffectSchedule
from .client import Client
from .device import Device

__all__ = ["Device", "EffectRunner"]

_OUT_OF_MEMORY_RETRY_MILLIS = 100


class EffectRunner:
    """Verifies and acknowledges each effect of a resource, starts and stops it on time, and obeys notices.

    With an empty `resource_id`, it does so for every resource of the client's token, and sends its requests in batches.
    The device follows the schedule in `cursor_file` and the local clock. Requests only edit that schedule.

    The process can be killed at any moment. The next run repeats callbacks, so they must be idempotent on the effect's
    id. `instance` is empty, or a name that differs between redundant processes and stays the same after a restart.
    """

    def __init__(self, client: Client, resource_id: str, cursor_file: Path, device: Device, instance: str = "") -> None:
        if not re.fullmatch("[A-Za-z0-9._-]{0,64}", instance):
            raise ValueError(f"instance={instance!r} must be empty or match [A-Za-z0-9._-]{{1,64}}")
        self._client = client
        self._resource_id = resource_id
        self._host = RunnerHost(cursor_file)
        self._device = device
        self._instance = instance

    def run(self) -> None:
        """Runs the timers on this thread.

        It raises a refusal of the feed, or an exception of a callback, only when no effect remains to start or stop.
        `KeyboardInterrupt` and `SystemExit` end it at once, and stop no effect.
        """
        schedule = EffectSchedule(self._host, self._resource_id, self._instance, self._device)
        reader = EffectReader(self._client, self._host, schedule, self._resource_id, self._instance, self._device)
        threads = [
            RunnerThread(self._host, schedule, "troth-effects", reader.run_step),
            RunnerThread(self._host, schedule, "troth-schedule-writer", self._host.run_background_task),
        ]
        try:
            with schedule.lock:
                while True:
                    schedule.lock.wait(_run_timers(schedule, threads) / 1000)
        finally:
            schedule.close()
            # Wakes the writer, which then finds the schedule closed.
            self._host.run_in_background(lambda: None)


def _run_timers(schedule: EffectSchedule, threads: list[RunnerThread]) -> int:
    """Returns the milliseconds until the next call is due."""
    try:
        for thread in threads:
            thread.ensure_started()
        delay_millis = schedule.run_timers()
    except MemoryError:  # Logging would allocate.
        return _OUT_OF_MEMORY_RETRY_MILLIS
    if failure := schedule.find_final_failure():
        raise failure
    return delay_millis
