"""Indexes the entries that record_dispatch.py wrote, and replays each home's log from its bundle."""

import bisect
import functools
import math
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field, replace

import bundles
from history import History, group_by
from identifiers import get_organization_id
from oracle import Member, get_total_kw, solve_conditions
from receipts import ReceiptVerifier
from views import parse_window

CANCELLING_REASONS = ("DECLINED", "EXPIRED", "CONDITION_LOST")
# For how long after its end a fault can still delay an organization.
FAULT_RECOVERY_SECONDS = 10


@dataclass(frozen=True)
class HomeState:
    """What a home knows of a finalized round after one event. Each set has pledge ids."""

    time: float
    members: dict[str, Member]
    # When the home committed or activated each member.
    sent_times: dict[str, float]
    standby: frozenset[str]
    deferred: frozenset[str]
    silent: frozenset[str]
    acknowledged: frozenset[str] = frozenset()
    cancelled: frozenset[str] = frozenset()
    timed_out: frozenset[str] = frozenset()
    stand_down_at: float = math.inf
    # Organization ids.
    unreachable_owners: frozenset[str] = frozenset()

    def solve_without(self, omitted_ids: Iterable[str] = ()) -> dict[str, Member]:
        excluded_ids = self.cancelled.union(omitted_ids)
        return solve_conditions({key: each for key, each in self.members.items() if key not in excluded_ids})

    def solve_expected(self, omitted_ids: Iterable[str] = ()) -> dict[str, Member]:
        return self.solve_without({*omitted_ids, *self.deferred, *(self.silent - self.acknowledged)})

    def get_expected_kw(self, omitted_ids: Iterable[str] = ()) -> int:
        return get_total_kw(self.solve_expected(omitted_ids))

    def get_confirmed_ids(self) -> frozenset[str]:
        return frozenset(each for each in self.acknowledged if get_organization_id(each) not in self.unreachable_owners)

    def get_assured_kw(self) -> int:
        return get_total_kw(self.solve_without(self.members.keys() - self.get_confirmed_ids()))


class RoundLog:
    """The log of a finalized round, from its decision on."""

    def __init__(self, terms: dict, outcome: dict, events: list[dict]) -> None:
        self.id: str = outcome["id"]
        self.home_id = get_organization_id(self.id)
        self.terms = terms
        self.outcome = outcome
        self.start, self.end = parse_window(terms["window"])
        decision = bundles.get_decision(events)[1]
        self.pledge_ids = bundles.get_pledge_ids(events)
        self.pledges = {pledge_id: pledge for pledge_id, pledge, _ in decision.values()}
        self.dispositions = {pledge_id: disposition for pledge_id, _, disposition in decision.values()}
        decided_event, *later_events = events[len(bundles.select_events_before(events, "decided")) :]
        self.states = [self.create_first_state(decided_event, events)]
        # (event, the state before it, the state after it)
        self.steps: list[tuple[dict, HomeState, HomeState]] = []
        for event in later_events:
            self.states.append(self.apply_event(replace(self.states[-1], time=event["time_millis"] / 1000), event))
            self.steps.append((event, *self.states[-2:]))

    def create_member(self, pledge_id: str, kw: int | None = None) -> Member:
        pledge = self.pledges[pledge_id]
        amounts = {pledge_id: pledge.get("min_kw", pledge["kw"])}
        return Member(amounts, pledge["resource"], "", kw or pledge["kw"], True, pledge.get("condition", {}))

    def get_ids(self, numbers: Iterable[int]) -> frozenset[str]:
        return frozenset(self.pledge_ids[each] for each in numbers)

    def create_first_state(self, event: dict, events: list[dict]) -> HomeState:
        time, details = event["time_millis"] / 1000, event["decided"]["dispositions"].get("details", [])
        lowered_kw = {self.pledge_ids[each["number"]]: each.get("committed_kw") for each in details}
        committed_ids = [key for key, each in self.dispositions.items() if each == "COMMITTED"]
        return HomeState(
            time,
            members={each: self.create_member(each, lowered_kw.get(each)) for each in committed_ids},
            sent_times=dict.fromkeys(committed_ids, time),
            standby=frozenset(key for key, each in self.dispositions.items() if each == "STANDBY"),
            deferred=self.get_ids(bundles.get_deferred_numbers(events)),
            silent=self.get_ids(event["decided"].get("stale_numbers", [])),
        )

    def apply_event(self, state: HomeState, event: dict) -> HomeState:
        def list_ids(*kinds: str) -> frozenset[str]:
            return self.get_ids(number for kind in kinds for number in bundles.list_numbers([event], kind))

        acknowledged_ids, cancelled_ids = set(), set(list_ids("notice_sent", "participant_retired"))
        if report := event.get("effect_reported"):
            if report["response"] != "ACKNOWLEDGED":
                cancelled_ids.add(self.pledge_ids[report["number"]])
            elif state.time < self.end:
                acknowledged_ids.add(self.pledge_ids[report["number"]])
        call = event.get("standby_called", {"numbers": [], "called_kw": []})
        cancelled_ids |= self.get_ids(call.get("displaced_numbers", []))
        called = {
            self.pledge_ids[number]: self.create_member(self.pledge_ids[number], kw)
            for number, kw in zip(call["numbers"], call["called_kw"], strict=True)
        }
        timed_out_ids = list_ids("acknowledgement_timed_out")
        return replace(
            state,
            members=state.members | called,
            sent_times=state.sent_times | dict.fromkeys(list_ids("standby_called", "activated"), state.time),
            standby=state.standby - list_ids("standby_called", "standby_released") - cancelled_ids,
            deferred=state.deferred - list_ids("activated"),
            silent=state.silent | list_ids("acknowledgement_overdue"),
            acknowledged=state.acknowledged | acknowledged_ids,
            cancelled=state.cancelled | cancelled_ids | timed_out_ids,
            timed_out=state.timed_out | timed_out_ids,
            unreachable_owners=bundles.get_unreachable_owners(event, state.unreachable_owners),
            stand_down_at=event.get("stood_down", {}).get("at_millis", 1000 * state.stand_down_at) / 1000,
        )

    def get_state(self, time: float) -> HomeState:
        return self.states[max(0, bisect.bisect_right(self.states, time, key=lambda each: each.time) - 1)]

    def list_steps(self, kind: str) -> list[tuple[dict, HomeState, HomeState]]:
        return [step for step in self.steps if kind in step[0]]

    def get_warning_timeout_seconds(self, sent_time: float) -> float:
        return min(15, (self.start - sent_time) / 2) if sent_time < self.start else 1


@dataclass
class AgentRecord:
    """What the agent of one effect read and sent during the run. Each pair has the time at which it was received."""

    effect: dict | None = None
    effect_time: float = math.inf
    notices: list[tuple[float, dict]] = field(default_factory=list)
    warnings: list[tuple[float, dict]] = field(default_factory=list)
    acknowledgements: list[dict] = field(default_factory=list)
    declines: list[dict] = field(default_factory=list)

    def get_notice_time(self, *reasons: str) -> float:
        return min((time for time, each in self.notices if each["reason"] in reasons), default=math.inf)

    def get_warning(self, time: float) -> dict:
        return next((each for received_at, each in reversed(self.warnings) if received_at <= time), {})

    def has_risk_warning(self, time: float) -> bool:
        return self.get_warning(time).get("reason") not in (None, "CLEARED", "STAND_DOWN")

    def get_acknowledged_time(self) -> float:
        return min((each["received_at"] for each in self.acknowledgements if each["status"] == 200), default=math.inf)


class DispatchHistory(History):
    def __init__(self, entries: list[dict], receipt_verifier: ReceiptVerifier) -> None:
        super().__init__(entries, receipt_verifier)
        self.pages = group_by(self.get_successes("follow_feed"), lambda entry: entry["organization"])
        self.agents: dict[str, AgentRecord] = defaultdict(AgentRecord)
        for entry in self.get_successes("follow_feed"):
            time, page = entry["received_at"], entry["response"]
            for effect in page["effects"]:
                self.agents[effect["id"]].effect, self.agents[effect["id"]].effect_time = effect, time
            for notice in page["notices"]:
                self.agents[notice["effect_id"]].notices.append((time, notice))
            for warning in page.get("warnings", []):
                self.agents[warning["effect_id"]].warnings.append((time, warning))
        for entry in self.get_entries("acknowledge_effect"):
            self.agents[entry["pledge"]].acknowledgements.append(entry)
        for entry in self.get_entries("decline_effect"):
            self.agents[entry["pledge"]].declines.append(entry)

    @functools.cached_property
    def logs(self) -> dict[str, RoundLog]:
        return {
            round_id: RoundLog(self.round_terms[round_id], outcome, self.valid_bundles[round_id])
            for round_id, outcome in self.outcomes.items()
            if outcome["status"] == "FINALIZED" and round_id in self.valid_bundles
        }

    def list_pages(self, organization_id: str, start: float, end: float) -> list[dict]:
        """Returns the successful reads of the feed that were sent from `start` until `end`."""
        pages = self.pages[organization_id]
        first, last = (bisect.bisect_left(pages, time, key=lambda each: each["sent_at"]) for time in (start, end))
        return pages[first:last]

    def get_retirement_time(self, first_id: str, second_id: str) -> float:
        """Returns when either organization's admin first asked to retire the other."""
        requests = self.get_entries("retire_organization")
        times = (
            each["sent_at"] for each in requests if {each["organization"], each["retired"]} == {first_id, second_id}
        )
        return min(times, default=math.inf)

    def list_faults(self, organization_ids: Iterable[str], start: float, end: float) -> list[dict]:
        """Returns the faults that can have delayed one of `organization_ids` in that interval. A wrong clock may not."""
        prefixes = tuple(f"{each}:" for each in organization_ids)
        return [
            each
            for each in self.get_entries("fault")
            if each["started_at"] < end and start < each["time"] + FAULT_RECOVERY_SECONDS
            if each["kind"] != "wrong_clock" and any(replica.startswith(prefixes) for replica in each["replicas"])
        ]
