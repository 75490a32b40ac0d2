#!/usr/bin/env python3
"""Checks a recorded history against each promise. The exit status is 0 only if none is violated."""

import importlib
import sys
from collections import Counter

import api_checks
import assurance_checks
import capacity_checks
import checks
import clearing_checks
import confirmation_checks
import hash_checks
import key_set_checks
import merit_order_checks
import notice_checks
import planted_capacity_errors  # noqa: F401
import planted_errors  # noqa: F401 (importing it registers the errors)
import planted_notice_errors  # noqa: F401
import refusal_checks
import round_feed_checks
import selection_checks
from bundles import get_precommitted_numbers
from check_runner import count_results, load_history, print_counters, run_checks
from client import parse_time
from history import RESPONSE_OPERATIONS, History
from planting import report_planted_errors
from views import CLOCK_TOLERANCE_SECONDS, is_from_version_4, is_from_version_6

CHECKS = [
    checks.check_one_outcome,
    checks.check_durability,
    checks.check_atomic_effects,
    checks.check_no_double_count,
    checks.check_acknowledged_is_counted,
    checks.check_exactly_once,
    checks.check_verifiable,
    checks.check_liveness,
    clearing_checks.check_right_answers,
    selection_checks.check_selections,
    merit_order_checks.check_merit_order,
    confirmation_checks.check_fresh_decisions,
    confirmation_checks.check_deferred_effects,
    notice_checks.check_declines,
    notice_checks.check_notices,
    assurance_checks.check_remaining_kw,
    assurance_checks.check_assured_kw,
    notice_checks.check_expiry,
    notice_checks.check_settlement,
    capacity_checks.check_admissions,
    capacity_checks.check_capacity_changes,
    capacity_checks.check_energy_balances,
    refusal_checks.check_ceiling,
    refusal_checks.check_references,
    refusal_checks.check_retryable_errors,
    key_set_checks.check_key_sets,
    api_checks.check_names,
    api_checks.check_resource_writes,
    api_checks.check_tokens,
    api_checks.check_stale_tokens,
    api_checks.check_cancellations,
    api_checks.check_final_views,
    round_feed_checks.check_round_feed,
    api_checks.check_agent_views,
    api_checks.check_bundles,
    hash_checks.check_round_hashes,
]


def print_coverage(history, entry_count):
    requests = history.get_entries("submit_pledge", "withdraw_pledge", "cancel_round", *RESPONSE_OPERATIONS)
    probes = history.get_entries(
        "repeat_pledge",
        "repeat_round",
        "write_resource",
        "change_capacity",
        "use_token",
        "use_token_stale",
        "move_budget",
        "exceed_ceiling",
        "name_unknown_round",
        "name_unknown_organization",
    )
    counters = {
        "faults": Counter(entry["kind"] for entry in history.get_entries("fault")),
        "halts": Counter(entry["operation"] for entry in history.get_entries("full_disk_exit", "unexpected_exit")),
        "key set changes": Counter(
            f"{each['command']} exit {each['exit_status']}" for each in history.get_entries("change_key_set")
        ),
        "key epochs": Counter(
            {
                each["organization"]: each["response"]["key_set"]["epoch"]
                for each in history.get_successes("read_status")
            }
        ),
        "requests": count_results(requests),
        "probes": count_results(probes),
        "outcomes": Counter(each.get("abort_reason", each["status"]) for each in history.outcomes.values()),
        "dispositions": Counter(str(each.get("disposition")) for each in history.listed_pledges.values()),
        "notices": Counter(
            f"{each['reason']} {'issued' if each['issued'] else 'unissued'}" for each in history.notices
        ),
        "audits": Counter(" ".join(entry["command"][:2]) for entry in history.get_entries("audit")),
    }
    print(f"{entry_count} entries, {len(history.effects)} effects, {len(history.receipts)} receipts")
    bundles = history.valid_bundles.values()
    precommit_count = sum(bool(get_precommitted_numbers(events)) for events in bundles)
    selection_count = sum(
        merit_order_checks.get_expected_calls(history, each) is not None for each in history.outcomes.values()
    )
    print(f"{len(bundles)} bundles, {precommit_count} with a precommit; {selection_count} recomputed cap selections")
    delays = [
        activated_at - parse_time(history.outcomes[history.listed_pledges[pledge_id]["round_id"]]["decided_at"])
        for pledge_id, activated_at in history.activation_times.items()
    ]
    long_delay_count = sum(each > CLOCK_TOLERANCE_SECONDS for each in delays)
    print(f"{len(delays)} deferred effects, {long_delay_count} for more than {CLOCK_TOLERANCE_SECONDS} s")
    print_counters(counters)


def main():
    history, entries, plants_errors = load_history(History, __doc__)
    print_coverage(history, len(entries))
    violations = run_checks(history, CHECKS)
    if not plants_errors:
        return 1 if violations else 0
    has_version_4 = any(map(is_from_version_4, history.outcomes.values()))
    importlib.import_module("planted_version_4_errors" if has_version_4 else "planted_precommit_errors")
    if not all(map(is_from_version_6, history.outcomes.values())):
        importlib.import_module("planted_withholding_errors")
    return 1 if report_planted_errors(history, entries, violations) or violations else 0


if __name__ == "__main__":
    sys.exit(main())
