"""Checks each admission, refusal and change of capacity against the escrow rules of docs/protocol.md.

Clients do not see when a hold begins or ends. So a refusal is compared with an upper bound of the escrow during its
request, and a success with a lower bound.
"""

import math
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, replace

from client import get_error_code
from history import PLEDGE_OPERATIONS, ROUND_OPERATIONS, History, group_by
from identifiers import get_organization_id
from views import (
    CLOCK_TOLERANCE_SECONDS,
    compute_overlap_seconds,
    contains_instant,
    get_capacity_kw,
    get_energy_kwh,
    get_limit_kw,
    is_decided,
    is_from_version_4,
    parse_window,
)


@dataclass(frozen=True)
class Hold:
    """What the responses of a pledge's own organization show of its escrow. Times are by the client's clock."""

    pledge_id: str
    round_id: str
    resource_id: str
    window: dict
    is_firm: bool
    kw: int
    committed_kw: int
    # The least and the most that it consumes for good, which a decline can make more than `committed_kw`.
    min_consumed_kw: int
    max_consumed_kw: int
    may_be_declined: bool
    # Whether the answer was INSUFFICIENT_CAPACITY, in which case nothing was held.
    is_refused: bool
    # The admission was decided between these two times.
    sent_at: float
    answered_at: float
    # The escrow was `kw` from `answered_at` until at least this time.
    held_until: float
    # From this time on, the escrow was what it consumes for good.
    resolved_at: float
    # The pledge was not locked before this time.
    closing_at: float


def find_first_time(entries: Iterable[dict], field: str = "received_at") -> float:
    return min((entry[field] for entry in entries), default=math.inf)


def create_holds(history: History) -> dict[str, list[Hold]]:
    """Returns the holds by resource id."""
    pledge_entries = group_by(history.get_entries(*PLEDGE_OPERATIONS), lambda entry: entry["pledge"])
    decisions = group_by(
        filter(is_decided, history.get_successes(*ROUND_OPERATIONS)), lambda each: (each["round"], each["organization"])
    )
    # The requests that may release a hold before the deadline, by the id of the pledge or the round.
    releases = group_by(history.get_entries("submit_pledge"), lambda entry: entry["request"].get("replaces"))
    for entry in history.get_entries("withdraw_pledge", "cancel_round"):
        releases[entry.get("pledge", entry["round"])].append(entry)

    def create_hold(pledge_id: str) -> Hold:
        submissions, listed = history.submissions[pledge_id], history.listed_pledges.get(pledge_id, {})
        round_id, request = submissions[0]["round"], submissions[0]["request"]
        answers = [
            each for each in submissions if each["status"] in (200, 202, 409) and get_error_code(each) != "ID_CONFLICT"
        ]
        resolutions = [each for each in answers if each["status"] == 409] + [
            each
            for each in pledge_entries[pledge_id]
            if "disposition" in each["response"] or each["response"].get("status") in ("WITHDRAWN", "REFUSED")
        ]
        closing_at, held_until = history.get_deadline(round_id) - CLOCK_TOLERANCE_SECONDS, -math.inf
        # A withdrawal leaves an early grant, at most until the outcome.
        if (
            (listed.get("disposition"), request["escrow"]) == ("WITHDRAWN", "SHARED")
            and is_from_version_4(history.outcomes[round_id])
            and find_first_time(resolutions) > closing_at
        ):
            resolutions = []
        if listed:
            resolutions += decisions[round_id, get_organization_id(pledge_id)]
            held_until = min(closing_at, find_first_time(releases[pledge_id] + releases[round_id], "sent_at"))
        return Hold(
            pledge_id=pledge_id,
            round_id=round_id,
            resource_id=request["resource"],
            window=history.round_terms[round_id]["window"],
            is_firm=request["escrow"] == "FIRM",
            kw=max(each["request"]["kw"] for each in answers or submissions),
            committed_kw=listed.get("committed_kw", 0),
            min_consumed_kw=history.get_consumed_range(pledge_id)[0],
            max_consumed_kw=history.get_consumed_range(pledge_id)[1],
            may_be_declined=bool(history.declines.get(pledge_id)),
            is_refused=any(get_error_code(each) == "INSUFFICIENT_CAPACITY" for each in answers),
            sent_at=find_first_time(submissions, "sent_at"),
            answered_at=find_first_time(answers),
            held_until=held_until,
            resolved_at=find_first_time(resolutions),
            closing_at=closing_at,
        )

    return group_by(map(create_hold, pledge_entries), lambda hold: hold.resource_id)


def compute_maximum_kw(hold: Hold, start: float, end: float) -> int:
    if hold.is_refused or end < hold.sent_at:
        return 0
    return hold.max_consumed_kw if hold.resolved_at < start else hold.kw


def compute_minimum_kw(hold: Hold, start: float, end: float) -> int:
    """Returns the kW that were held for a firm pledge, or committed, throughout the interval."""
    if start < (hold.answered_at if hold.is_firm else hold.resolved_at):
        return 0
    return hold.kw if hold.is_firm and end < hold.held_until else hold.min_consumed_kw


def compute_upper_bound(
    weighted_holds: list[tuple[Hold, float]], start: float, end: float, counts_unlocked: bool
) -> float:
    """Adds the committed, firm and locked amounts and, if `counts_unlocked`, the largest one-round shared sum."""
    total, unlocked_by_round = 0.0, Counter()
    for hold, weight in weighted_holds:
        amount = weight * compute_maximum_kw(hold, start, end)
        if hold.is_firm or hold.closing_at < end:
            total += amount
        elif counts_unlocked:
            unlocked_by_round[hold.round_id] += amount
    return total + max(unlocked_by_round.values(), default=0)


def compute_lower_bound(weighted_holds: list[tuple[Hold, float]], start: float, end: float) -> float:
    return sum(weight * compute_minimum_kw(hold, start, end) for hold, weight in weighted_holds)


def select_holds_at(holds: list[Hold], instant: float) -> list[tuple[Hold, float]]:
    return [(each, 1) for each in holds if contains_instant(each.window, instant)]


def weigh_by_overlap(holds: list[Hold], period: dict) -> list[tuple[Hold, float]]:
    return [(each, compute_overlap_seconds(period, each.window)) for each in holds]


class TermsTimeline:
    """The interval in which each PUT of one resource may have been in force."""

    def __init__(self, history: History, resource_id: str) -> None:
        views = [
            each
            for each in history.get_successes("read_resource", "change_capacity", "move_budget")
            if each["resource"] == resource_id
        ]
        self._intervals = []
        for entry in history.resource_writes[resource_id]:
            version = entry["response"].get("version", entry["request"].get("if_version", 0) + 1)
            replaced_at = find_first_time(each for each in views if each["response"]["version"] > version)
            self._intervals.append((entry["sent_at"], replaced_at, entry["request"]))

    def find_terms(self, start: float, end: float) -> list[dict]:
        """Returns the terms that may have been in force at some time from `start` to `end`."""
        return [terms for first, last, terms in self._intervals if first <= end and start <= last]


def iterate_constraints(
    timeline: TermsTimeline, hold: Hold, holds: list[Hold]
) -> Iterator[tuple[list[tuple[Hold, float]], list[int]]]:
    """Yields the weighted holds and the possible limits of each instant and energy budget that `hold` must fit."""
    rivals = [each for each in holds if compute_overlap_seconds(each.window, hold.window)]
    possible_terms = timeline.find_terms(hold.sent_at, hold.answered_at)
    for instant in {max(parse_window(each.window)[0], parse_window(hold.window)[0]) for each in rivals}:
        yield select_holds_at(rivals, instant), [get_capacity_kw(each, instant) for each in possible_terms]
    periods = {
        each["period"]["start"]: each["period"] for terms in possible_terms for each in terms.get("energy_budgets", [])
    }
    for period in (each for each in periods.values() if compute_overlap_seconds(each, hold.window)):
        yield weigh_by_overlap(holds, period), [3600 * get_energy_kwh(each, period) for each in possible_terms]


def may_exceed_limit(hold: Hold, weighted_holds: list[tuple[Hold, float]], limit: int) -> bool:
    """Whether the escrow could have exceeded `limit` if `hold` had been admitted."""
    admitted = [(replace(each, is_refused=False) if each is hold else each, weight) for each, weight in weighted_holds]
    return compute_upper_bound(admitted, hold.sent_at, hold.answered_at, counts_unlocked=True) > limit


def is_shared_reduction(history: History, pledge: dict) -> bool:
    """Such a replacement adds no escrow, so it is admitted even if the original no longer fits."""
    original = history.listed_pledges.get(pledge.get("replaces"), {})
    return pledge["escrow"] == "SHARED" and pledge["kw"] <= original.get("kw", 0)


def check_admissions(history: History) -> Iterator[str]:
    """INSUFFICIENT_CAPACITY refuses only a pledge that does not fit, and an accepted pledge fits."""
    for resource_id, holds in create_holds(history).items():
        timeline = TermsTimeline(history, resource_id)
        for hold in holds:
            interval, listed = (hold.sent_at, hold.answered_at), history.listed_pledges.get(hold.pledge_id)
            constraints = iterate_constraints(timeline, hold, holds)
            if hold.is_refused:
                if not any(
                    may_exceed_limit(hold, weighted_holds, min(limits)) for weighted_holds, limits in constraints
                ):
                    yield f"{hold.pledge_id} got INSUFFICIENT_CAPACITY, but its kw={hold.kw} was free"
            elif listed and not is_shared_reduction(history, listed):
                for weighted_holds, limits in constraints:
                    [weight] = [weight for each, weight in weighted_holds if each is hold]
                    amount = weight * hold.kw + compute_lower_bound(weighted_holds, *interval)
                    if amount > max(limits):
                        yield f"{hold.pledge_id} was accepted with an escrow of at least {amount}, limit={max(limits)}"


def check_capacity_changes(history: History) -> Iterator[str]:
    """A limit is never below what is held, or committed and not declined. Only such a change gets CAPACITY_IN_USE."""
    holds_by_resource = create_holds(history)
    for resource_id, entries in group_by(history.get_entries("change_capacity"), lambda each: each["resource"]).items():
        holds, timeline = holds_by_resource[resource_id], TermsTimeline(history, resource_id)
        undeclined = [each for each in holds if not each.may_be_declined]
        for entry in entries:
            request, interval = entry["request"], (entry["sent_at"], entry["received_at"])
            [limit] = request.get("schedule") or request["energy_budgets"]
            window = limit.get("window") or limit["period"]
            instant, limit_kw = parse_window(window)[0], get_limit_kw(request, window)
            escrow_kw = compute_lower_bound(select_holds_at(undeclined, instant), *interval)
            if entry["status"] == 200 and escrow_kw > limit_kw:
                yield f"{resource_id} accepted {limit} with an escrow of at least {escrow_kw} kW"
            escrow_kw = compute_upper_bound(select_holds_at(holds, instant), *interval, counts_unlocked=False)
            if get_error_code(entry) == "CAPACITY_IN_USE" and escrow_kw <= limit_kw:
                yield f"{resource_id} refused {limit} with an escrow of at most {escrow_kw} kW"
        for hold in (each for each in holds if each.committed_kw):
            instant, interval = parse_window(hold.window)[0], (hold.resolved_at, hold.resolved_at)
            escrow_kw = compute_lower_bound(select_holds_at(undeclined, instant), *interval)
            limit_kw = max(get_limit_kw(each, hold.window) for each in timeline.find_terms(*interval))
            if escrow_kw > limit_kw:
                yield f"{hold.pledge_id} is committed with an escrow of {escrow_kw} kW and a limit of {limit_kw} kW"


def check_energy_balances(history: History) -> Iterator[str]:
    """A budget counts every hold and commitment in its period, also one that was pruned before the budget was put."""
    holds_by_resource = create_holds(history)
    for entry in history.get_successes("read_resource"):
        interval = (entry["sent_at"], entry["received_at"])
        for balance in entry["response"].get("energy_balances", []):
            weighted_holds = [
                each for each in weigh_by_overlap(holds_by_resource[entry["resource"]], balance["period"]) if each[1]
            ]
            least_kwh = compute_lower_bound(weighted_holds, *interval) / 3600
            most_kwh = compute_upper_bound(weighted_holds, *interval, counts_unlocked=False) / 3600
            # `remaining_kwh` is rounded, and is 0 if declined commitments exceed a lowered budget.
            low_kwh, high_kwh = (max(0, balance["energy_kwh"] - each) for each in (most_kwh, least_kwh))
            if not low_kwh - 1 < balance["remaining_kwh"] < high_kwh + 1:
                yield f"{entry['resource']} reported {balance}, with {least_kwh} to {most_kwh} kWh in escrow"
