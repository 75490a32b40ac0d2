"""Planted errors in admissions, limits and the ceiling."""

from collections.abc import Callable

import capacity_checks
import refusal_checks
from planted_errors import is_acknowledgement, is_final_resource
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


@plant_error(capacity_checks.check_capacity_changes, is_final_resource("variable"))
def lower_budget_below_escrow(entry: dict) -> None:
    budget = {"period": entry["response"]["escrow"][0]["window"], "energy_kwh": 1}
    entry.update(operation="change_capacity", request={"capacity_kw": CAPACITY_KW, "energy_budgets": [budget]})


@plant_error(
    capacity_checks.check_energy_balances,
    lambda entry: entry.get("resource", "").endswith("brief") and "energy_balances" in entry["response"],
)
def forget_consumed_energy(entry: dict) -> None:
    entry["response"]["energy_balances"][0]["remaining_kwh"] += 2


@plant_error(capacity_checks.check_capacity_changes, is_refused_change("schedule"))
def refuse_capacity_above_escrow(entry: dict) -> None:
    entry["request"]["schedule"][0]["capacity_kw"] = 10 * CAPACITY_KW


@plant_error(
    capacity_checks.check_capacity_changes,
    is_final_resource("variable"),
)
def lower_capacity_below_escrow(entry: dict) -> None:
    interval = entry["response"]["escrow"][0]
    step = {"window": interval["window"], "capacity_kw": interval["committed_kw"] - 1}
    entry.update(operation="change_capacity", request={"capacity_kw": CAPACITY_KW, "schedule": [step]})


@plant_error(refusal_checks.check_ceiling, has_result("exceed_ceiling", 403))
def let_agent_exceed_ceiling(entry: dict) -> None:
    entry["status"] = 200


@plant_error(
    refusal_checks.check_ceiling, lambda entry: entry["operation"] == "read_resource" and "ceiling" in entry["response"]
)
def replace_ceiling_with_agent_limits(entry: dict) -> None:
    del entry["response"]["ceiling"]
