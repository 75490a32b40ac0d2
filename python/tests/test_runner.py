"""The runner's threads and its real file, against a mock client. The scenario files cover its decisions."""

import json
import tempfile
import threading
import unittest
from pathlib import Path
from unittest import mock

from batch_mocks import forward_batches

from troth import ApiError, Client, Device, EffectFeed, EffectRunner
from troth._runner_host import RunnerHost

WINDOW = {"start": "2000-01-01T00:00:00Z", "end": "2999-01-01T00:00:00Z"}
EFFECT = {"id": "own:p", "round_id": "home:round", "resource": "own:battery", "window": WINDOW}
WARNING = {"effect_id": "own:p", "window": WINDOW, "reason": "STAND_DOWN", "stand_down_at": WINDOW["start"]}


def create_page(cursor, effects=(), warnings=()):
    return {"effects": list(effects), "notices": [], "warnings": list(warnings), "next_cursor": cursor}


class RunnerTest(unittest.TestCase):
    def setUp(self):
        self.enterContext(mock.patch("troth._reader.logger"))
        self.enterContext(mock.patch("troth._effect_requests.logger"))
        self.cursor_file = Path(self.enterContext(tempfile.TemporaryDirectory())) / "cursor"
        self.device = mock.create_autospec(Device, instance=True)
        self.device.check_effect.return_value = None
        self.client = mock.create_autospec(Client, instance=True)
        self.client.get_pledge.return_value = self.client.respond_to_effect.return_value = {}
        forward_batches(self.client)
        self.client.get_status.return_value = {"ready": True, "rules_version": 4}

    def create_runner(self, instance=""):
        return EffectRunner(self.client, "own:battery", self.cursor_file, self.device, instance)

    def test_acknowledges_nothing_if_the_rules_have_no_claims(self):
        self.client.get_status.return_value = {"ready": True, "rules_version": 3}
        with self.assertRaisesRegex(ValueError, "instance=second needs rules version 4"):
            self.create_runner("second").run()
        self.client.list_effects.assert_not_called()

    def test_refuses_invalid_instance(self):
        for instance in ("agent@host-a", "host-a:8080", "a\n", "x" * 65):
            with self.subTest(instance), self.assertRaisesRegex(ValueError, "must be empty or match"):
                self.create_runner(instance)

    def test_stops_at_a_scheduled_stand_down_before_it_raises_a_refusal(self):
        self.cursor_file.write_text("1\n")
        refusal = ApiError("UNAUTHENTICATED", "expired", retryable=False)
        self.client.list_effects.side_effect = [create_page(""), create_page("2", [EFFECT], [WARNING]), refusal]
        with self.assertRaisesRegex(ApiError, "expired"):
            self.create_runner().run()
        self.device.on_stop.assert_called_once_with("own:p")
        self.assertEqual(self.client.list_effects.call_args_list[1].args[1], "1")
        self.assertEqual(self.cursor_file.read_text().splitlines()[0], "2")

    def test_acknowledges_and_stores_nothing_after_run_has_ended(self):
        has_ended, readers = threading.Event(), []

        def list_effects(*_, active=False, **__):
            if active:
                return create_page("")
            readers.append(threading.current_thread())
            has_ended.wait()
            return create_page("1", [EFFECT])

        def run_timers(_):
            if readers:
                raise KeyboardInterrupt
            return 1

        self.enterContext(mock.patch("troth._schedule.EffectSchedule.run_timers", run_timers))
        self.client.list_effects.side_effect = list_effects
        with self.assertRaises(KeyboardInterrupt):
            self.create_runner().run()
        has_ended.set()
        readers[0].join()
        self.client.respond_to_effect.assert_not_called()
        self.assertFalse(self.cursor_file.exists())

    def test_follows_its_schedule_while_no_thread_can_start(self):
        effect = {**EFFECT, "window": {"start": "1970-01-01T00:00:00Z", "end": "1970-01-01T00:01:00Z"}}
        self.cursor_file.write_text(f"1\neffect SCHEDULED 60000 instance= reason= {json.dumps(effect)}")
        clock = mock.Mock(return_value=0)
        self.enterContext(mock.patch.multiple(RunnerHost, get_wall_millis=clock, get_monotonic_millis=clock))
        self.enterContext(mock.patch("threading.Thread.start", side_effect=RuntimeError("can't start new thread")))

        def advance_clock(_condition, _timeout):
            clock.return_value += 1_000
            if clock.return_value > 61_000:
                raise KeyboardInterrupt

        self.enterContext(mock.patch("threading.Condition.wait", advance_clock))
        with self.assertLogs("troth", "ERROR"), self.assertRaises(KeyboardInterrupt):
            self.create_runner().run()
        callbacks = [call[0] for call in self.device.method_calls]
        self.assertEqual(callbacks, ["on_scheduled", "on_start", "on_resume", "on_warning", "on_stop"])

    def test_logs_warning_that_no_callback_handles(self):
        self.client.list_effects.return_value = create_page("1", warnings=[WARNING])
        with self.assertLogs("troth.feed") as logs:
            EffectFeed(self.client).poll(print, print)
            Device.on_warning(self.device, WARNING)
        self.assertEqual(logs.output, ["WARNING:troth.feed:warning for effect_id=own:p: reason=STAND_DOWN"] * 2)
        self.assertTrue(self.client.list_effects.call_args.kwargs["include_warnings"])
