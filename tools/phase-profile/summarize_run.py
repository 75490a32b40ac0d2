#!/usr/bin/env python3
"""Prints where the time of a recorded run went. Times are Unix seconds.

Usage: summarize_run.py SAMPLES_FILE START END    the interval of a steady load
       summarize_run.py SAMPLES_FILE DEADLINE     from a common deadline until 90% of the organizations are done
"""

import json
import math
import sys
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

Sample = dict[str, Any]

UNDECIDED_METRIC = "troth_oldest_undecided_round_seconds"
EFFECTS_METRIC = "troth_effects_total"
# The metrics are rendered before their response arrives, so the deadline that one implies can be this much late.
DEADLINE_TOLERANCE_SECONDS = 0.25
# Steady traffic issues effects too, so no sample shows the last effect of the common deadline.
EFFECT_SHARE = 0.9


def find_outcomes_time(samples: list[Sample], deadline: float) -> float:
    """Returns the time of the first sample after the last one that awaits a round of the deadline."""
    later = [sample for sample in samples if sample["time"] > deadline]
    pending_indexes = [
        index
        for index, sample in enumerate(later)
        if sample["metrics"][UNDECIDED_METRIC] > 0
        and sample["time"] - sample["metrics"][UNDECIDED_METRIC] < deadline + DEADLINE_TOLERANCE_SECONDS
    ]
    return float(later[max(pending_indexes, default=-1) + 1]["time"])


def find_effects_time(samples: list[Sample], deadline: float) -> float:
    """Returns when the organization had issued EFFECT_SHARE of the effects that it issued after the deadline."""
    first_count = [sample for sample in samples if sample["time"] <= deadline][-1]["metrics"][EFFECTS_METRIC]
    threshold = first_count + EFFECT_SHARE * (samples[-1]["metrics"][EFFECTS_METRIC] - first_count)
    return float(next(sample["time"] for sample in samples if sample["metrics"][EFFECTS_METRIC] >= threshold))


def print_phases(metrics_by_organization: dict[str, list[Sample]], deadline: float) -> float:
    """Returns the time at which 90% of the organizations had finished the last phase."""
    for phase, find_time in {"effects": find_effects_time, "outcomes": find_outcomes_time}.items():
        finishes = sorted(
            (round(find_time(samples, deadline) - deadline, 1), organization_id)
            for organization_id, samples in metrics_by_organization.items()
        )
        half, most, last = (finishes[math.ceil(share * len(finishes)) - 1][0] for share in (0.5, 0.9, 1))
        print(f"{phase}: half {half} s, 90% {most} s, last {last} s; slowest {finishes[-3:]}")
    return deadline + most


def print_threads(samples: list[Sample], duration_seconds: float) -> None:
    totals: defaultdict[str, float] = defaultdict(float)
    run_seconds_by_organization: defaultdict[str, float] = defaultdict(float)
    for sample in samples:
        for key, value in sample["threads"].items():
            totals[key] += value
            run_seconds_by_organization[sample["organization"]] += value if key.startswith("run_") else 0
    print(f"a thread awaits a disk in {totals.pop('is_on_disk', 0) / len(samples):.1%} of {len(samples)} samples")
    print("mean threads:", {key: round(value / duration_seconds, 2) for key, value in sorted(totals.items())})
    print("cores:", {key: round(value / duration_seconds, 2) for key, value in run_seconds_by_organization.items()})


def print_stages(metrics_by_organization: dict[str, list[Sample]], start: float, end: float) -> None:
    deltas: Counter[str] = Counter()
    for samples in metrics_by_organization.values():
        first = [sample for sample in samples if sample["time"] <= start][-1]
        last = next(sample for sample in samples if sample["time"] >= end)
        deltas.update(last["metrics"])
        deltas.subtract(first["metrics"])
    for name, count in sorted(deltas.items()):
        if "_count" in name and count:
            print(f"{name}: {count:.0f} times, mean {1000 * deltas[name.replace('_count', '_sum')] / count:.1f} ms")


def main() -> None:
    samples = [json.loads(line) for line in Path(sys.argv[1]).read_text().splitlines()]
    start = float(sys.argv[2])
    metrics_by_organization = defaultdict(list)
    for sample in samples:
        if "metrics" in sample:
            metrics_by_organization[sample["organization"]].append(sample)
    end = float(sys.argv[3]) if len(sys.argv) > 3 else print_phases(metrics_by_organization, start)
    print_threads([sample for sample in samples if "threads" in sample and start < sample["time"] <= end], end - start)
    print_stages(metrics_by_organization, start, end)


if __name__ == "__main__":
    main()
