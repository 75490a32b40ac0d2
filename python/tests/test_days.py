"""The builders of market days. `day_scenario.py` clears one on a running federation."""

import unittest
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from zoneinfo import ZoneInfo

from troth import days

QUARTER = timedelta(minutes=15)
DEADLINE = datetime(2027, 3, 1, tzinfo=UTC)


class DaysTest(unittest.TestCase):
    def test_counts_the_quarters_of_a_clock_change(self) -> None:
        paris = ZoneInfo("Europe/Paris")
        terms = days.create_day_terms(date(2027, 10, 31), paris, QUARTER, [1] * 100, DEADLINE)
        self.assertEqual(terms["window"], {"start": "2027-10-30T22:00:00Z", "end": "2027-10-31T23:00:00Z"})
        self.assertEqual(days.get_interval_window(terms, 99)["start"], "2027-10-31T22:45:00Z")
        with self.assertRaisesRegex(ValueError, "96 elements .* lasts 23 hours in Europe/Paris"):
            days.create_day_terms(date(2027, 3, 28), paris, QUARTER, [1] * 96, DEADLINE)

    def test_offers_each_run_within_a_pledges_window(self) -> None:
        terms = days.create_day_terms(date(2027, 4, 1), UTC, QUARTER, [1] * 96, DEADLINE)
        pledge = {"resource": "a:b", "kw": 5, "window": days.get_interval_window(terms, 4, 9)}
        runs = days.create_runs(terms, pledge, run_length=4, step=2)
        self.assertEqual([run["window"]["start"][11:16] for run in runs], ["01:00", "01:30", "02:00"])
        self.assertEqual(runs[-1]["window"]["end"], "2027-04-01T03:00:00Z")
        with self.assertRaisesRegex(ValueError, "does not fit"):
            days.create_runs(terms, pledge, run_length=10)
        with self.assertRaisesRegex(ValueError, "no boundary"):
            days.create_runs(terms, {**pledge, "window": {**pledge["window"], "start": "2027-04-01T01:01Z"}}, 1)

    def test_converts_costs(self) -> None:
        terms = days.create_day_terms(date(2027, 4, 1), UTC, QUARTER, [1] * 96, DEADLINE)
        self.assertEqual(days.convert_to_minor_units(terms, "-10000"), Decimal("-2.5"))
        self.assertEqual(days.compute_gap({"cost": "200", "lower_bound": "150", "committed_kw": []}), 0.25)
        self.assertIsNone(days.compute_gap({"cost": "200", "committed_kw": []}))
