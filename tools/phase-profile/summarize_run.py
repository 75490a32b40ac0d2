#!/usr/bin/env python3
"""Prints a Markdown table of where the time of benchmark runs went, on one machine or many.

Each file of reports is a column, in which a cell lists its runs, or their gates. See README.md.
"""

import argparse
import json
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from machine_samples import JsonObject, Machine, Usage, create_totals

PHASE_TITLES = {
    "decided": "every own round decided",
    "certified": "every own effect certified",
    "effects": "the driver has those outcomes",
    "feed": "the feed has returned every effect",
    "outcomes": "every outcome, also as a bystander",
    "acknowledged": "every effect acknowledged",
}
LATENCY_TITLES = {
    "deadline_to_outcome": "Deadline to the home's outcome",
    "deadline_to_certified": "Deadline to certified effect",
    "deadline_to_effect": "Deadline to effect, at the driver",
    "deadline_to_feed": "Deadline until the feeds return it",
}
BLOCK_STAGES = ("wait", "commit", "execute", "certify")
# A replica renders its metrics before the recorder reads the time.
DEADLINE_TOLERANCE_SECONDS = 0.25
MAX_CLOSING_SECONDS = 300
# The least work of one core at a common deadline of 60 homes, and for each of its rounds of 40 pledges. See README.md.
GATE_MILLIS = 3.5
ROUND_MILLIS = 0.00021

Row = tuple[str, str]


@dataclass(frozen=True)
class Limits:
    """The least times that the hardware needs, in ms."""

    trip_millis: float
    block_millis: float

    def compute_effect_millis(self, gate_round_count: int) -> float:
        closing_millis = GATE_MILLIS + ROUND_MILLIS * gate_round_count if gate_round_count else 0
        return self.trip_millis + 2 * self.block_millis + closing_millis

    def compute_acknowledgement_millis(self) -> float:
        return 2 * self.trip_millis + 3 * self.block_millis


def format_numbers(*values: float | None) -> str:
    return " / ".join("" if value is None else f"{value:,.{1 if 0 < abs(value) < 10 else 0}f}" for value in values)


def describe_latencies(report: JsonObject, rounds: JsonObject, limits: Limits) -> Iterator[Row]:
    for prefix, title in LATENCY_TITLES.items():
        if f"{prefix}_p50_ms" in rounds:
            yield f"{title}: typical / p99", format_numbers(rounds[f"{prefix}_p50_ms"], rounds[f"{prefix}_p99_ms"])
    yield (
        "The effect's limit",
        format_numbers(limits.compute_effect_millis(rounds["rounds"] if "phases" in rounds else 0)),
    )
    yield "Acknowledgement of a pledge: typical / p99", format_numbers(report["ack_p50_ms"], report["ack_p99_ms"])
    yield "Its limit", format_numbers(limits.compute_acknowledgement_millis())
    yield "Timely pledges acknowledged, %", f"{report['timely_acknowledged_percent']:g}"
    yield "Rounds aborted, %", format_numbers(100 * rounds["aborted"] / max(1, rounds["rounds"]))


def describe_phases(gate: JsonObject, machines: list[Machine]) -> Iterator[Row]:
    for name, phase in gate["phases"].items():
        times = format_numbers(phase["p50_ms"], phase["p90_ms"], phase["max_ms"])
        yield f"Phase `{name}`, {PHASE_TITLES[name]}: half / 90% / last organization", times
    deadline = gate["deadline_millis"] / 1000
    ages = [
        age
        for machine in machines
        for time, age in machine.list_values("oldest_undecided_round_seconds", deadline, deadline + MAX_CLOSING_SECONDS)
        if abs(time - age - deadline) < DEADLINE_TOLERANCE_SECONDS
    ]
    yield "The oldest undecided round that a replica reported", format_numbers(1000 * max(ages, default=0))


def sum_categories(usages: list[Usage], organization_id: str | None = None) -> defaultdict[str, float]:
    cores = create_totals()
    for usage in usages:
        for replica, cores_by_category in usage.cores_by_replica.items():
            if organization_id in (None, replica.split("/")[0]):
                for category, value in cores_by_category.items():
                    cores[category] += value
    return cores


def count_running_cores(cores_by_category: dict[str, float]) -> float:
    return sum(cores for category, cores in cores_by_category.items() if category != "queued")


def get_state_percent(usages: list[Usage], *states: str) -> float:
    total_cores = sum(sum(usage.cores_by_state.values()) for usage in usages)
    return 100 * sum(usage.cores_by_state[state] for usage in usages for state in states) / total_cores


def describe_usage(usages: list[Usage], driver_usages: list[Usage]) -> Iterator[Row]:
    threads = sum_categories(usages)
    core_count = sum(sum(usage.cores_by_state.values()) for usage in usages)
    percent = defaultdict(float, {category: 100 * cores / core_count for category, cores in threads.items()})
    busy_percent = 100 - get_state_percent(usages, "idle", "iowait", "steal")
    yield "Cores of the replicas' machines", format_numbers(core_count)
    computing_percent = count_running_cores(percent) - percent["network"] - percent["storage"]
    yield "Computing, % of them", format_numbers(computing_percent)
    yield "Of that: compilers / garbage collection", format_numbers(percent["compiler"], percent["collector"])
    yield "Sending: the replicas' network threads, %", format_numbers(percent["network"])
    yield "Disk: storage threads / I/O wait, %", format_numbers(percent["storage"], get_state_percent(usages, "iowait"))
    yield "Other processes and interrupts, %", format_numbers(busy_percent - count_running_cores(percent))
    worst_steal_percent = max(get_state_percent([usage], "steal") for usage in usages)
    yield (
        "Taken by the hosts: all / worst machine, %",
        format_numbers(get_state_percent(usages, "steal"), worst_steal_percent),
    )
    yield "Idle, %", format_numbers(get_state_percent(usages, "idle"))
    yield "Threads that wait for a core", format_numbers(threads["queued"])
    if driver_usages:
        yield "Idle on the driver's machine, %", format_numbers(get_state_percent(driver_usages, "idle"))


def describe_blocks(increases: dict[str, Counter[str]]) -> Iterator[Row]:
    totals = create_totals()
    block_rates, term_changes = create_totals(), create_totals()
    for replica, increase in increases.items():
        organization_id = replica.split("/")[0]
        block_rates[organization_id] = increase["certified_height"] / increase["seconds"]
        term_changes[organization_id] = max(term_changes[organization_id], increase["term"])
        for metric, value in increase.items():
            totals[metric] += value
    mean_millis = (
        1000
        * totals[f'stage_seconds_sum{{stage="{stage}"}}']
        / max(1, totals[f'stage_seconds_count{{stage="{stage}"}}'])
        for stage in BLOCK_STAGES
    )
    yield f"A block's mean {' / '.join(BLOCK_STAGES)}", format_numbers(*mean_millis)
    yield "Blocks a second", format_numbers(sum(block_rates.values()))
    yield (
        "Organizations with an election",
        " ".join(sorted(key for key, value in term_changes.items() if value)) or "none",
    )


def describe_last_organization(organization_id: str, title: str, usages: list[Usage]) -> Iterator[Row]:
    """More work shows in its cores, a slower machine in the stolen time, and waiting for others in neither."""
    own_usages = [usage for usage in usages if sum_categories([usage], organization_id)]
    if own_usages:
        own = sum_categories(own_usages, organization_id)
        own_count = sum(name.startswith(f"{organization_id}/") for usage in usages for name in usage.cores_by_replica)
        mean_cores = count_running_cores(sum_categories(usages)) / sum(len(usage.cores_by_replica) for usage in usages)
        figures = format_numbers(
            count_running_cores(own) / own_count / mean_cores,
            own["queued"] / own_count,
            max(get_state_percent([usage], "steal") for usage in own_usages),
        )
        yield (
            f"{title}: its replicas' CPU against the mean / waiting threads each / worst stolen %",
            f"{organization_id} {figures}",
        )


def describe_run(report: JsonObject, rounds: JsonObject, machines: list[Machine], limits: Limits) -> Iterator[Row]:
    """`rounds` is a gate of `report`, or else `report` itself."""
    yield from describe_latencies(report, rounds, limits)
    phases = rounds.get("phases")
    if phases:
        start = rounds["deadline_millis"] / 1000
        end = start + max(1, phases["certified"]["p90_ms"]) / 1000
    else:
        start, end = report["measure_start_millis"] / 1000, report["measure_end_millis"] / 1000
    recorded = [machine for machine in machines if machine.covers_interval(start, end)]
    all_usages = [machine.measure_usage(start, end) for machine in recorded]
    usages = [usage for usage in all_usages if usage.cores_by_replica]
    if not usages:
        raise ValueError(f"no file of --samples has a replica from start={start} to end={end}")
    if phases:
        yield from describe_phases(rounds, recorded)
    else:
        cpu_millis = 1000 * count_running_cores(sum_categories(usages)) / max(1, report["offered_per_s"])
        yield "Replicas' CPU a pledge", format_numbers(cpu_millis)
    yield from describe_usage(usages, [usage for usage in all_usages if not usage.cores_by_replica])
    yield from describe_blocks(
        {
            replica: increase
            for machine in recorded
            for replica, increase in machine.measure_increases(start, end).items()
        }
    )
    if phases:
        yield from describe_last_organization(phases["decided"]["last"][0], "The last home", usages)
        yield from describe_last_organization(phases["certified"]["last"][0], "The last participant", usages)
    elif report["slowest_rounds"]:
        home_id = report["slowest_rounds"][0]["round"].split(":")[0]
        yield from describe_last_organization(home_id, "The last home", usages)


def print_table(reports_files: list[Path], machines: list[Machine], limits: Limits) -> None:
    titles: list[str] = []
    cells: defaultdict[tuple[str, Path], list[str]] = defaultdict(list)
    for reports_file in reports_files:
        for report in map(json.loads, reports_file.read_text().splitlines()):
            for rounds in report["gates"] or [report]:
                next_index = 0
                for title, text in describe_run(report, rounds, machines, limits):
                    if title not in titles:
                        titles.insert(next_index, title)
                    next_index = titles.index(title) + 1
                    cells[title, reports_file].append(text)
    print("| Times in ms |", " | ".join(reports_file.stem for reports_file in reports_files), "|")
    print("| --- " * (1 + len(reports_files)) + "|")
    for title in titles:
        print(f"| {title} |", " | ".join("; ".join(cells[title, file]) for file in reports_files), "|")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("reports_files", nargs="+", type=Path, help="the standard output of `troth bench`")
    parser.add_argument("--samples", nargs="+", type=Path, required=True, help="the files of record_machine.py")
    parser.add_argument("--trip-ms", type=float, default=20, help="one way between organizations; default: 20")
    parser.add_argument("--block-ms", type=float, default=4, help="the least time to certify a block; default: 4")
    arguments = parser.parse_args()
    limits = Limits(arguments.trip_ms, arguments.block_ms)
    try:
        print_table(arguments.reports_files, [Machine(file) for file in arguments.samples], limits)
    except (OSError, ValueError) as error:
        sys.exit(f"summarize_run.py: {error}")
    except KeyError as error:
        sys.exit(f"summarize_run.py: a report or a sample lacks the field {error}")


if __name__ == "__main__":
    main()
