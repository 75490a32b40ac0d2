"""Alters a correct history in one way at a time, to show that each check can fail."""

import contextlib
import copy
import gc
import multiprocessing
import pickle
from concurrent.futures import ProcessPoolExecutor

from client import get_error_code

PLANTED_ERRORS = []
WORKER_COUNT = 4
# The workers inherit the history through fork, because it is too large to pickle.
WORKER_INPUTS: list = []


def plant_error(expected_check, is_candidate, is_round_suitable=None, alters_events=False):
    """Registers a function that alters the last entry that satisfies `is_candidate`.

    `is_round_suitable(history, outcome)` restricts it to the rounds in which the alteration is a detectable error.
    With `alters_events`, the function gets the verified events of that entry's round instead.
    """

    def register(alter_entry):
        PLANTED_ERRORS.append((alter_entry, expected_check, alters_events, is_candidate, is_round_suitable))
        return alter_entry

    return register


def plant_history_error(expected_check):
    """Registers a function that alters a copy of the whole history. It raises LookupError or StopIteration if it cannot."""

    def register(alter_history):
        PLANTED_ERRORS.append((alter_history, expected_check, None))
        return alter_history

    return register


def has_result(operation, result):
    """`result` is an error code or an HTTP status."""
    return lambda entry: entry["operation"] == operation and result in (entry["status"], get_error_code(entry))


def find_candidate_index(history, entries, is_candidate, is_round_suitable):
    for index in reversed(range(len(entries))):
        entry = {"response": {}, **entries[index]}
        outcome = history.outcomes.get(entry.get("round"))
        if is_candidate(entry) and (not is_round_suitable or (outcome and is_round_suitable(history, outcome))):
            return index
    return None


def is_error_caught(error_index: int) -> bool:
    """An error for which the history has no candidate counts as missed, because the run did not cover its case."""
    history, entries, known_violations = WORKER_INPUTS
    alter_entry, expected_check, alters_events, *predicates = PLANTED_ERRORS[error_index]
    if not predicates:
        altered_history = type(history)(pickle.loads(pickle.dumps(entries)), history.receipt_verifier)
        altered_history.bundles = pickle.loads(pickle.dumps(history.bundles))
        with contextlib.suppress(LookupError, StopIteration):
            alter_entry(altered_history)
        return any(each not in known_violations for each in expected_check(altered_history))
    index = find_candidate_index(history, entries, *predicates)
    if index is None:
        return False
    if alters_events:
        round_id = entries[index]["round"]
        altered_history = type(history)(entries, history.receipt_verifier)
        altered_history.bundles = {**history.bundles, round_id: copy.deepcopy(history.bundles[round_id])}
        alter_entry(altered_history.bundles[round_id])
    else:
        altered_entries = list(entries)
        altered_entries[index] = copy.deepcopy(entries[index])
        alter_entry(altered_entries[index])
        altered_history = type(history)(altered_entries, history.receipt_verifier)
    return any(each not in known_violations for each in expected_check(altered_history))


def report_planted_errors(history, entries, known_violations):
    """Prints whether each planted error's check reports a violation that is new, and returns how many were missed."""
    WORKER_INPUTS[:] = history, entries, known_violations
    # A garbage collection in a worker would otherwise copy every page of the history.
    gc.freeze()
    with ProcessPoolExecutor(WORKER_COUNT, multiprocessing.get_context("fork")) as executor:
        results = list(executor.map(is_error_caught, range(len(PLANTED_ERRORS))))
    for (alter_entry, expected_check, *_), is_caught in zip(PLANTED_ERRORS, results, strict=True):
        print(f"{alter_entry.__name__}: {'caught' if is_caught else 'MISSED'} by {expected_check.__name__}")
    return results.count(False)
