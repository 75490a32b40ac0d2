"""Checks that decisions and effects rest on recent answers, by "Fresh confirmation" in docs/protocol.md."""

import math
from collections.abc import Iterator

import bundles
from clearing_checks import get_called_members
from history import PLEDGE_OPERATIONS, History
from identifiers import get_organization_id
from oracle import Member, get_total_kw, solve_conditions
from views import CLOCK_TOLERANCE_SECONDS, parse_millis

MIN_BOUND_MILLIS = 100
MAX_FIRST_BOUND_MILLIS = 1000
ANSWER_LIFETIME_VERSION = 3
INDEPENDENT_ACTIVATION_VERSION = 3
MIN_LIFETIME_MILLIS = 2000


class HomeKnowledge:
    """What a round's home knew of the committed pledges and their organizations after the events so far."""

    def __init__(self, history: History, outcome: dict, events: list[dict]) -> None:
        self.outcome = outcome
        self.pledge_ids = bundles.get_pledge_ids(events)
        self.needs_confirmation = history.round_terms[outcome["id"]].get("confirm_firm_pledges", True)
        self.firm_ids = {each["id"] for each in outcome["pledges"] if each["escrow"] == "FIRM"}
        self.undeclined = get_called_members(history, outcome)
        self.ready_ids: set[str] = set()
        # These hold organization ids.
        self.applied_ids: set[str] = set()
        self.asked_early_ids: set[str] = set()
        self.awaited_ids: set[str] = set()
        self.silent_ids: set[str] = set()
        # The time of the latest request that each organization has answered, and that answer's round trip.
        self.answers: dict[str, tuple[int, int]] = {}
        # The shorter of each organization's last two round trips. Two that overlap count as one.
        self.link_millis: dict[str, int] = {}
        self.last_confirm_millis = 0
        self.request_count = 0

    def get_ids(self, event: dict, kind: str, field: str = "numbers") -> set[str]:
        return {self.pledge_ids[number] for number in event.get(kind, {}).get(field, [])}

    def apply_event(self, event: dict) -> None:
        sender = event.get("cause", {}).get("sender")
        self.ready_ids |= self.get_ids(event, "votes_received", "ready")
        self.ready_ids -= self.get_ids(event, "locks_released")
        # An early request stands for the Prepare of the first attempt only.
        if event.get("attempt_started", {}).get("attempt", 1) > 1:
            self.asked_early_ids.clear()
        for pledge_id in self.get_ids(event, "votes_requested") & self.firm_ids:
            if not self.needs_confirmation or get_organization_id(pledge_id) in self.asked_early_ids:
                self.ready_ids.add(pledge_id)
        for number in bundles.get_undelivered_numbers([event]):
            self.undeclined.pop(self.pledge_ids[number], None)
        request_millis = (event.get("votes_received") or event.get("confirmed") or {}).get("request_time_millis")
        if "applied" in event:
            self.applied_ids.add(sender)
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
        if not self.needs_confirmation or organization_id == get_organization_id(self.outcome["id"]):
            return True
        if organization_id not in self.answers or organization_id in self.awaited_ids | self.silent_ids:
            return False
        if now_millis > sum(self.answers[organization_id]) + self.compute_lifetime_millis():
            return False
        slowest_millis = max(round_trip for key, (_, round_trip) in self.answers.items() if key not in self.silent_ids)
        bound_millis = min(max(2 * slowest_millis, MIN_BOUND_MILLIS), MAX_FIRST_BOUND_MILLIS)
        return now_millis - self.answers[organization_id][0] <= bound_millis << max(0, self.request_count - 1)

    def solve_confirmed(self, now_millis: int) -> dict[str, Member]:
        """Returns the pledges that hold among those of fresh organizations that have voted or applied."""
        return solve_conditions(
            {
                key: member
                for key, member in self.undeclined.items()
                if (key in self.ready_ids or get_organization_id(key) in self.applied_ids)
                and self.is_fresh(get_organization_id(key), now_millis)
            }
        )

    def find_deferred_ids(self, now_millis: int) -> set[str]:
        """A condition may also rest on the pledges of its own organization, which applies them in one block."""
        confirmed = self.solve_confirmed(now_millis)

        def is_supported(pledge_id: str) -> bool:
            owner_id = get_organization_id(pledge_id)
            own = {key: each for key, each in self.undeclined.items() if get_organization_id(key) == owner_id}
            return pledge_id in solve_conditions(confirmed | own)

        return {key for key in self.undeclined if not is_supported(key)}

    def find_activatable_ids(self, now_millis: int) -> set[str]:
        """From rules version 3, an activation needs the same support as an effect that the decision issues."""
        if self.outcome.get("rules_version", 1) < INDEPENDENT_ACTIVATION_VERSION:
            return set(self.solve_confirmed(now_millis))
        return self.undeclined.keys() - self.find_deferred_ids(now_millis)


def iterate_steps(history: History, round_id: str) -> Iterator[tuple[dict, HomeKnowledge]]:
    """Yields each event of a finalized round, and what the home knew just before it."""
    outcome, events = history.outcomes[round_id], history.valid_bundles[round_id]
    if outcome["status"] == "FINALIZED":
        knowledge = HomeKnowledge(history, outcome, events)
        for event in events:
            yield event, knowledge
            knowledge.apply_event(event)


def check_fresh_decisions(history: History) -> Iterator[str]:
    """Fresh organizations meet the target by themselves when a round first precommits, or else when it finalizes."""
    for round_id in history.valid_bundles:
        for event, knowledge in iterate_steps(history, round_id):
            if "precommitted" in event or "decided" in event:
                confirmed_kw = get_total_kw(knowledge.solve_confirmed(event["time_millis"]))
                if confirmed_kw < history.round_terms[round_id]["target_kw"]:
                    yield f"{round_id} committed to its outcome with only {confirmed_kw} kW confirmed"
                break


def find_deferral_errors(history: History, round_id: str) -> Iterator[str]:
    for event, knowledge in iterate_steps(history, round_id):
        if "decided" in event:
            deferred_ids = {knowledge.pledge_ids[number] for number in bundles.get_deferred_numbers([event])}
            if deferred_ids != (expected_ids := knowledge.find_deferred_ids(event["time_millis"])):
                yield f"{round_id} deferred {sorted(deferred_ids)}, expected {sorted(expected_ids)}"
        for pledge_id in knowledge.get_ids(event, "activated"):
            if pledge_id not in knowledge.find_activatable_ids(event["time_millis"]):
                yield f"{pledge_id} was activated at time_millis={event['time_millis']}, without confirmation"


def check_deferred_effects(history: History) -> Iterator[str]:
    """No agent is told to act while its condition rests on something that the home knows to be stale or declined."""
    for round_id in history.valid_bundles:
        yield from find_deferral_errors(history, round_id)
    issued = [
        (each["id"], page) for page in history.get_successes("follow_feed") for each in page["response"]["effects"]
    ]
    issued += [
        (entry["pledge"], entry)
        for entry in history.get_successes(*PLEDGE_OPERATIONS)
        if entry["response"].get("effect_issued")
    ]
    # A deferred effect that was never activated must never be issued.
    activation_times = {
        bundles.get_pledge_ids(events)[number]: math.inf
        for events in history.valid_bundles.values()
        for number in bundles.get_deferred_numbers(events)
    } | history.activation_times
    for pledge_id, entry in issued:
        early_seconds = activation_times.get(pledge_id, 0) - entry["received_at"]
        if early_seconds > CLOCK_TOLERANCE_SECONDS:
            yield f"{entry['operation']} showed the effect of {pledge_id} {early_seconds:.3f} s before its activation"
