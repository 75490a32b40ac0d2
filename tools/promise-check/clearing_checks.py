"""Recomputes what each round had to decide: its pledges and their amounts."""

from dataclasses import replace

from claims import ClaimLimits, replay_claims
from history import History, group_by
from oracle import Member, get_total_kw, solve_conditions
from views import (
    compute_overlap_seconds,
    get_grace_seconds,
    get_limit_kw,
    get_waited_seconds,
    is_from_version_5,
)

# No vote could have committed these.
IMPOSSIBLE_DISPOSITIONS = ("WITHDRAWN", "DECLINED", "CAPACITY_TAKEN")


def create_members(history, outcome, excluded_dispositions):
    members = {}
    for pledge in (each for each in outcome["pledges"] if each.get("disposition") not in excluded_dispositions):
        resource = history.resource_terms[pledge["resource"]]
        # The workload replaces no replacement. Only its capped rounds have a `min_kw`.
        chain = [each for each in outcome["pledges"] if each["id"] in (pledge["id"], pledge.get("replaces"))]
        members[pledge["id"]] = Member(
            required_kw_by_id={each["id"]: each.get("min_kw", each["kw"]) for each in chain},
            resource=pledge["resource"],
            zone=resource["zone"],
            kw=pledge["kw"],
            has_round_product=resource["product"] == "shed",
            condition=pledge.get("condition"),
        )
    return members


def select_called(members: dict[str, Member], outcome: dict) -> dict[str, Member]:
    """Returns the `members` that `outcome` commits, at their called amounts."""
    amounts = {
        each["id"]: each["committed_kw"] for each in outcome["pledges"] if each.get("disposition") == "COMMITTED"
    }
    return {key: replace(each, kw=amounts[key]) for key, each in members.items() if key in amounts}


def get_called_members(history: History, outcome: dict) -> dict[str, Member]:
    return select_called(create_members(history, outcome, ()), outcome)


def get_selected_ids(outcome: dict) -> set[str]:
    dispositions = ("COMMITTED", "SURPLUS") if "cap_kw" in outcome else ("COMMITTED",)
    return {each["id"] for each in outcome["pledges"] if each.get("disposition") in dispositions}


def solve_available(history: History, outcome: dict) -> tuple[dict[str, Member], list[str]]:
    """Returns the pledges that hold by their dispositions, and those among them that exceed their claim together.

    Pledges of one claim that need each other may each fit, so none is CAPACITY_TAKEN. `check_selections` judges them.
    """
    unconfirmed = ("UNCONFIRMED",) if outcome["status"] == "FINALIZED" else ()
    holding = solve_conditions(create_members(history, outcome, IMPOSSIBLE_DISPOSITIONS + unconfirmed))
    return holding, ClaimLimits(history, outcome).list_contested_ids(holding)


def find_outcome_errors(history, round_id, outcome):
    terms = history.round_terms[round_id]
    pledges = {pledge["id"]: pledge for pledge in outcome["pledges"]}
    holding, contested_ids = solve_available(history, outcome)
    if outcome.get("abort_reason") == "TARGET_NOT_MET" and not contested_ids:
        possible_kw = get_total_kw(holding)
        if not 0 < terms["target_kw"] - possible_kw == outcome.get("shortfall_kw"):
            yield f"shortfall_kw={outcome.get('shortfall_kw')}, but {possible_kw} of {terms['target_kw']} kW held"
    if outcome["status"] != "FINALIZED":
        return
    if holding.keys() != get_selected_ids(outcome) and not contested_ids:
        yield f"the selected pledges are not the greatest fixed point {sorted(holding)}"
    called = select_called(holding, outcome)
    for pledge in (pledges[key] for key in called):
        if not pledge.get("min_kw", pledge["kw"]) <= pledge["committed_kw"] <= pledge["kw"]:
            yield f"{pledge['id']} has committed_kw={pledge['committed_kw']}, outside its limits"
    if solve_conditions(called) != called:
        yield "a condition is false at the called amounts"
    if not terms["target_kw"] <= outcome["committed_kw"] == get_total_kw(called):
        yield f"committed_kw={outcome['committed_kw']}, but {get_total_kw(called)} of {terms['target_kw']} kW is called"


def has_expected_grant(history: History, pledge: dict) -> bool:
    """Since version 5, a claim that has its expected kW waits for more only until the cutoff before `decide_by`."""
    claim = replay_claims(history, pledge["round_id"])[pledge["resource"]]
    return is_from_version_5(history.outcomes[pledge["round_id"]]) and claim.granted_kw >= claim.expected_kw


def may_lower_expected_kw(history: History, rival_id: str, pledge: dict) -> bool:
    """A finalization of version 4 omits what a rival intended, and what it requested once the claim no longer waits."""
    if is_from_version_5(history.outcomes[pledge["round_id"]]):
        return False
    claim = replay_claims(history, pledge["round_id"])[pledge["resource"]]
    if history.outcomes[pledge["round_id"]]["status"] != "FINALIZED" or claim.expected_kw >= claim.attainable_kw:
        return False
    rival_claim = replay_claims(history, rival_id)[pledge["resource"]]
    return rival_claim.was_intended or (rival_claim.was_requested and not claim.is_waiting)


def could_be_taken(history, pledge, rival_requests):
    """An upper bound, because clients cannot see when a hold began: every firm request counts as held."""
    resource = history.resource_terms[pledge["resource"]]
    window = history.round_terms[pledge["round_id"]]["window"]
    budgets = [each for each in resource.get("energy_budgets", []) if compute_overlap_seconds(each["period"], window)]
    span = budgets[0]["period"] if budgets else window
    demand_kw = 0
    for entry in rival_requests:
        may_consume = history.get_consumed_range(entry["pledge"])[1] > 0
        may_compete = may_consume or entry["request"]["escrow"] == "FIRM" or entry["round"] == pledge["round_id"]
        if compute_overlap_seconds(history.round_terms[entry["round"]]["window"], span) and (
            may_compete or may_lower_expected_kw(history, entry["round"], pledge)
        ):
            demand_kw += entry["request"]["kw"]
    writes = history.resource_writes[pledge["resource"]]
    return demand_kw > min(get_limit_kw(each["request"], window) for each in writes)


def check_right_answers(history):
    """Promise 8: whatever failed, each outcome follows from its pledges, and no abort was avoidable."""
    for round_id, outcome in history.outcomes.items():
        for error in find_outcome_errors(history, round_id, outcome):
            yield f"{round_id}: {error}"
    largest_requests = [
        max(each, key=lambda entry: entry["request"]["kw"]) for each in history.submissions.values() if each
    ]
    requests_by_resource = group_by(largest_requests, lambda entry: entry["request"]["resource"])
    for outcome in history.outcomes.values():
        grace_seconds = get_grace_seconds(history, outcome, with_decide_by=is_from_version_5(outcome))
        is_within_grace = get_waited_seconds(history, outcome) < grace_seconds
        if outcome["status"] == "ABORTED" or is_within_grace:
            for pledge in (history.listed_pledges[each] for each in solve_available(history, outcome)[1]):
                if not could_be_taken(history, pledge, requests_by_resource[pledge["resource"]]):
                    yield f"the claim of {pledge['id']} exceeds its reported limit, but its capacity was free"
    for pledge_id, pledge in history.listed_pledges.items():
        disposition = pledge.get("disposition")
        if not disposition or (disposition in ("CAPACITY_TAKEN", "UNCONFIRMED") and pledge["escrow"] != "SHARED"):
            yield f"{pledge['escrow']} pledge {pledge_id} has disposition={disposition}"
        if disposition == "CAPACITY_TAKEN" and not could_be_taken(
            history, pledge, requests_by_resource[pledge["resource"]]
        ):
            yield f"{pledge_id} is CAPACITY_TAKEN, but its capacity was free"
        outcome = history.outcomes[pledge["round_id"]]
        ends_at_cutoff = disposition == "UNCONFIRMED" and has_expected_grant(history, pledge)
        grace_seconds = get_grace_seconds(history, outcome, with_decide_by=ends_at_cutoff)
        waited_seconds = get_waited_seconds(history, outcome)
        if disposition == "UNCONFIRMED" and waited_seconds < grace_seconds:
            yield f"{pledge_id} is UNCONFIRMED after {waited_seconds} s of a grace of {grace_seconds} s"
