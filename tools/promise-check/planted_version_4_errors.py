"""Planted errors in the grants, probes, warnings and lower bounds of rules version 4."""

import checks
from assurance_checks import check_assured_kw, check_remaining_kw
from confirmation_checks import check_fresh_decisions
from planted_errors import find_pledge, is_finalized_elsewhere, is_home_read
from planted_notice_errors import has_notice, needs_other_organization, plant_event_error
from planting import has_result, plant_error
from selection_checks import check_selections


@plant_event_error(check_selections, lambda _, outcome: find_pledge({"response": outcome}, "COMMITTED", "SHARED"))
def commit_without_grant(events: list[dict]) -> None:
    events[:] = [each for each in events if "grants_requested" not in each]


@plant_event_error(
    check_selections,
    lambda _, outcome: (
        outcome["status"] == "FINALIZED"
        and any(each["disposition"] == "CAPACITY_TAKEN" and "condition" not in each for each in outcome["pledges"])
    ),
)
def omit_granted_pledge(events: list[dict]) -> None:
    for event in events:
        for request in event.get("grants_requested", {}).get("requests", []):
            request["keep_kw"] = 10**6
    events[:] = [each for each in events if "grants_reported" not in each]


@plant_event_error(check_fresh_decisions, needs_other_organization)
def finalize_on_answers_before_readiness(events: list[dict]) -> None:
    """Each answer is 101 ms old: within its lifetime, but too long before the round became ready."""
    events[:] = [each for each in events if "readiness_changed" not in each]
    for event in events:
        for peer in event.get("freshness", []):
            peer.update(request_time_millis=event["time_millis"] - 101, round_trip_millis=1)


@plant_error(checks.check_liveness, lambda entry: has_result("open_round", 200)(entry) and "last" in entry["round"])
def refuse_valid_round(entry: dict) -> None:
    entry.update(status=400, response={"code": "INVALID_ARGUMENT"})


def has_event(kind: str):
    return lambda history, outcome: any(kind in each for each in history.valid_bundles[outcome["id"]])


@plant_event_error(check_remaining_kw, has_event("notice_sent"))
def overstate_remaining_kw_at_home(events: list[dict]) -> None:
    notice = next(each["notice_sent"] for each in events if "notice_sent" in each)
    notice["remaining_kw"] = notice.get("remaining_kw", 0) + 1


def find_last_notice(entry: dict, reason: str) -> dict:
    """After an upgrade, the first notices of a page are those of an earlier rules version."""
    return next(each for each in reversed(entry["response"]["notices"]) if each["reason"] == reason)


@plant_error(check_remaining_kw, has_notice("read_feed", "DECLINED"))
def overstate_remaining_kw_of_decline(entry: dict) -> None:
    find_last_notice(entry, "DECLINED")["remaining_kw"] += 1


@plant_error(check_remaining_kw, has_notice("read_feed", "TARGET_LOST"))
def overstate_remaining_kw_of_lost_target(entry: dict) -> None:
    find_last_notice(entry, "TARGET_LOST")["remaining_kw"] += 1


@plant_event_error(check_assured_kw, has_event("warning_sent"))
def overstate_assured_kw_in_log(events: list[dict]) -> None:
    warning = next(each["warning_sent"] for each in events if "warning_sent" in each)
    warning["assured_kw"] = warning.get("assured_kw", 0) + 1


def compute_acknowledged_kw(view: dict) -> int:
    return sum(each["committed_kw"] for each in view["pledges"] if each.get("effect_response") == "ACKNOWLEDGED")


@plant_error(
    check_assured_kw, is_home_read, lambda _, outcome: compute_acknowledged_kw(outcome) > outcome.get("assured_kw", 0)
)
def assure_effect_without_its_condition(entry: dict) -> None:
    entry["response"]["assured_kw"] = compute_acknowledged_kw(entry["response"])


@plant_error(check_assured_kw, is_finalized_elsewhere, lambda _, outcome: "variable" in outcome["id"])
def assure_unacknowledged_effects(entry: dict) -> None:
    entry["response"]["assured_kw"] = entry["response"]["committed_kw"]


def find_unacknowledged_warning(entry: dict) -> dict | None:
    """The workload acknowledges no effect of the rounds with variable capacity."""
    return next((each for each in entry["response"].get("warnings", []) if "variable" in each["round_id"]), None)


@plant_error(check_assured_kw, find_unacknowledged_warning)
def overstate_assured_kw_in_feed(entry: dict) -> None:
    find_unacknowledged_warning(entry)["assured_kw"] = 1
