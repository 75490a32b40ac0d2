"""Errors in a retirement, an upgrade, gRPC, token expiry and totals that `--plant-errors` must catch."""

from collections.abc import Callable

import checks
from api_checks import check_token_expiry
from compatibility_checks import check_rules_versions, check_transports, check_upgrade
from history import RETIREMENT_PREFIX
from planting import has_result, plant_error
from retirement_checks import check_retired_escrow, check_retired_outcomes, check_retired_waits
from round_feed_checks import check_round_totals


def has_final_view(operation: str, **fields: object) -> Callable[[dict], bool]:
    """Selects the final reads after the retirement whose response has `fields`."""
    return lambda entry: (
        entry["operation"] == RETIREMENT_PREFIX + operation
        and entry.get("final", False)
        and fields.items() <= entry["response"].items()
    )


def find_abandoned_pledge(entry: dict) -> dict | None:
    pledges = entry["response"]["pledges"] if has_final_view("read_round", settled=True)(entry) else []
    return next((each for each in pledges if each["disposition"] == "ABANDONED"), None)


is_abandoned_round = has_final_view("read_round", status="ABANDONED")
is_abandoned_hold = has_final_view("read_pledge", status="ACCEPTED", disposition="ABANDONED", escrow="FIRM")


@plant_error(check_retired_outcomes, is_abandoned_round)
def report_abandoned_round_as_aborted(entry: dict) -> None:
    entry["response"].update(status="ABORTED", decided_at="2027-01-01T00:00:00Z")


@plant_error(check_retired_outcomes, has_final_view("read_round", status="FINALIZED"))
def abandon_decided_round(entry: dict) -> None:
    entry["response"]["status"] = "ABANDONED"
    del entry["response"]["receipt"]


@plant_error(check_retired_outcomes, has_final_view("read_round", status="FINALIZED"))
def contradict_outcome_after_retirement(entry: dict) -> None:
    entry["response"]["committed_kw"] += 1


@plant_error(check_retired_outcomes, is_abandoned_round)
def abandon_round_before_retirement(entry: dict) -> None:
    entry["precedes_retirement"] = True


@plant_error(check_retired_escrow, is_abandoned_hold)
def release_abandoned_hold(entry: dict) -> None:
    del entry["response"]["consumed_kw"]


@plant_error(check_retired_escrow, is_abandoned_hold)
def report_abandoned_pledge_as_aborted(entry: dict) -> None:
    entry["response"]["disposition"] = "ROUND_ABORTED"


@plant_error(check_retired_escrow, has_result(RETIREMENT_PREFIX + "read_resource", 200))
def free_consumed_capacity(entry: dict) -> None:
    entry["response"]["free_kw"] += 10


@plant_error(
    check_retired_escrow,
    lambda entry: entry["operation"] == RETIREMENT_PREFIX + "read_feed" and entry["response"].get("effects"),
)
def lose_effect_in_retirement(entry: dict) -> None:
    entry["response"]["effects"].pop()


@plant_error(check_retired_waits, is_abandoned_round)
def leave_lost_round_open(entry: dict) -> None:
    entry["response"]["status"] = "CLOSING"


@plant_error(check_retired_waits, find_abandoned_pledge)
def wait_for_retired_participant(entry: dict) -> None:
    del entry["response"]["settled"]


@plant_error(check_retired_waits, find_abandoned_pledge)
def commit_retired_pledge(entry: dict) -> None:
    find_abandoned_pledge(entry).update(disposition="COMMITTED", committed_kw=10)


@plant_error(
    check_rules_versions,
    lambda entry: entry["operation"] == "read_round" and entry["response"].get("rules_version") == 2,
)
def change_version_of_round(entry: dict) -> None:
    entry["response"]["rules_version"] = 1


@plant_error(check_rules_versions, has_result("read_status", 200))
def skip_activation(entry: dict) -> None:
    entry["response"]["rules_version"] = 1


@plant_error(check_upgrade, lambda entry: entry["operation"] == "upgrade")
def activate_before_last_upgrade(entry: dict) -> None:
    entry["time"] += 3600


@plant_error(check_transports, lambda entry: has_result("compare_transports", 200)(entry) and entry["grpc"])
def change_grpc_view(entry: dict) -> None:
    entry["response"]["target_kw"] += 1


@plant_error(
    checks.check_acknowledged_is_counted, lambda entry: has_result("submit_pledge", 200)(entry) and entry["grpc"]
)
def acknowledge_other_terms_over_grpc(entry: dict) -> None:
    entry["response"]["kw"] += 1


def is_expired_use(entry: dict) -> bool:
    return has_result("use_expiring_token", 401)(entry) and entry["sent_at"] > entry["expires_at"] + 1.5


@plant_error(check_token_expiry, is_expired_use)
def accept_expired_token(entry: dict) -> None:
    entry["status"] = 200


@plant_error(check_token_expiry, is_expired_use)
def expire_token_early(entry: dict) -> None:
    entry["expires_at"] += 3600


def find_total(entry: dict) -> dict | None:
    updates = entry["response"]["updates"] if has_result("read_round_feed", 200)(entry) else []
    return next((each for each in updates if each["kind"] == "TOTAL"), None)


@plant_error(check_round_totals, find_total)
def report_other_total(entry: dict) -> None:
    find_total(entry)["reported_kw"] += 1
