"""Checks the requests that must be refused, and what each error says about a retry."""

import math
from collections.abc import Iterator

from client import UNKNOWN_RESULT_STATUSES, get_error_code
from history import PLEDGE_OPERATIONS, RESPONSE_OPERATIONS, ROUND_OPERATIONS, History
from identifiers import get_organization_id
from oracle import list_leaves
from views import select_fields

LIMIT_FIELDS = ("capacity_kw", "schedule", "energy_budgets")


def check_ceiling(history: History) -> Iterator[str]:
    """An agent cannot exceed the admin's terms, and its lower limits leave them as the ceiling."""
    for entry in history.get_entries("exceed_ceiling"):
        if entry["status"] not in (403, *UNKNOWN_RESULT_STATUSES):
            yield f"an agent's PUT above the ceiling of {entry['resource']} got HTTP {entry['status']}"
    lowered_ids = {entry["resource"] for entry in history.get_entries("change_capacity") if entry["as_agent"]}
    for entry in (each for each in history.get_successes("read_resource") if each["resource"] in lowered_ids):
        view, terms = entry["response"], history.resource_terms[entry["resource"]]
        if (ceiling := select_fields(view.get("ceiling", view), LIMIT_FIELDS)) != select_fields(terms, LIMIT_FIELDS):
            yield f"{entry['resource']} has ceiling={ceiling}, but its admin put {terms}"


def list_own_references(entry: dict) -> list[str]:
    pledge_ids = (leaf.get("requires_pledge") for leaf in list_leaves((entry["request"] or {}).get("condition", {})))
    return [each for each in pledge_ids if each and get_organization_id(each) == entry["organization"]]


def may_name_ended_pledge(history: History, entry: dict) -> bool:
    """Whether the condition in a request names an own pledge that was refused or withdrawn, then or later."""
    views = (history.final_pledges.get(each, {}) for each in list_own_references(entry))
    return any(each.get("status") in ("REFUSED", "WITHDRAWN") and "replaced_by" not in each for each in views)


def find_refusal_time(history: History, pledge_id: str) -> float:
    refusals = (
        each
        for each in history.submissions.get(pledge_id, [])
        if each["status"] == 409 and get_error_code(each) != "ID_CONFLICT"
    )
    return min((each["received_at"] for each in refusals), default=math.inf)


def check_references(history: History) -> Iterator[str]:
    """No pledge is accepted whose condition names an unknown organization, or an own pledge that was refused."""
    for entry in history.get_entries("name_unknown_organization"):
        if entry["status"] in (200, 202):
            yield f"{entry['organization']} admitted {entry['request']}"
    for pledge_id in history.listed_pledges:
        first = min(history.submissions[pledge_id], key=lambda entry: entry["sent_at"])
        for required_id in list_own_references(first):
            if find_refusal_time(history, required_id) < first["sent_at"]:
                yield f"{pledge_id} was accepted after the refusal of {required_id}, which it requires"


def check_retryable_errors(history: History) -> Iterator[str]:
    """An error is retryable if its result is unknown, or if the announcement of its round may be late."""
    for entry in history.get_entries(*PLEDGE_OPERATIONS, *ROUND_OPERATIONS, *RESPONSE_OPERATIONS, "name_unknown_round"):
        code, error = get_error_code(entry), entry["response"].get("refusal", entry["response"])
        may_be_announced = code == "UNKNOWN_ROUND" and entry["organization"] != get_organization_id(entry["round"])
        if code and error.get("retryable", False) != (may_be_announced or entry["status"] in UNKNOWN_RESULT_STATUSES):
            yield f"{entry['operation']} of {entry['round']} at {entry['organization']} returned {error}"
    for entry in history.get_entries("name_unknown_round"):
        if entry["status"] not in UNKNOWN_RESULT_STATUSES and get_error_code(entry) != "UNKNOWN_ROUND":
            yield f"a pledge to {entry['round']}, which does not exist, returned {entry['response']}"
