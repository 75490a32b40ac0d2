"""Recomputes "Selection" in docs/protocol.md, by enumerating every subset of the contested pledges."""

import itertools
from collections.abc import Iterable, Iterator

from claims import ClaimLimits
from clearing_checks import create_members, get_selected_ids
from history import History
from home_knowledge import find_stale_ids
from oracle import Member, get_total_kw, solve_conditions
from views import is_from_version_4


def solve_without(members: dict[str, Member], excluded_ids: Iterable[str]) -> dict[str, Member]:
    return solve_conditions({key: members[key] for key in members.keys() - excluded_ids})


def solve_fitting(history: History, outcome: dict) -> dict[str, Member]:
    """Solves the pledges that alone fit their claim's limit."""
    limits, active = ClaimLimits(history, outcome), create_members(history, outcome, ("WITHDRAWN", "DECLINED"))
    return solve_conditions({key: each for key, each in active.items() if not limits.list_contested_ids({key: each})})


def list_selections(history: History, outcome: dict) -> list[dict[str, Member]]:
    """Returns the sets whose conditions hold and whose claims fit, in order of preference."""
    limits, members = ClaimLimits(history, outcome), solve_fitting(history, outcome)
    contested_ids = sorted(
        limits.list_contested_ids(members), key=lambda key: history.listed_pledges[key].get("price_per_mwh", 0)
    )
    selections = []
    for drop_flags in itertools.product((False, True), repeat=len(contested_ids)):
        solved = solve_without(members, itertools.compress(contested_ids, drop_flags))
        if len(contested_ids - solved.keys()) == sum(drop_flags) and not limits.list_contested_ids(solved):
            selections.append(solved)
    return selections


def find_selection_errors(history: History, outcome: dict) -> Iterator[str]:
    terms = history.round_terms[outcome["id"]]
    if outcome.get("abort_reason") == "TARGET_NOT_MET":
        shortfalls_kw = {terms["target_kw"] - get_total_kw(each) for each in list_selections(history, outcome)}
        if min(shortfalls_kw) <= 0 or outcome.get("shortfall_kw") not in shortfalls_kw:
            yield f"shortfall_kw={outcome.get('shortfall_kw')}, but its selections have {sorted(shortfalls_kw)}"
    elif outcome["status"] == "FINALIZED":
        stale_ids = find_stale_ids(history, outcome["id"])
        sufficient = [
            set(each)
            for each in list_selections(history, outcome)
            if get_total_kw(solve_without(each, stale_ids)) >= terms["target_kw"]
        ]
        # The cap rule can select again in another order.
        allowed, selected_ids = sufficient if "cap_kw" in terms else sufficient[:1], get_selected_ids(outcome)
        if selected_ids not in allowed or any(selected_ids < each for each in sufficient):
            yield f"it selected {sorted(selected_ids)}, expected {[sorted(each) for each in sufficient[:1]]}"


def check_selections(history: History) -> Iterator[str]:
    """A round commits the preferred set that fits its grants, and aborts only if no set that fits meets the target."""
    for round_id in history.valid_bundles:
        if is_from_version_4(outcome := history.outcomes[round_id]):
            for error in find_selection_errors(history, outcome):
                yield f"{round_id}: {error}"
