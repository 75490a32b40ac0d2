#!/usr/bin/env python3
"""Checks a recorded history against each promise. The exit status is 0 only if none is violated."""

import argparse
import importlib
import sys
from collections import Counter
from pathlib import Path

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
from client import get_error_code, parse_time
from history import RESPONSE_OPERATIONS, History, load_entries
from planting import run_planted_errors
from receipts import ReceiptVerifier
from views import CLOCK_TOLERANCE_SECONDS, is_from_version_4

MAX_PRINTED_VIOLATIONS = 8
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


def count_results(entries):
    return Counter(f"{each['operation']} {get_error_code(each) or each['status']}" for each in entries)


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
    for title, counter in counters.items():
        print(f"{title}: {counter.total()} ({', '.join(f'{key}: {count}' for key, count in sorted(counter.items()))})")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", type=Path, nargs="+", help="history.jsonl, and each replica's faults.jsonl")
    parser.add_argument("--federation", type=Path, required=True, help="the federation file")
    parser.add_argument("--plant-errors", action="store_true", help="also require that planted errors are caught")
    options = parser.parse_args()

    entries = load_entries(options.files)
    history = History(entries, ReceiptVerifier(options.federation))
    print_coverage(history, len(entries))
    failure_count, known_violations = 0, set()
    for check in CHECKS:
        violations = list(check(history))
        failure_count += len(violations)
        known_violations.update(violations)
        print(
            f"{check.__name__}: {len(violations)} violations",
            *violations[:MAX_PRINTED_VIOLATIONS],
            sep="\n  ",
            flush=True,
        )
    if options.plant_errors:
        has_version_4 = any(map(is_from_version_4, history.outcomes.values()))
        importlib.import_module("planted_version_4_errors" if has_version_4 else "planted_precommit_errors")
        for error_name, check_name, is_caught in run_planted_errors(history, entries, known_violations):
            failure_count += not is_caught
            print(f"{error_name}: {'caught' if is_caught else 'MISSED'} by {check_name}", flush=True)
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
