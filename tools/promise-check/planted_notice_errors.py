"""Planted errors in confirmations, declines, notices, expiry, settlement and the round hashes."""

from collections.abc import Callable

import checks
import hash_checks
import notice_checks
from bundles import get_decided_event, get_pledge_ids, list_numbers
from confirmation_checks import check_deferred_effects, check_fresh_decisions
from history import History
from identifiers import get_organization_id
from planted_errors import find_pledge, is_final_commitment, is_home_read
from planting import has_result, plant_error


def has_activation(history: History, outcome: dict) -> bool:
    return any(pledge["id"] in history.activation_times for pledge in outcome["pledges"])


def has_issued_activation(history: History, outcome: dict) -> bool:
    """The workload reads the deferred pledges of these rounds, and declines none before its effect."""
    return "dependent" in outcome["id"] and has_activation(history, outcome)


def needs_other_organization(history: History, outcome: dict) -> bool:
    home_id = get_organization_id(outcome["id"])
    home_kw = sum(each["kw"] for each in outcome["pledges"] if get_organization_id(each["id"]) == home_id)
    is_confirmed = outcome["status"] == "FINALIZED" and outcome.get("confirm_firm_pledges", True)
    return is_confirmed and home_kw < outcome["target_kw"]


def plant_event_error(check: Callable, is_round_suitable: Callable[[History, dict], bool]) -> Callable:
    return plant_error(check, is_home_read, is_round_suitable, alters_events=True)


@plant_event_error(check_fresh_decisions, needs_other_organization)
def finalize_on_stale_votes(events: list[dict]) -> None:
    for event in (each for each in events if "decided" in each or "precommitted" in each):
        event["time_millis"] += 3_600_000


@plant_event_error(check_deferred_effects, has_activation)
def omit_deferral(events: list[dict]) -> None:
    del get_decided_event(events)["dispositions"]["details"]


@plant_event_error(check_deferred_effects, needs_other_organization)
def defer_confirmed_effect(events: list[dict]) -> None:
    details = [{"number": number, "deferred": True} for number in get_pledge_ids(events)]
    get_decided_event(events)["dispositions"]["details"] = details


@plant_event_error(check_deferred_effects, has_activation)
def activate_before_answers(events: list[dict]) -> None:
    events.sort(key=lambda event: "applied" in event or "confirmed" in event or "votes_received" in event)


@plant_event_error(check_deferred_effects, has_issued_activation)
def issue_effect_before_activation(events: list[dict]) -> None:
    events[:] = [event for event in events if "activated" not in event]


@plant_event_error(notice_checks.check_settlement, has_issued_activation)
def settle_before_activation_is_applied(events: list[dict]) -> None:
    events.sort(key=lambda event: "settled" not in event)


@plant_error(
    notice_checks.check_settlement, lambda entry: is_final_commitment(entry) and "effect_issued" in entry["response"]
)
def defer_effect_after_settlement(entry: dict) -> None:
    entry["response"]["deferred"] = entry["response"].pop("effect_issued")


def is_issued_decline(entry: dict) -> bool:
    return has_result("decline_effect", 200)(entry) and "effect_issued" in entry["response"]


@plant_error(notice_checks.check_declines, is_issued_decline)
def refuse_decline(entry: dict) -> None:
    entry.update(status=404, response={"code": "NOT_FOUND"})


@plant_error(notice_checks.check_declines, is_issued_decline)
def issue_effect_after_decline(entry: dict) -> None:
    del entry["response"]["effect_issued"]


@plant_error(notice_checks.check_declines, is_issued_decline)
def accept_decline_before_deadline(entry: dict) -> None:
    entry["received_at"] -= 3600


@plant_error(
    notice_checks.check_declines,
    is_issued_decline,
    lambda history, outcome: all(
        len(history.declines[each["id"]]) <= 1 and not notice_checks.may_be_overdue(history, each["id"])
        for each in outcome["pledges"]
    ),
)
def decline_timely_effect_without_request(entry: dict) -> None:
    entry["operation"] = "read_pledge"


@plant_error(
    notice_checks.check_declines,
    lambda entry: entry.get("final") and entry["response"].get("disposition") == "DECLINED",
)
def forget_decline(entry: dict) -> None:
    del entry["response"]["effect_response"]


@plant_event_error(notice_checks.check_declines, lambda _, outcome: "remaining_kw" in outcome)
def commit_declined_pledge(events: list[dict]) -> None:
    events.sort(key=lambda event: "effect_reported" not in event)


def find_notice(entry: dict, reason: str) -> dict | None:
    return next((each for each in entry["response"].get("notices", []) if each["reason"] == reason), None)


def has_notice(operation: str, reason: str) -> Callable[[dict], bool]:
    return lambda entry: entry["operation"] == operation and find_notice(entry, reason)


@plant_error(notice_checks.check_notices, has_notice("follow_feed", "DECLINED"))
def deliver_notice_twice(entry: dict) -> None:
    entry["response"]["notices"].append(find_notice(entry, "DECLINED"))


@plant_error(notice_checks.check_notices, has_notice("read_feed", "TARGET_LOST"))
def lose_notice_on_one_replica(entry: dict) -> None:
    entry["response"]["notices"].remove(find_notice(entry, "TARGET_LOST"))


@plant_error(notice_checks.check_notices, lambda entry: entry.get("final") and "remaining_kw" in entry["response"])
def report_another_remaining_kw(entry: dict) -> None:
    entry["response"]["remaining_kw"] += 1


@plant_error(
    notice_checks.check_notices, lambda entry: is_final_commitment(entry) and "effect_response" not in entry["response"]
)
def omit_notice_of_decline(entry: dict) -> None:
    entry["response"]["effect_response"] = "DECLINED"


def is_lost_condition(entry: dict) -> bool:
    return (
        is_final_commitment(entry)
        and "condition_lost" in entry["response"]
        and "effect_response" not in entry["response"]
    )


@plant_error(notice_checks.check_notices, is_lost_condition)
def forget_lost_condition(entry: dict) -> None:
    del entry["response"]["condition_lost"]


def has_effect(_: History, outcome: dict) -> bool:
    pledges = outcome["pledges"]
    return any(each.get("effect_issued") and "condition" not in each for each in pledges)


@plant_error(notice_checks.check_expiry, has_result("open_round", 200), has_effect)
def issue_effect_after_window(entry: dict) -> None:
    entry["request"]["window"]["end"] = entry["request"]["deadline"]


@plant_error(
    notice_checks.check_expiry,
    lambda entry: is_final_commitment(entry) and not {"effect_issued", "effect_response"} & entry["response"].keys(),
)
def expire_effect_within_window(entry: dict) -> None:
    entry["response"]["effect_response"] = "EXPIRED"


@plant_error(notice_checks.check_expiry, lambda entry: is_final_commitment(entry) and "late" in entry["response"])
def forget_that_effect_was_late(entry: dict) -> None:
    del entry["response"]["late"]


@plant_error(
    checks.check_one_outcome,
    has_result("open_round", 200),
    lambda history, outcome: (
        outcome["status"] == "FINALIZED" and not list_numbers(history.valid_bundles[outcome["id"]], "precommitted")
    ),
)
def finalize_after_window(entry: dict) -> None:
    entry["request"]["window"]["end"] = entry["request"]["deadline"]


@plant_error(hash_checks.check_round_hashes, lambda entry: is_home_read(entry) and find_pledge(entry, "COMMITTED"))
def report_other_terms(entry: dict) -> None:
    entry["response"]["target_kw"] -= 1


@plant_event_error(hash_checks.check_round_hashes, needs_other_organization)
def omit_event_from_log(events: list[dict]) -> None:
    del events[1]


@plant_event_error(hash_checks.check_round_hashes, needs_other_organization)
def apply_another_outcome(events: list[dict]) -> None:
    next(event for event in events if "applied" in event)["applied"]["outcome_hash"] = bytes(32)
