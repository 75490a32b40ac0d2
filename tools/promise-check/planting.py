"""Alters a correct history in one way at a time, to show that each check can fail."""

import copy
import gc
import multiprocessing
from concurrent.futures import ProcessPoolExecutor

from client import get_error_code
from history import History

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
    index = find_candidate_index(history, entries, *predicates)
    if index is None:
        return False
    if alters_events:
        round_id = entries[index]["round"]
        altered_history = History(entries, history.receipt_verifier)
        altered_history.bundles = {**history.bundles, round_id: copy.deepcopy(history.bundles[round_id])}
        alter_entry(altered_history.bundles[round_id])
    else:
        altered_entries = list(entries)
        altered_entries[index] = copy.deepcopy(entries[index])
        alter_entry(altered_entries[index])
        altered_history = History(altered_entries, history.receipt_verifier)
    return any(each not in known_violations for each in expected_check(altered_history))


def run_planted_errors(history, entries, known_violations):
    """Yields each planted error's name, its check, and whether that check reports a violation that is new."""
    WORKER_INPUTS[:] = history, entries, known_violations
    # A garbage collection in a worker would otherwise copy every page of the history.
    gc.freeze()
    with ProcessPoolExecutor(WORKER_COUNT, multiprocessing.get_context("fork")) as executor:
        results = executor.map(is_error_caught, range(len(PLANTED_ERRORS)))
        for (alter_entry, expected_check, *_), is_caught in zip(PLANTED_ERRORS, results, strict=True):
            yield alter_entry.__name__, expected_check.__name__, is_caught
