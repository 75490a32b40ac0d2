"""Recomputes which pledges a capped round had to call."""

import itertools
from collections.abc import Iterator
from dataclasses import replace

from claims import ClaimLimits
from clearing_checks import create_members, get_selected_ids
from history import History
from home_knowledge import MAX_FIRST_BOUND_MILLIS, find_stale_ids, iterate_steps
from identifiers import get_organization_id
from oracle import Bid, get_total_kw, select_by_merit, solve_conditions
from selection_checks import solve_fitting, solve_without
from views import get_closing_millis, get_grace_seconds, get_waited_seconds, is_from_version_4, is_from_version_5


def estimate_refresh_millis(round_trip_millis: int) -> int:
    """Returns the time for as many `Confirm` requests as the bound needs to exceed `round_trip_millis`."""
    confirm_millis, request_count = round_trip_millis * 5 // 4, 1
    while MAX_FIRST_BOUND_MILLIS << (request_count - 1) < confirm_millis:
        request_count += 1
    return request_count * confirm_millis


def find_unconfirmed_ids(history: History, outcome: dict) -> set[str]:
    """Returns the other organizations' pledges without a vote, if the slowest link left no time to wait for them."""
    round_id, slowest_millis = outcome["id"], 0
    remaining_millis = get_closing_millis(history, outcome) - round(1000 * get_waited_seconds(history, outcome))
    for event, knowledge in iterate_steps(history, round_id) if round_id in history.valid_bundles else ():
        slowest_millis = max([slowest_millis, *(round_trip for _, round_trip in knowledge.answers.values())])
        if "decided" in event and remaining_millis <= estimate_refresh_millis(slowest_millis):
            return {
                key
                for key in knowledge.pledge_ids.values()
                if get_organization_id(key) != get_organization_id(round_id)
                and (key not in knowledge.ready_ids or get_organization_id(key) in knowledge.silent_ids)
            }
    return set()


def is_trimmed_before_packing(history: History, outcome: dict) -> bool:
    """Returns whether the pass starts from pledges that do not fit their grants together."""
    terms = history.round_terms[outcome["id"]]
    return (
        is_from_version_5(outcome)
        and outcome["status"] == "FINALIZED"
        and terms.get("cap_kw", 0) > terms["target_kw"]
        and bool(ClaimLimits(history, outcome).list_contested_ids(solve_fitting(history, outcome)))
    )


def find_substitute_errors(history: History, outcome: dict, called_kw: dict[str, int]) -> Iterator[str]:
    """Yields each called pledge that a cheaper one could replace at its full amount."""
    terms, limits = history.round_terms[outcome["id"]], ClaimLimits(history, outcome)
    members, stale_ids = solve_fitting(history, outcome), find_stale_ids(history, outcome["id"])
    prices = {key: history.listed_pledges[key].get("price_per_mwh", 0) for key in members}
    for dearer_id, cheaper_id in itertools.product(called_kw, members.keys() - called_kw.keys()):
        kept = {key: members[key] for key in (called_kw.keys() - {dearer_id}) | {cheaper_id}}
        exchanged = {key: replace(each, kw=called_kw.get(key, each.kw)) for key, each in kept.items()}
        if (
            prices[cheaper_id] < prices[dearer_id]
            and members[cheaper_id].counted_kw
            and members[dearer_id].counted_kw
            and not limits.list_contested_ids(kept)
            and solve_conditions(exchanged) == exchanged
            and get_total_kw(exchanged) <= terms["cap_kw"]
            and get_total_kw(solve_without(exchanged, stale_ids)) >= terms["target_kw"]
        ):
            yield f"called {dearer_id}, which the cheaper {cheaper_id} could replace"


def get_expected_calls(history, outcome):
    """Returns the kW by pledge id that a capped round must call, or None if the client's view does not determine it."""
    terms = history.round_terms[outcome["id"]]
    if "cap_kw" not in terms or outcome["status"] != "FINALIZED":
        return None
    if is_from_version_4(outcome) and outcome["id"] in history.valid_bundles:
        unconfirmed_ids = find_stale_ids(history, outcome["id"])
    elif get_waited_seconds(history, outcome) < get_grace_seconds(history, outcome, with_decide_by=True):
        unconfirmed_ids = find_unconfirmed_ids(history, outcome)
    else:
        # Once grace has elapsed, a firm pledge may be unconfirmed, which no response shows.
        return None
    selected_ids = get_selected_ids(outcome)
    if is_trimmed_before_packing(history, outcome):
        return None
    holding = {key: each for key, each in create_members(history, outcome, ()).items() if key in selected_ids}
    bids = [
        Bid(each["id"], each["kw"], each.get("min_kw", each["kw"]), each.get("price_per_mwh", 0))
        for each in outcome["pledges"]
        if each["id"] in holding
    ]
    return select_by_merit(holding, bids, terms["target_kw"], terms["cap_kw"], unconfirmed_ids)


def check_merit_order(history):
    """A capped round calls the pledges and amounts that the rule in docs/conditions.md selects."""
    for round_id, outcome in history.outcomes.items():
        expected = get_expected_calls(history, outcome)
        called = {each["id"]: each["committed_kw"] for each in outcome["pledges"] if "committed_kw" in each}
        if expected is not None and called != expected:
            yield f"{round_id} called {called}, expected {expected}"
        if round_id in history.valid_bundles and is_trimmed_before_packing(history, outcome):
            yield from (f"{round_id} {error}" for error in find_substitute_errors(history, outcome, called))
