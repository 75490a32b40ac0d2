"""The files that the Java client of release 0.5.0 wrote, which this client shares. The fixtures never change."""

import unittest
from pathlib import Path

from troth import Federation
from troth._key_history_store import KeyHistoryStore
from troth._schedule_state import ScheduleState
from troth.federation import KeyHistory

ROOT = Path(__file__).parents[2]


class ReleasedFormatsTest(unittest.TestCase):
    def test_reads_every_kind_of_schedule_line(self) -> None:
        state = ScheduleState("primary")
        state.parse_text((ROOT / "client/src/test/fixtures/schedule-0.5.0.txt").read_text(), "north:battery")

        phases = "PENDING ACKNOWLEDGING UNCLAIMED SCHEDULED CLAIMED_ELSEWHERE ENDED MISSED DECLINING"
        self.assertEqual(
            [(entry.id, entry.phase.name, entry.start_millis, entry.end_millis) for entry in state.entries.values()],
            [(f"north:{name.lower()}", name, 1_800_000_000_000, 1_800_003_599_000) for name in phases.split()],
        )
        self.assertEqual(state.entries["north:declining"].reason, "above 40 °C")
        self.assertEqual((state.cursor, state.recovery_millis), ("1~12", 1_799_999_940_000))
        self.assertEqual(
            (state.stop_ids, state.warned_ids, state.unread_ids),
            ({"north:ended"}, {"north:scheduled"}, {"north:pending"}),
        )
        self.assertEqual(state.warnings["north:unclaimed"]["reason"], "TARGET_AT_RISK")

    def test_reads_the_stored_key_history(self) -> None:
        history = KeyHistory(Federation.load(ROOT / "audit/src/test/fixtures/rules-1/federation.json"), "a")

        KeyHistoryStore(history, ROOT / "ledger/src/test/fixtures/state-0.5.0").extend_history()

        self.assertEqual(history.key_set.epoch, 1)
