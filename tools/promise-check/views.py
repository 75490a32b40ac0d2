"""Reads terms, times and summaries from requests and responses."""

import math
from typing import TYPE_CHECKING

from client import parse_time
from identifiers import get_organization_id

if TYPE_CHECKING:
    from history import History

# How far a home's block time may be from the recording host's clock. A replica further off is an outlier.
CLOCK_TOLERANCE_SECONDS = 1
DELIVERY_MARGIN_VERSION = 3
MAX_DELIVERY_MARGIN_MILLIS = 5000
MAX_WAIT_MARGIN_MILLIS = 2000
# From rules version 4, the least time from the deadline to the window's end, unless the audience is the home alone.
MIN_DELIVERY_SECONDS = 7
SUMMARY_FIELDS = ("status", "committed_kw", "abort_reason", "shortfall_kw", "decided_at")
TERMS_FIELDS = ("resource", "kw", "escrow", "condition", "replaces", "min_kw", "price_per_mwh", "standby")
ACKNOWLEDGED_STATUSES = ("ACCEPTED", "WITHDRAWN")


def is_decided(entry):
    return entry["response"].get("status") in ("FINALIZED", "ABORTED")


def is_from_version_4(outcome: dict) -> bool:
    """Returns whether the round has grants, probes and warnings."""
    return outcome.get("rules_version", 1) >= 4


def is_from_version_5(outcome: dict) -> bool:
    return outcome.get("rules_version", 1) >= 5


def is_from_version_6(outcome: dict) -> bool:
    return outcome.get("rules_version", 1) >= 6


def select_fields(view, fields):
    return {field: view.get(field) for field in fields}


def parse_window(window):
    return parse_time(window["start"]), parse_time(window["end"])


def contains_instant(window: dict, instant: float) -> bool:
    start, end = parse_window(window)
    return start <= instant < end


def compute_overlap_seconds(first_window, second_window):
    (first_start, first_end), (second_start, second_end) = parse_window(first_window), parse_window(second_window)
    return max(0, min(first_end, second_end) - max(first_start, second_start))


def get_capacity_kw(terms: dict, instant: float) -> int:
    steps = (each for each in terms.get("schedule", []) if contains_instant(each["window"], instant))
    return next(steps, terms)["capacity_kw"]


def get_energy_kwh(terms: dict, period: dict) -> float:
    return next((each["energy_kwh"] for each in terms.get("energy_budgets", []) if each["period"] == period), math.inf)


def get_limit_kw(terms: dict, window: dict) -> float:
    """Returns the most kW that fit in `window`, which must equal any step or period that it overlaps."""
    start, end = parse_window(window)
    return min(get_capacity_kw(terms, start), get_energy_kwh(terms, window) * 3600 / (end - start))


def parse_millis(text: str) -> int:
    return round(1000 * parse_time(text))


def is_window_too_short(terms: dict) -> bool:
    delivery_millis = parse_millis(terms["window"]["end"]) - parse_millis(terms["deadline"])
    return delivery_millis < 1000 * MIN_DELIVERY_SECONDS and len(terms.get("audience", [])) != 1


def get_terms(pledge):
    """Returns the terms of a request or a response, in canonical form."""
    terms = {field: pledge[field] for field in TERMS_FIELDS if pledge.get(field)}
    return {field: value for field, value in terms.items() if (field, value) != ("min_kw", pledge["kw"])}


def get_summary(view):
    """Returns a decided round's OutcomeSummary."""
    summary = {field: view[field] for field in SUMMARY_FIELDS if view.get(field) and field != "decided_at"}
    return {**summary, "decided_at_millis": parse_millis(view["decided_at"])}


def get_closing_millis(
    history: "History", outcome: dict, *, with_decide_by: bool = True, with_margin: bool = True
) -> int:
    """Returns the time from the round's deadline to its expiry, or `with_margin` to its latest finalization."""
    terms, deadline = history.round_terms[outcome["id"]], history.get_deadline(outcome["id"])
    closing_millis = round(1000 * (parse_time(terms["window"]["end"]) - deadline))
    if with_margin and outcome.get("rules_version", 1) >= DELIVERY_MARGIN_VERSION:
        home_id = get_organization_id(outcome["id"])
        if any(get_organization_id(each["id"]) != home_id for each in outcome["pledges"]):
            closing_millis -= MAX_DELIVERY_MARGIN_MILLIS
        else:
            closing_millis -= min(closing_millis // 2, MAX_DELIVERY_MARGIN_MILLIS)
    if with_decide_by and "decide_by" in terms:
        return min(closing_millis, round(1000 * (parse_time(terms["decide_by"]) - deadline)))
    return closing_millis


def get_grace_seconds(history: "History", outcome: dict, *, with_decide_by: bool = False) -> float:
    """Returns how long the first attempt waits for shared votes, or `with_decide_by` for a capped round's firm ones."""
    terms = history.round_terms[outcome["id"]]
    grace_seconds = float(terms.get("grace", "PT3S")[2:-1])
    if outcome.get("rules_version", 1) < DELIVERY_MARGIN_VERSION:
        return grace_seconds
    closing_millis = get_closing_millis(history, outcome, with_decide_by=with_decide_by)
    return min(grace_seconds, (closing_millis - min(closing_millis // 2, MAX_WAIT_MARGIN_MILLIS)) / 1000)


def get_waited_seconds(history, outcome):
    return round(parse_time(outcome["decided_at"]) - history.get_deadline(outcome["id"]), 3)
