"""Counts half-executed rounds: a plant acts during the window although its condition or the target is not met.

A plant acts from its confirmed acknowledgement until it reads a cancellation, sends a decline, or reaches an announced
stand-down. So a silent plant never acts.
"""

import itertools
import math
from collections import Counter
from dataclasses import dataclass

from client import parse_time
from dispatch_history import CANCELLING_REASONS, AgentRecord, DispatchHistory, RoundLog
from identifiers import get_organization_id
from oracle import get_total_kw, solve_conditions
from views import is_from_version_4
from warning_checks import compute_served_seconds

SAMPLE_SECONDS = 0.25
# Plants start and stop at slightly different times, so a shorter state does not count.
MIN_DURATION_SECONDS = 2


@dataclass(frozen=True)
class HalfExecution:
    round_id: str
    # Whether an agent declined, or did not acknowledge at once. Otherwise an outage alone is the cause.
    has_faulty_plant: bool
    # The longest time for which an affected plant acted without a warning or a notice, and why.
    unwarned_seconds: float
    unwarned_cause: str | None


def get_stop_time(agent: AgentRecord) -> float:
    announced_times = [
        max(time, parse_time(each["stand_down_at"])) for time, each in agent.warnings if "stand_down_at" in each
    ]
    return min(
        [agent.get_notice_time(*CANCELLING_REASONS), *announced_times, *(each["sent_at"] for each in agent.declines)]
    )


def find_longest_run(times: list[float]) -> tuple[float, float]:
    """Returns the start and the length of the longest sequence of consecutive samples."""
    groups = itertools.groupby(enumerate(times), lambda pair: round(pair[1] / SAMPLE_SECONDS) - pair[0])
    longest = max(([time for _, time in group] for _, group in groups), key=len, default=[])
    return min(longest, default=0), len(longest) * SAMPLE_SECONDS


def explain_missing_warning(
    history: DispatchHistory, log: RoundLog, pledge_id: str, start: float, seconds: float
) -> str:
    if not is_from_version_4(log.outcome):
        return "rules version 3 has no warnings"
    owner_id, end = get_organization_id(pledge_id), start + seconds
    if compute_served_seconds(history.list_pages(owner_id, start, end)) < seconds / 2:
        return "the plant's own feed did not answer"
    state = log.get_state(start + seconds / 2)
    if history.list_faults([log.home_id, owner_id], start, end) and state.get_assured_kw() < log.terms["target_kw"]:
        return "an outage between the home and the plant, before its detection"
    if any(get_stop_time(history.agents[each]) < end for each in state.members.keys() - state.cancelled):
        return "an outage kept a decline from the home"
    return "an acknowledgement was not yet overdue"


def find_half_execution(history: DispatchHistory, log: RoundLog) -> HalfExecution | None:
    members = log.states[-1].members
    intervals = {
        key: (history.agents[key].get_acknowledged_time(), get_stop_time(history.agents[key])) for key in members
    }
    affected_times, unwarned_times = [], {key: [] for key in members}
    for index in range(math.ceil(log.start / SAMPLE_SECONDS), math.ceil(log.end / SAMPLE_SECONDS)):
        time = index * SAMPLE_SECONDS
        acting = {key: members[key] for key, (start, end) in intervals.items() if start <= time < end}
        holding = solve_conditions(acting)
        affected_ids = acting.keys() - (holding.keys() if get_total_kw(acting) >= log.terms["target_kw"] else set())
        affected_times += [time] if affected_ids else []
        for key in affected_ids:
            if (
                not history.agents[key].has_risk_warning(time)
                and history.agents[key].get_notice_time("TARGET_LOST") > time
            ):
                unwarned_times[key].append(time)
    if find_longest_run(affected_times)[1] < MIN_DURATION_SECONDS:
        return None
    runs = {key: find_longest_run(times) for key, times in unwarned_times.items()}
    pledge_id, (start, seconds) = max(runs.items(), key=lambda item: item[1][1])
    cause = (
        explain_missing_warning(history, log, pledge_id, start, seconds) if seconds >= MIN_DURATION_SECONDS else None
    )
    has_faulty_plant = any(
        each["pledge"] in members and each["behavior"] != "acknowledge" for each in history.get_entries("run_plant")
    ) or any(history.agents[each].declines for each in members)
    return HalfExecution(log.id, has_faulty_plant, seconds, cause)


def list_half_executions(history: DispatchHistory) -> list[HalfExecution]:
    return [each for log in history.logs.values() if (each := find_half_execution(history, log))]


def describe_half_executions(history: DispatchHistory) -> list[str]:
    """Returns the ids of those without a warning, in the form of a check, so that a planted error can test the count."""
    return [each.round_id for each in list_half_executions(history) if each.unwarned_cause]


def print_half_executions(history: DispatchHistory) -> None:
    results = list_half_executions(history)
    unwarned = [each for each in results if each.unwarned_cause]
    print(
        f"half-executed rounds: {len(results)} of {len(history.logs)} finalized; "
        f"{sum(not each.has_faulty_plant for each in results)} by an outage alone; {len(unwarned)} without a warning"
    )
    for title, is_selected in {
        "no option": lambda terms: terms.keys().isdisjoint({"standby_kw", "required_kw"}),
        "standby_kw": lambda terms: "standby_kw" in terms,
        "required_kw": lambda terms: "required_kw" in terms,
    }.items():
        selected_ids = {key for key, log in history.logs.items() if is_selected(log.terms)}
        print(f"  with {title}: {sum(each.round_id in selected_ids for each in results)} of {len(selected_ids)}")
    for cause, count in Counter(each.unwarned_cause for each in unwarned).items():
        worst = max((each for each in unwarned if each.unwarned_cause == cause), key=lambda each: each.unwarned_seconds)
        print(f"  no warning, because {cause}: {count}, for up to {worst.unwarned_seconds} s in {worst.round_id}")
