"""Planted errors in admissions, limits and the ceiling."""

from collections.abc import Callable

import capacity_checks
import refusal_checks
from planted_errors import is_acknowledgement, is_home_read
from planting import has_result, plant_error
from workload import CAPACITY_KW


def is_dependent_pledge(entry: dict) -> bool:
    """Its resource has at most 20 of 100 kW in escrow."""
    return is_acknowledgement(entry) and entry["request"]["resource"].endswith("dependent")


@plant_error(capacity_checks.check_admissions, is_dependent_pledge)
def refuse_pledge_that_fits(entry: dict) -> None:
    entry.update(status=409, response={"code": "INSUFFICIENT_CAPACITY"})


@plant_error(capacity_checks.check_admissions, is_dependent_pledge)
def accept_pledge_above_capacity(entry: dict) -> None:
    entry["request"]["kw"] = CAPACITY_KW + 1


@plant_error(
    capacity_checks.check_admissions,
    lambda entry: entry["operation"] == "put_resource" and entry["resource"].endswith("3"),
)
def hold_capacity_twice(entry: dict) -> None:
    entry["request"]["capacity_kw"] -= 20


def is_refused_change(field: str) -> Callable[[dict], bool]:
    return lambda entry: has_result("change_capacity", "CAPACITY_IN_USE")(entry) and field in entry["request"]


@plant_error(capacity_checks.check_capacity_changes, is_refused_change("energy_budgets"))
def refuse_budget_above_escrow(entry: dict) -> None:
    entry["request"]["energy_budgets"][0]["energy_kwh"] = entry["request"]["capacity_kw"] = 10 * CAPACITY_KW


@plant_error(
    capacity_checks.check_energy_balances,
    lambda entry: entry.get("resource", "").endswith("brief") and "energy_balances" in entry["response"],
)
def forget_consumed_energy(entry: dict) -> None:
    entry["response"]["energy_balances"][0]["remaining_kwh"] += 2


@plant_error(capacity_checks.check_capacity_changes, is_refused_change("schedule"))
def refuse_capacity_above_escrow(entry: dict) -> None:
    entry["request"]["schedule"][0]["capacity_kw"] = 10 * CAPACITY_KW


@plant_error(refusal_checks.check_ceiling, has_result("exceed_ceiling", 403))
def let_agent_exceed_ceiling(entry: dict) -> None:
    entry["status"] = 200


@plant_error(
    refusal_checks.check_ceiling, lambda entry: entry["operation"] == "read_resource" and "ceiling" in entry["response"]
)
def replace_ceiling_with_agent_limits(entry: dict) -> None:
    del entry["response"]["ceiling"]


def find_undeclined_commitment(entry: dict) -> dict | None:
    """Takes only a participant's final read of a round whose resource has changing limits."""
    if entry["operation"] != "read_round" or not entry.get("final") or is_home_read(entry):
        return None
    pledges = (each for each in entry["response"].get("pledges", []) if each["resource"].endswith("variable"))
    return next((each for each in pledges if "committed_kw" in each and "effect_response" not in each), None)


def replace_with_change(entry: dict, limits_field: str, window_field: str, amount_field: str) -> None:
    pledge = find_undeclined_commitment(entry)
    limit = {window_field: entry["response"]["window"], amount_field: pledge["committed_kw"] - 1}
    request = {"capacity_kw": CAPACITY_KW, limits_field: [limit]}
    entry.update(operation="change_capacity", resource=pledge["resource"], request=request, response={"version": 0})


@plant_error(capacity_checks.check_capacity_changes, find_undeclined_commitment)
def lower_capacity_below_escrow(entry: dict) -> None:
    replace_with_change(entry, "schedule", "window", "capacity_kw")


@plant_error(capacity_checks.check_capacity_changes, find_undeclined_commitment)
def lower_budget_below_escrow(entry: dict) -> None:
    replace_with_change(entry, "energy_budgets", "period", "energy_kwh")
