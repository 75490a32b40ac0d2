#!/usr/bin/env python3
"""Checks a recorded history against each promise. The exit status is 0 only if none is violated."""

import argparse
import sys
from collections import Counter
from pathlib import Path

from api_checks import API_CHECKS, get_expected_calls
from bundles import get_precommitted_numbers
from checks import CHECKS
from client import get_error_code
from history import History, load_entries
from planted_errors import run_planted_errors
from receipts import ReceiptVerifier

MAX_PRINTED_VIOLATIONS = 8


def count_results(entries):
    return Counter(f"{each['operation']} {get_error_code(each) or each['status']}" for each in entries)


def print_coverage(history, entry_count):
    requests = history.get_entries("submit_pledge", "withdraw_pledge", "cancel_round")
    probes = history.get_entries("repeat_pledge", "repeat_round", "write_resource", "use_token")
    counters = {
        "faults": Counter(entry["kind"] for entry in history.get_entries("fault")),
        "halts": Counter(entry["operation"] for entry in history.get_entries("full_disk_exit", "corrupt_index_exit")),
        "requests": count_results(requests),
        "probes": count_results(probes),
        "outcomes": Counter(each.get("abort_reason", each["status"]) for each in history.outcomes.values()),
        "dispositions": Counter(str(each.get("disposition")) for each in history.listed_pledges.values()),
        "audits": Counter(" ".join(entry["command"][:2]) for entry in history.get_entries("audit")),
    }
    print(f"{entry_count} entries, {len(history.effects)} effects, {len(history.receipts)} receipts")
    bundles = [events for events in history.bundles.values() if not isinstance(events, Exception)]
    precommit_count = sum(bool(get_precommitted_numbers(events)) for events in bundles)
    selection_count = sum(get_expected_calls(history, each) is not None for each in history.outcomes.values())
    print(f"{len(bundles)} bundles, {precommit_count} with a precommit; {selection_count} recomputed cap selections")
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
    for check in CHECKS + API_CHECKS:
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
        for error_name, check_name, is_caught in run_planted_errors(history, entries, known_violations):
            failure_count += not is_caught
            print(f"{error_name}: {'caught' if is_caught else 'MISSED'} by {check_name}", flush=True)
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
