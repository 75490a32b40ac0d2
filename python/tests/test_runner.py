"""The runner's timers and claims against a mock client."""

import tempfile
import time
import unittest
from datetime import UTC, datetime
from pathlib import Path
from typing import Any
from unittest import mock

from troth import ApiError, Client, Device, EffectRunner


class EndOfTestError(Exception):
    pass


class RunnerTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cursor_file = Path(self.enterContext(tempfile.TemporaryDirectory())) / "cursor"
        self.cursor_file.write_text("1")
        self.now = 100.0
        self.enterContext(mock.patch("troth.runner.time", mock.Mock(time=lambda: self.now)))
        self.device = mock.create_autospec(Device, instance=True)
        self.device.check_effect.return_value = None
        self.client = mock.create_autospec(Client, instance=True)
        self.client.get_pledge.return_value = {}
        self.client.get_status.return_value = {"ready": True, "rules_version": 4}
        self.warnings: list[dict[str, str]] = []

    def run_effects(self, windows: dict[str, tuple[int, int]], instance: str = "") -> None:
        """The effects precede the stored cursor."""
        effects = [
            {"id": name, "round_id": "home:round", "window": {"start": format_time(start), "end": format_time(end)}}
            for name, (start, end) in windows.items()
        ]

        def list_effects(*_: Any, active: bool = False, **__: Any) -> dict[str, Any]:
            time.sleep(0.001)
            return {"effects": effects if active else [], "notices": [], "warnings": self.warnings, "next_cursor": "1"}

        self.client.list_effects.side_effect = list_effects
        with self.assertRaises(EndOfTestError):
            EffectRunner(self.client, "own:battery", self.cursor_file, self.device, instance).run()

    def test_stops_effect_before_starting_adjacent_one(self) -> None:
        def start_effect(effect: dict[str, Any]) -> None:
            if effect["id"] == "own:later":
                raise EndOfTestError
            self.now = 200

        self.device.on_start.side_effect = start_effect
        self.run_effects({"own:later": (200, 300), "own:current": (50, 200)})
        self.device.on_resume.assert_called_once_with({"own:later", "own:current"})
        names = [name for name, _, _ in self.device.method_calls if name in ("on_start", "on_stop")]
        self.assertEqual(names, ["on_start", "on_stop", "on_start"])

    def test_neither_starts_nor_stops_effect_of_another_instance(self) -> None:
        claimed_ids = []

        def respond_to_effect(effect_id: str, response: str, reason: str, instance: str) -> None:
            if instance:
                claimed_ids.append(effect_id)
                if effect_id == "own:taken":
                    raise ApiError("INVALID_STATE", "is claimed by instance=first", retryable=False)

        self.client.respond_to_effect.side_effect = respond_to_effect
        self.device.on_start.side_effect = EndOfTestError
        self.run_effects({"own:taken": (50, 200), "own:free": (60, 200), "own:later": (150, 200)}, "second")
        self.assertEqual(self.device.on_start.call_args.args[0]["id"], "own:free")
        self.assertEqual(claimed_ids, ["own:taken", "own:free"])
        self.device.on_stop.assert_not_called()

    def test_acknowledges_nothing_if_the_rules_have_no_claims(self) -> None:
        self.client.get_status.return_value = {"ready": True, "rules_version": 3}
        with self.assertRaisesRegex(ValueError, "instance=second needs rules version 4"):
            self.run_effects({"own:free": (60, 200)}, "second")
        self.client.respond_to_effect.assert_not_called()

    def test_stops_at_a_scheduled_stand_down_without_a_notice(self) -> None:
        def pass_stand_down(_: object) -> None:
            self.now = 150

        self.warnings = [{"effect_id": "own:current", "stand_down_at": format_time(150)}]
        self.device.on_warning.side_effect = pass_stand_down
        self.device.on_stop.side_effect = EndOfTestError
        self.run_effects({"own:current": (50, 200)})
        self.device.on_stop.assert_called_once_with("own:current")


def format_time(seconds: int) -> str:
    return datetime.fromtimestamp(seconds, UTC).isoformat()
