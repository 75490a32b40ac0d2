"""Reports how many timely pledges got an answer, separately for the periods with and without healthy majorities."""

import bisect
import itertools
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from enum import IntEnum

from client import UNKNOWN_RESULT_STATUSES, get_error_code, parse_time
from history import group_by
from identifiers import get_organization_id

MIN_LEAD_SECONDS = 0.4
# The other refusals follow from a pledge's terms, and so are answers.
AVAILABILITY_REFUSALS = {"DEADLINE_PASSED", "UNKNOWN_ROUND"}


class Health(IntEnum):
    """In ascending order. It counts an organization's initial replicas."""

    MAJORITY_DOWN = 0
    MAJORITY_NOT_READY = 1
    PEER_UNREACHABLE = 2
    HEALTHY = 3


@dataclass
class PledgeResult:
    health: Health
    is_answered: bool
    latency_seconds: float


class HealthTimeline:
    """One organization's health over time."""

    def __init__(self, changes: list[dict]):
        self.quorum = len({change["replica"] for change in changes}) // 2 + 1
        self.times: list[float] = []
        self.states: list[list[dict]] = []
        latest_changes: dict[str, dict] = {}
        for change in sorted(changes, key=lambda each: each["time"]):
            latest_changes[change["replica"]] = change
            self.times.append(change["time"])
            self.states.append(list(latest_changes.values()))

    def classify_state(self, replicas: list[dict], peer_id: str | None) -> Health:
        ready_replicas = [each for each in replicas if each["ready"]]
        if sum(each["responds"] for each in replicas) < self.quorum:
            return Health.MAJORITY_DOWN
        if len(ready_replicas) < self.quorum:
            return Health.MAJORITY_NOT_READY
        if any(peer_id in (None, each["organization"], *each["reachable"]) for each in ready_replicas):
            return Health.HEALTHY
        return Health.PEER_UNREACHABLE

    def get_worst_health(self, start_time: float, end_time: float, peer_id: str) -> Health:
        first_index = max(0, bisect.bisect_right(self.times, start_time) - 1)
        end_index = max(1, bisect.bisect_right(self.times, end_time))
        return min(self.classify_state(state, peer_id) for state in self.states[first_index:end_index])

    def describe_outages(self, end_time: float) -> str:
        periods = [
            (self.classify_state(state, None), max(0.0, end - start))
            for state, (start, end) in zip(self.states, itertools.pairwise([*self.times, end_time]), strict=True)
        ]
        seconds_by_health: Counter = Counter()
        for health, seconds in periods:
            seconds_by_health[health] += seconds
        outage_seconds = [
            sum(seconds for _, seconds in outage)
            for is_healthy, outage in itertools.groupby(periods, lambda period: period[0] == Health.HEALTHY)
            if not is_healthy
        ]
        totals = ", ".join(
            f"{health.name.lower()} {seconds_by_health[health]:.1f} s" for health in sorted(seconds_by_health)
        )
        return f"{totals}; longest outage {max(outage_seconds, default=0):.1f} s"


def measure_pledge(attempts: list[dict], deadline: float, timelines: dict[str, HealthTimeline]) -> PledgeResult:
    """The health is the worst of its own organization and the home, from the first attempt until the deadline.

    That period does not depend on the answer, so a quick answer cannot move a pledge into a better class.
    """
    sent_at = min(attempt["sent_at"] for attempt in attempts)
    owner_id, home_id = attempts[0]["organization"], get_organization_id(attempts[0]["round"])
    health = min(
        timelines[owner_id].get_worst_health(sent_at, deadline, home_id),
        timelines[home_id].get_worst_health(sent_at, deadline, owner_id),
    )
    by_arrival = sorted(attempts, key=lambda attempt: attempt["received_at"])
    reply = next((each for each in by_arrival if each["status"] not in {404, *UNKNOWN_RESULT_STATUSES}), by_arrival[-1])
    is_answered = reply["status"] not in UNKNOWN_RESULT_STATUSES and get_error_code(reply) not in AVAILABILITY_REFUSALS
    return PledgeResult(health, is_answered, reply["received_at"] - sent_at)


def describe_availability(entries: list[dict]) -> Iterator[str]:
    by_operation = group_by(entries, lambda entry: entry["operation"])
    changes = group_by(by_operation["health"], lambda entry: entry["organization"])
    timelines = {organization_id: HealthTimeline(each) for organization_id, each in sorted(changes.items())}
    deadlines = {each["round"]: parse_time(each["request"]["deadline"]) for each in by_operation["open_round"]}
    submissions = group_by(by_operation["submit_pledge"], lambda entry: (entry["round"], entry["pledge"]))
    results = [
        measure_pledge(attempts, deadlines[round_id], timelines)
        for (round_id, _), attempts in submissions.items()
        if min(attempt["sent_at"] for attempt in attempts) + MIN_LEAD_SECONDS <= deadlines[round_id]
    ]
    end_time = max(entry["received_at"] for entry in by_operation["submit_pledge"])
    for organization_id, timeline in timelines.items():
        yield f"health of {organization_id}: {timeline.describe_outages(end_time)}"
    for health, members in sorted(group_by(results, lambda result: result.health).items()):
        answered_count = sum(result.is_answered for result in members)
        yield (
            f"availability when {health.name.lower()}: {answered_count} of {len(members)} timely pledges answered in time"
            f" ({answered_count / len(members):.2%}); slowest reply {max(each.latency_seconds for each in members):.1f} s"
        )
