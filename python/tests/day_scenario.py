"""Clears a market day on a cluster of rules version 6. Arguments: its directory, and the file that freezes its time."""

import json
import queue
import sys
import tempfile
import threading
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any
from unittest import TestCase

from troth import Client, Device, EffectRunner, Federation, VerificationError, days, verify_outcome, verify_pledge
from troth.models import Effect, PledgeTerms

HOUR = timedelta(hours=1)


class RecordingDevice(Device):
    def __init__(self) -> None:
        self.scheduled: queue.Queue[Effect] = queue.Queue()

    def on_scheduled(self, effect: Effect) -> None:
        self.scheduled.put(effect)

    def on_start(self, effect: Effect) -> None:
        raise AssertionError(f"{effect['id']} started before its window")

    def on_stop(self, effect_id: str) -> None:
        pass


def main(cluster_directory: Path, freeze_file: Path, state_directory: Path) -> None:
    check = TestCase()
    cluster = json.loads((cluster_directory / "cluster.json").read_bytes())
    federation = Federation.load(cluster["federation_file"])
    home, owner = (
        Client(federation, each["id"], each["admin_token"], state_directory=state_directory)
        for each in cluster["organizations"]
    )
    owner.put_resource("py-battery", {"capacity_kw": 10_000, "zones": ["line-7"]})
    freeze_file.touch()
    now = datetime.now(UTC)
    targets_kw = [10_000 if hour in (7, 18, 19) else 0 for hour in range(24)]
    terms = days.create_day_terms(now.date() + timedelta(3), UTC, HOUR, targets_kw, now + timedelta(seconds=2))
    terms["intervals"]["shortfall"] = {"price_per_mwh": 90_000, "min_total_kw": [0] * 18 + targets_kw[18:]}
    round_id = home.open_round("py-day", terms)["id"]
    battery: PledgeTerms = {"resource": "org-02:py-battery", "kw": 10_000, "price_per_mwh": 2_000}
    runs = days.create_runs(terms, {**battery, "group": {"name": "day", "max_kwh": 20_000}}, run_length=1)
    first = owner.submit_pledge(round_id, "py-0", runs[0])
    results: list[Any] = owner.submit_pledges(
        {**run, "round_id": round_id, "name": f"py-{hour}"} for hour, run in enumerate(runs)
    )
    freeze_file.unlink()
    check.assertEqual([result["status"] for result in results], ["ACCEPTED"] * 24)
    for change in ({"window": runs[1]["window"]}, {"group": {"name": "day"}}):
        check.assertRaises(VerificationError, verify_pledge, federation, {**first, **change})

    decided = owner.await_outcome(round_id, timeout=120)
    check.assertEqual(decided["day"]["shortfalls"], [{"interval_index": 7, "shortfall_kw": 10_000}])
    check.assertEqual(days.convert_to_minor_units(decided, decided["day"]["cost"]), 20 * 2_000 + 10 * 90_000)
    for change in ({"cost": "1"}, {"lower_bound": "1"}, {"committed_kw": targets_kw}, {"shortfalls": []}):
        check.assertRaises(VerificationError, verify_outcome, federation, {**decided, "day": decided["day"] | change})

    device = RecordingDevice()
    runner = EffectRunner(owner, "org-02:py-battery", state_directory / "cursor", device)
    threading.Thread(target=runner.run, daemon=True).start()
    windows = [device.scheduled.get(timeout=120)["window"] for _ in range(2)]
    check.assertCountEqual(windows, [runs[18]["window"], runs[19]["window"]])
    print("verified")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        main(Path(sys.argv[1]), Path(sys.argv[2]), Path(directory))
