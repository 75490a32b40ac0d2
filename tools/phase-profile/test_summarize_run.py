import gzip
import json
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from machine_samples import JsonObject, Machine

START = 1000
REPORT: JsonObject = {
    "measure_start_millis": 1000 * START + 500,
    "measure_end_millis": 1000 * START + 2500,
    "offered_per_s": 100,
    "ack_p50_ms": 60,
    "ack_p99_ms": 90,
    "timely_acknowledged_percent": 100,
    "rounds": 50,
    "aborted": 10,
    "slowest_rounds": [{"round": "org-01:r1"}],
    "gates": [],
}


class SummarizeRunTest(unittest.TestCase):
    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.samples_file = self.directory / "host.jsonl.gz"
        samples: list[JsonObject] = [{"time": START, "core_count": 4}]
        for second, computing_millis in enumerate((0, 1000, 2000), start=1):
            threads = {"org-01/replica-1": {"other": computing_millis, "network": 400, "queued": 3000}}
            samples.append({"time": START + second, "ticks": {"user": 300, "idle": 100}, "thread_millis": threads})
        self.samples_file.write_bytes(gzip.compress("".join(json.dumps(sample) + "\n" for sample in samples).encode()))

    def summarize_report(self, report: JsonObject) -> subprocess.CompletedProcess[str]:
        reports_file = self.directory / "run.jsonl"
        reports_file.write_text(json.dumps(report))
        script = Path(__file__).with_name("summarize_run.py")
        command: list[str | Path] = [sys.executable, "-B", script, reports_file, "--samples", self.samples_file]
        return subprocess.run(command, capture_output=True, text=True, check=False)

    def test_weights_the_samples_that_cross_the_measured_interval(self) -> None:
        rows = self.summarize_report(REPORT).stdout.splitlines()

        self.assertIn("| Computing, % of them | 25 |", rows)
        self.assertIn("| Other processes and interrupts, % | 40 |", rows)
        self.assertIn("| Replicas' CPU a pledge | 14 |", rows)
        self.assertIn("| The effect's limit | 28 |", rows)

    def test_measures_each_gate_until_90_percent_have_certified(self) -> None:
        phase = {"p50_ms": 400, "p90_ms": 1000, "max_ms": 2000, "last": ["org-01"]}
        gate = {"rounds": 50_000, "aborted": 0, "phases": {"decided": phase, "certified": phase}}
        gates = [gate | {"deadline_millis": 1000 * (START + second)} for second in (1, 2)]

        rows = self.summarize_report(REPORT | {"gates": gates}).stdout.splitlines()

        self.assertIn("| Computing, % of them | 25; 50 |", rows)
        self.assertIn("| The effect's limit | 42; 42 |", rows)

    def test_refuses_a_run_outside_the_recording(self) -> None:
        result = self.summarize_report(REPORT | {"measure_end_millis": 1000 * (START + 4)})

        self.assertEqual((result.returncode, result.stdout), (1, ""))
        self.assertIn("no file of --samples has a replica", result.stderr)

    def test_reads_a_file_that_is_still_being_written(self) -> None:
        self.samples_file.write_bytes(self.samples_file.read_bytes()[:-8])

        self.assertTrue(Machine(self.samples_file).covers_interval(START, START + 3))
