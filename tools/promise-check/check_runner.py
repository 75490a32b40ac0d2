"""The command line and the report that both checkers share."""

import argparse
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TypeVar

from client import get_error_code
from history import History, load_entries
from receipts import ReceiptVerifier

MAX_PRINTED_VIOLATIONS = 8

HistoryType = TypeVar("HistoryType", bound=History)


def load_history(history_type: type[HistoryType], description: str) -> tuple[HistoryType, list[dict], bool]:
    """Returns the history that the command line names, its entries, and whether to plant errors."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("files", type=Path, nargs="+", help="the recorded history, and each faults.jsonl")
    parser.add_argument("--federation", type=Path, required=True, help="the federation file")
    parser.add_argument("--plant-errors", action="store_true", help="also require that planted errors are caught")
    options = parser.parse_args()
    entries = load_entries(options.files)
    return history_type(entries, ReceiptVerifier(options.federation)), entries, options.plant_errors


def count_results(entries: list[dict]) -> Counter:
    return Counter(f"{each['operation']} {get_error_code(each) or each['status']}" for each in entries)


def print_counters(counters: dict[str, Counter]) -> None:
    for title, counter in counters.items():
        print(f"{title}: {counter.total()} ({', '.join(f'{key}: {count}' for key, count in sorted(counter.items()))})")


def run_checks(history: HistoryType, checks: list[Callable[[HistoryType], Iterator[str]]]) -> set[str]:
    """Prints each check's result, and returns all violations."""
    all_violations = set()
    for check in checks:
        violations = list(check(history))
        all_violations.update(violations)
        print(
            f"{check.__name__}: {len(violations)} violations",
            *violations[:MAX_PRINTED_VIOLATIONS],
            sep="\n  ",
            flush=True,
        )
    return all_violations
