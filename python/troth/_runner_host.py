"""The clocks, the background tasks and the cursor file of an `EffectRunner`."""

import os
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from queue import SimpleQueue


class RunnerHost:
    def __init__(self, cursor_file: Path) -> None:
        self._cursor_file = Path(cursor_file)
        self._background_tasks: SimpleQueue[Callable[[], None]] = SimpleQueue()

    def get_wall_millis(self) -> int:
        return time.time_ns() // 1_000_000

    def get_monotonic_millis(self) -> int:
        return time.monotonic_ns() // 1_000_000

    def sleep(self, millis: int) -> None:
        time.sleep(millis / 1000)

    def run_in_background(self, task: Callable[[], None]) -> None:
        """Queues `task` for `run_background_task`. It starts no thread, which could fail."""
        self._background_tasks.put(task)

    def run_background_task(self) -> None:
        """Waits for one task, and runs it."""
        self._background_tasks.get()()

    def read_file(self) -> str:
        return self._cursor_file.read_text("utf-8", "replace") if self._cursor_file.exists() else ""

    def write_file(self, text: str) -> None:
        temporary_file = self._cursor_file.with_name(self._cursor_file.name + ".tmp")
        with temporary_file.open("wb") as output:
            output.write(text.encode())
            output.flush()
            os.fsync(output.fileno())
        temporary_file.replace(self._cursor_file)
        with suppress(PermissionError):  # Windows opens no directory.
            descriptor = os.open(self._cursor_file.parent, os.O_RDONLY)
            try:
                os.fsync(descriptor)
            finally:
                os.close(descriptor)

    def delete_file(self) -> None:
        self._cursor_file.unlink(missing_ok=True)
