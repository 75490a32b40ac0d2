"""Derives from a round's events which organizations were fresh at each step."""

import math
from abc import ABC, abstractmethod
from collections.abc import Iterator

import bundles
from clearing_checks import get_called_members
from history import History
from identifiers import get_organization_id
from oracle import Member, solve_conditions
from views import is_from_version_4, parse_millis

MIN_BOUND_MILLIS = 100
MAX_FIRST_BOUND_MILLIS = 1000
ANSWER_LIFETIME_VERSION = 3
INDEPENDENT_ACTIVATION_VERSION = 3
MIN_LIFETIME_MILLIS = 2000
PROBE_TOLERANCE_MILLIS = 1000


class HomeKnowledge(ABC):
    """What a round's home knew of the committed pledges and their organizations after the events so far."""

    def __init__(self, history: History, outcome: dict, events: list[dict]) -> None:
        self.outcome = outcome
        self.pledge_ids = bundles.get_pledge_ids(events)
        self.needs_confirmation = history.round_terms[outcome["id"]].get("confirm_firm_pledges", True)
        self.undeclined = get_called_members(history, outcome)
        self.applied_ids: set[str] = set()

    def get_ids(self, event: dict, kind: str, field: str = "numbers") -> set[str]:
        return {self.pledge_ids[number] for number in event.get(kind, {}).get(field, [])}

    def apply_event(self, event: dict) -> None:
        for number in bundles.get_undelivered_numbers([event]):
            self.undeclined.pop(self.pledge_ids[number], None)
        if "applied" in event:
            self.applied_ids.add(event["cause"]["sender"])

    def is_always_fresh(self, organization_id: str) -> bool:
        return not self.needs_confirmation or organization_id == get_organization_id(self.outcome["id"])

    @abstractmethod
    def is_confirmed(self, pledge_id: str, event: dict) -> bool:
        """Returns whether `event`, which is not applied yet, may rest on the pledge."""

    def solve_confirmed(self, event: dict) -> dict[str, Member]:
        return solve_conditions({key: each for key, each in self.undeclined.items() if self.is_confirmed(key, event)})

    def find_deferred_ids(self, event: dict) -> set[str]:
        """A condition may also rest on the pledges of its own organization, which applies them in one block."""
        confirmed = self.solve_confirmed(event)

        def is_supported(pledge_id: str) -> bool:
            owner_id = get_organization_id(pledge_id)
            own = {key: each for key, each in self.undeclined.items() if get_organization_id(key) == owner_id}
            return pledge_id in solve_conditions(confirmed | own)

        return {key for key in self.undeclined if not is_supported(key)}

    def find_activatable_ids(self, event: dict) -> set[str]:
        """From rules version 3, an activation needs the same support as an effect that the decision issues."""
        if self.outcome.get("rules_version", 1) < INDEPENDENT_ACTIVATION_VERSION:
            return set(self.solve_confirmed(event))
        return self.undeclined.keys() - self.find_deferred_ids(event)


class ProbeKnowledge(HomeKnowledge):
    """Follows "Freshness" and "Activation" in docs/protocol.md."""

    def __init__(self, history: History, outcome: dict, events: list[dict]) -> None:
        super().__init__(history, outcome, events)
        # When the round became ready, or was decided. A round that finalizes at once logs no readiness.
        self.ready_millis: int | None = None
        # By the attempt's start: for how long the round had waited behind others of its deadline.
        self.backlog_millis: dict[int, int] = {}

    def apply_event(self, event: dict) -> None:
        super().apply_event(event)
        if "decided" in event or event.get("readiness_changed", {}).get("ready"):
            self.ready_millis = event["time_millis"]
        elif event.keys() & {"readiness_changed", "parked", "attempt_started"}:
            self.ready_millis = None
        if event.keys() & {"attempt_started", "decided"}:
            self.backlog_millis = {event["time_millis"]: event.get("attempt_started", {}).get("backlog_millis", 0)}

    def is_confirmed(self, pledge_id: str, event: dict) -> bool:
        owner_id, now_millis = get_organization_id(pledge_id), event["time_millis"]
        has_applied, ready_millis = owner_id in self.applied_ids, self.ready_millis or now_millis
        if self.is_always_fresh(owner_id) or (has_applied and now_millis - ready_millis <= PROBE_TOLERANCE_MILLIS):
            return True
        peer = next((each for each in event.get("freshness", []) if each["organization_id"] == owner_id), {})
        ready_millis -= self.backlog_millis.get(ready_millis, 0)
        if peer.get("late"):
            return False
        request_millis, round_trip_millis = peer.get("request_time_millis", 0), peer.get("round_trip_millis", 0)
        return now_millis - request_millis <= round_trip_millis + PROBE_TOLERANCE_MILLIS and (
            has_applied or ready_millis - request_millis <= max(MIN_BOUND_MILLIS, 2 * round_trip_millis)
        )

    def find_activatable_ids(self, event: dict) -> set[str]:
        return super().find_activatable_ids(event) if self.applied_ids else set()


class VoteKnowledge(HomeKnowledge):
    """Follows the votes and confirmations of rules versions 2 and 3."""

    def __init__(self, history: History, outcome: dict, events: list[dict]) -> None:
        super().__init__(history, outcome, events)
        self.firm_ids = {each["id"] for each in outcome["pledges"] if each["escrow"] == "FIRM"}
        self.ready_ids: set[str] = set()
        # These hold organization ids.
        self.asked_early_ids: set[str] = set()
        self.awaited_ids: set[str] = set()
        self.silent_ids: set[str] = set()
        # The time of the latest request that each organization has answered, and that answer's round trip.
        self.answers: dict[str, tuple[int, int]] = {}
        # The shorter of each organization's last two round trips. Two that overlap count as one.
        self.link_millis: dict[str, int] = {}
        self.last_confirm_millis = 0
        self.request_count = 0

    def apply_event(self, event: dict) -> None:
        super().apply_event(event)
        sender = event.get("cause", {}).get("sender")
        self.ready_ids |= self.get_ids(event, "votes_received", "ready")
        self.ready_ids -= self.get_ids(event, "locks_released")
        # An early request stands for the Prepare of the first attempt only.
        if event.get("attempt_started", {}).get("attempt", 1) > 1:
            self.asked_early_ids.clear()
        for pledge_id in self.get_ids(event, "votes_requested") & self.firm_ids:
            if not self.needs_confirmation or get_organization_id(pledge_id) in self.asked_early_ids:
                self.ready_ids.add(pledge_id)
        request_millis = (event.get("votes_received") or event.get("confirmed") or {}).get("request_time_millis")
        if "applied" in event:
            request_millis = parse_millis(self.outcome["decided_at"])
        if request_millis and request_millis >= self.answers.get(sender, (0, 0))[0]:
            self.record_answer(sender, request_millis, event["time_millis"] - request_millis)
        if "confirmed" in event:
            self.awaited_ids.discard(sender)
            self.silent_ids.discard(sender)
        if "confirmation_timed_out" in event:
            self.silent_ids, self.awaited_ids = self.silent_ids | self.awaited_ids, set()
        for kind in ("asked_early", "confirmation_requested"):
            if asked_ids := event.get(kind, {}).get("organization_ids"):
                self.awaited_ids.update(asked_ids)
                self.last_confirm_millis = event["time_millis"]
        self.asked_early_ids.update(event.get("asked_early", {}).get("organization_ids", []))
        self.request_count += "confirmation_requested" in event
        if "decided" in event or "activated" in event:
            self.request_count = 0

    def record_answer(self, sender: str, request_millis: int, round_trip_millis: int) -> None:
        previous_millis = round_trip_millis
        if sender in self.answers:
            overlaps = request_millis < sum(self.answers[sender])
            previous_millis = self.link_millis[sender] if overlaps else self.answers[sender][1]
        self.link_millis[sender] = min(previous_millis, round_trip_millis)
        self.answers[sender] = request_millis, round_trip_millis

    def compute_lifetime_millis(self) -> float:
        if self.outcome.get("rules_version", 1) < ANSWER_LIFETIME_VERSION:
            return math.inf
        answering_ids = (key for key, (millis, _) in self.answers.items() if millis == self.last_confirm_millis)
        return max([MIN_LIFETIME_MILLIS, *(self.link_millis[key] * 3 // 2 for key in answering_ids)])

    def is_fresh(self, organization_id: str, now_millis: int) -> bool:
        if self.is_always_fresh(organization_id):
            return True
        if organization_id not in self.answers or organization_id in self.awaited_ids | self.silent_ids:
            return False
        if now_millis > sum(self.answers[organization_id]) + self.compute_lifetime_millis():
            return False
        slowest_millis = max(round_trip for key, (_, round_trip) in self.answers.items() if key not in self.silent_ids)
        bound_millis = min(max(2 * slowest_millis, MIN_BOUND_MILLIS), MAX_FIRST_BOUND_MILLIS)
        return now_millis - self.answers[organization_id][0] <= bound_millis << max(0, self.request_count - 1)

    def is_confirmed(self, pledge_id: str, event: dict) -> bool:
        owner_id = get_organization_id(pledge_id)
        has_answered = pledge_id in self.ready_ids or owner_id in self.applied_ids
        return has_answered and self.is_fresh(owner_id, event["time_millis"])


def iterate_steps(history: History, round_id: str) -> Iterator[tuple[dict, HomeKnowledge]]:
    """Yields each event of a finalized round, and what the home knew just before it."""
    outcome, events = history.outcomes[round_id], history.valid_bundles[round_id]
    if outcome["status"] == "FINALIZED":
        knowledge = (ProbeKnowledge if is_from_version_4(outcome) else VoteKnowledge)(history, outcome, events)
        for event in events:
            yield event, knowledge
            knowledge.apply_event(event)


def find_stale_ids(history: History, round_id: str) -> set[str]:
    """Returns the pledges on which the target of a finalized round could not rest."""
    event, knowledge = next(step for step in iterate_steps(history, round_id) if "decided" in step[0])
    return {each for each in knowledge.pledge_ids.values() if not knowledge.is_confirmed(each, event)}
