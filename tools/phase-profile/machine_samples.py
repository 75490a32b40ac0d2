"""Reads the files of record_machine.py, and adds up their samples over an interval. Times are Unix seconds."""

import bisect
import contextlib
import gzip
import json
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

JsonObject = dict[str, Any]


def create_totals() -> defaultdict[str, float]:
    return defaultdict(float)


@dataclass
class Usage:
    """One machine's mean number of cores over an interval."""

    cores_by_state: defaultdict[str, float] = field(default_factory=create_totals)
    """By the states of /proc/stat."""

    cores_by_replica: defaultdict[str, defaultdict[str, float]] = field(
        default_factory=lambda: defaultdict(create_totals)
    )
    """By the category of the thread. `queued` counts the threads that wait for a core."""


class Machine:
    def __init__(self, samples_file: Path) -> None:
        self.name = samples_file.name.removesuffix(".jsonl.gz")
        samples: list[JsonObject] = []
        # A file that was copied during the recording lacks the end of its gzip stream.
        with gzip.open(samples_file, "rt") as file, contextlib.suppress(EOFError):
            for line in file:
                samples.append(json.loads(line))
        if not samples or "core_count" not in samples[0]:
            raise ValueError(f"samples_file={samples_file} is no output of record_machine.py")
        self.core_count: int = samples[0]["core_count"]
        self._cpu_samples = [sample for sample in samples if "ticks" in sample]
        self._cpu_times: list[float] = [samples[0]["time"]] + [sample["time"] for sample in self._cpu_samples]
        self._metrics: defaultdict[str, list[tuple[float, dict[str, float]]]] = defaultdict(list)
        for sample in samples:
            if "metric_changes" in sample:
                series = self._metrics[sample["replica"]]
                series.append((sample["time"], (series[-1][1] if series else {}) | sample["metric_changes"]))

    def covers_interval(self, start: float, end: float) -> bool:
        return self._cpu_times[0] <= start and end <= self._cpu_times[-1]

    def measure_usage(self, start: float, end: float) -> Usage:
        """Counts a sample that crosses an end of the interval in proportion. It requires `covers_interval`."""
        usage = Usage()
        for index in range(bisect.bisect_right(self._cpu_times, start) - 1, bisect.bisect_left(self._cpu_times, end)):
            sample, (sample_start, sample_end) = self._cpu_samples[index], self._cpu_times[index : index + 2]
            weight = (min(end, sample_end) - max(start, sample_start)) / (end - start)
            for state, ticks in sample["ticks"].items():
                usage.cores_by_state[state] += weight * self.core_count * ticks / sum(sample["ticks"].values())
            for replica, millis_by_category in sample["thread_millis"].items():
                for category, millis in millis_by_category.items():
                    usage.cores_by_replica[replica][category] += weight * millis / 1000 / (sample_end - sample_start)
        return usage

    def measure_increases(self, start: float, end: float) -> dict[str, Counter[str]]:
        """Returns each replica's increases between the samples that enclose the interval, with their `seconds`."""
        increases = {}
        for replica, series in self._metrics.items():
            first_index = bisect.bisect_right(series, start, key=lambda entry: entry[0]) - 1
            last_index = bisect.bisect_left(series, end, key=lambda entry: entry[0])
            if first_index >= 0 and last_index < len(series):
                (first_time, first), (last_time, last) = series[first_index], series[last_index]
                increases[replica] = Counter(last | {"seconds": last_time - first_time})
                increases[replica].subtract(Counter(first))
        return increases

    def list_values(self, metric: str, start: float, end: float) -> list[tuple[float, float]]:
        """Returns the time and the value of every replica's samples in the interval."""
        return [
            (time, metrics.get(metric, 0))
            for series in self._metrics.values()
            for time, metrics in series
            if start <= time <= end
        ]
