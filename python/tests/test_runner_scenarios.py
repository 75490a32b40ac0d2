"""The scenarios that the Java runner runs too. Their README describes the format and the invariants."""

import logging
import unittest
from pathlib import Path

from runner_simulation import FAULTS, InvariantViolation, Simulation

SCENARIO_FILES = sorted((Path(__file__).parents[2] / "client/src/test/resources/runner-scenarios").glob("*.txt"))


class RunnerScenarioTest(unittest.TestCase):
    def setUp(self):
        logging.disable()
        self.addCleanup(logging.disable, logging.NOTSET)
        self.assertTrue(SCENARIO_FILES)

    def test_produces_expected_events(self):
        for file in SCENARIO_FILES:
            with self.subTest(file.name):
                lines = file.read_text().splitlines()
                expected = [line.removeprefix("expect ") for line in lines if line.startswith("expect ")]
                self.assertEqual(self.run_simulation(lines).trace, expected)

    def test_keeps_invariants_with_each_fault_at_each_request(self):
        for file in SCENARIO_FILES:
            with self.subTest(file.name):
                lines = file.read_text().splitlines()
                baseline = self.run_simulation(lines)
                for fault in FAULTS:
                    for index in range(baseline.request_count):
                        declined_ids = self.run_simulation(lines, fault, index).declined_ids
                        self.assertLessEqual(declined_ids, baseline.declined_ids, f"fault={fault} index={index}")

    def run_simulation(self, lines, fault="", index=-1):
        try:
            return Simulation(lines, fault, index).run_scenario()
        except InvariantViolation as violation:
            self.fail(f"fault={fault} index={index}: {violation}")
