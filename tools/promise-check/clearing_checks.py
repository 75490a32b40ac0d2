"""Recomputes what each round had to decide: its pledges, their amounts, and which effects wait."""

from collections.abc import Iterator
from dataclasses import replace

import bundles
from history import PLEDGE_OPERATIONS, History, group_by
from identifiers import get_organization_id
from oracle import Bid, Member, get_total_kw, select_by_merit, solve_conditions
from views import (
    CLOCK_TOLERANCE_SECONDS,
    compute_overlap_seconds,
    get_capacity_kw,
    get_grace_seconds,
    get_waited_seconds,
    parse_window,
)


def create_members(history, outcome, excluded_dispositions):
    members = {}
    for pledge in (each for each in outcome["pledges"] if each.get("disposition") not in excluded_dispositions):
        resource = history.resource_terms[pledge["resource"]]
        ids = frozenset({pledge["id"], pledge.get("replaces")})
        counted_kw = pledge["kw"] if resource["product"] == "shed" else 0
        members[pledge["id"]] = Member(ids, pledge["resource"], resource["zone"], counted_kw, pledge.get("condition"))
    return members


def select_called(members: dict[str, Member], outcome: dict) -> dict[str, Member]:
    """Returns the `members` that `outcome` commits, at their called amounts."""
    amounts = {
        each["id"]: each["committed_kw"] for each in outcome["pledges"] if each.get("disposition") == "COMMITTED"
    }
    return {
        key: replace(each, counted_kw=min(each.counted_kw, amounts[key]))
        for key, each in members.items()
        if key in amounts
    }


def find_outcome_errors(history, round_id, outcome):
    terms = history.round_terms[round_id]
    pledges = {pledge["id"]: pledge for pledge in outcome["pledges"]}
    if outcome.get("abort_reason") == "TARGET_NOT_MET":
        possible_kw = get_total_kw(solve_conditions(create_members(history, outcome, ("WITHDRAWN", "CAPACITY_TAKEN"))))
        if not 0 < terms["target_kw"] - possible_kw == outcome.get("shortfall_kw"):
            yield f"shortfall_kw={outcome.get('shortfall_kw')}, but {possible_kw} of {terms['target_kw']} kW held"
    if outcome["status"] != "FINALIZED":
        return
    holding = solve_conditions(create_members(history, outcome, ("WITHDRAWN", "CAPACITY_TAKEN", "UNCONFIRMED")))
    selected = ("COMMITTED", "SURPLUS") if "cap_kw" in terms else ("COMMITTED",)
    if holding.keys() != {key for key, pledge in pledges.items() if pledge.get("disposition") in selected}:
        yield f"the pledges that are {selected} are not the greatest fixed point {sorted(holding)}"
    called = select_called(holding, outcome)
    for pledge in (pledges[key] for key in called):
        if not pledge.get("min_kw", pledge["kw"]) <= pledge["committed_kw"] <= pledge["kw"]:
            yield f"{pledge['id']} has committed_kw={pledge['committed_kw']}, outside its limits"
    if solve_conditions(called) != called:
        yield "a condition is false at the called amounts"
    if not terms["target_kw"] <= outcome["committed_kw"] == get_total_kw(called):
        yield f"committed_kw={outcome['committed_kw']}, but {get_total_kw(called)} of {terms['target_kw']} kW is called"


def could_be_taken(history, pledge, rival_requests):
    """An upper bound, because clients cannot see when a hold began: every firm request counts as held."""
    resource = history.resource_terms[pledge["resource"]]
    window = history.round_terms[pledge["round_id"]]["window"]
    budgets = [each for each in resource.get("energy_budgets", []) if compute_overlap_seconds(each["period"], window)]
    span = budgets[0]["period"] if budgets else window
    demand_kw = 0
    for entry in rival_requests:
        is_committed = history.listed_pledges.get(entry["pledge"], {}).get("disposition") == "COMMITTED"
        may_compete = is_committed or entry["request"]["escrow"] == "FIRM" or entry["round"] == pledge["round_id"]
        if may_compete and compute_overlap_seconds(history.round_terms[entry["round"]]["window"], span):
            demand_kw += entry["request"]["kw"]
    writes = history.resource_writes[pledge["resource"]]
    return demand_kw > min(get_capacity_kw(each["request"], parse_window(window)[0]) for each in writes)


def check_right_answers(history):
    """Promise 8: whatever failed, each outcome follows from its pledges, and no abort was avoidable."""
    for round_id, outcome in history.outcomes.items():
        for error in find_outcome_errors(history, round_id, outcome):
            yield f"{round_id}: {error}"
    largest_requests = [
        max(each, key=lambda entry: entry["request"]["kw"]) for each in history.submissions.values() if each
    ]
    requests_by_resource = group_by(largest_requests, lambda entry: entry["request"]["resource"])
    for pledge_id, pledge in history.listed_pledges.items():
        disposition = pledge.get("disposition")
        if not disposition or (disposition in ("CAPACITY_TAKEN", "UNCONFIRMED") and pledge["escrow"] != "SHARED"):
            yield f"{pledge['escrow']} pledge {pledge_id} has disposition={disposition}"
        if disposition == "CAPACITY_TAKEN" and not could_be_taken(
            history, pledge, requests_by_resource[pledge["resource"]]
        ):
            yield f"{pledge_id} is CAPACITY_TAKEN, but its capacity was free"
        outcome = history.outcomes[pledge["round_id"]]
        grace_seconds, waited_seconds = get_grace_seconds(history, outcome), get_waited_seconds(history, outcome)
        if disposition == "UNCONFIRMED" and waited_seconds < grace_seconds:
            yield f"{pledge_id} is UNCONFIRMED after {waited_seconds} s of a grace of {grace_seconds} s"


def get_expected_calls(history, outcome):
    """Returns the kW by pledge id that a capped round must call, or None if the client's view does not determine it."""
    terms = history.round_terms[outcome["id"]]
    # Once grace has elapsed, a firm pledge may be unconfirmed, which no response shows.
    is_confirmed = get_waited_seconds(history, outcome) < get_grace_seconds(history, outcome)
    if "cap_kw" not in terms or outcome["status"] != "FINALIZED" or not is_confirmed:
        return None
    holding = solve_conditions(create_members(history, outcome, ("WITHDRAWN", "CAPACITY_TAKEN", "UNCONFIRMED")))
    bids = [
        Bid(each["id"], each["kw"], each.get("min_kw", each["kw"]), each.get("price_per_mwh", 0))
        for each in outcome["pledges"]
        if each["id"] in holding
    ]
    return select_by_merit(holding, bids, terms["target_kw"], terms["cap_kw"])


def check_merit_order(history):
    """A capped round calls the pledges and amounts that the rule in docs/conditions.md selects."""
    for round_id, outcome in history.outcomes.items():
        expected = get_expected_calls(history, outcome)
        called = {each["id"]: each["committed_kw"] for each in outcome["pledges"] if "committed_kw" in each}
        if expected is not None and called != expected:
            yield f"{round_id} called {called}, expected {expected}"


def is_supported(pledge_id: str, called: dict[str, Member], ready_ids: set[str], applied_ids: set[str]) -> bool:
    """Whether the condition holds among `ready_ids`, and the pledges of its own organization and of `applied_ids`."""
    organization_ids = applied_ids | {get_organization_id(pledge_id)}
    return pledge_id in solve_conditions(
        {key: each for key, each in called.items() if key in ready_ids or get_organization_id(key) in organization_ids}
    )


def find_deferral_errors(history: History, outcome: dict, events: list[dict]) -> Iterator[str]:
    pledge_ids = bundles.get_pledge_ids(events)
    ready_ids = {pledge_ids[number] for number in bundles.get_ready_numbers(events)}
    if not history.round_terms[outcome["id"]].get("confirm_firm_pledges", True):
        ready_ids |= {each["id"] for each in outcome["pledges"] if each["escrow"] == "FIRM"}
    called = select_called(create_members(history, outcome, ()), outcome)
    confirmed = solve_conditions({key: each for key, each in called.items() if key in ready_ids})
    deferred_ids = {pledge_ids[number] for number in bundles.get_deferred_numbers(events)}
    for pledge_id in called.keys() - deferred_ids:
        if not is_supported(pledge_id, called, ready_ids, set()):
            yield f"{pledge_id} is not deferred, but its condition depends on an organization that did not vote"
    for pledge_id in deferred_ids & confirmed.keys():
        yield f"{pledge_id} is deferred, but its condition holds among the READY pledges"
    applied_ids: set[str] = set()
    for event in events:
        if "applied" in event:
            applied_ids.add(event["cause"]["sender"])
        for pledge_id in (pledge_ids[number] for number in event.get("activated", {}).get("numbers", [])):
            if not is_supported(pledge_id, called, ready_ids, applied_ids):
                yield f"{pledge_id} was activated when only {sorted(applied_ids)} had applied the outcome"


def check_deferred_effects(history: History) -> Iterator[str]:
    """No agent is told to act before each organization that its condition depends on has voted or applied."""
    for round_id, events in history.valid_bundles.items():
        yield from find_deferral_errors(history, history.outcomes[round_id], events)
    issued = [
        (each["id"], page) for page in history.get_successes("follow_feed") for each in page["response"]["effects"]
    ]
    issued += [
        (entry["pledge"], entry)
        for entry in history.get_successes(*PLEDGE_OPERATIONS)
        if entry["response"].get("disposition") == "COMMITTED" and not entry["response"].get("deferred")
    ]
    for pledge_id, entry in issued:
        early_seconds = history.activation_times.get(pledge_id, 0) - entry["received_at"]
        if early_seconds > CLOCK_TOLERANCE_SECONDS:
            yield f"{entry['operation']} showed the effect of {pledge_id} {early_seconds:.3f} s before its activation"
