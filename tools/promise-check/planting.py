"""Alters a correct history in one way at a time, to show that each check can fail."""

import copy

from client import get_error_code
from history import History

PLANTED_ERRORS = []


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


def run_planted_errors(history, entries, known_violations):
    """Yields each planted error's name, its check, and whether that check reports a violation that is new.

    An error for which the history has no candidate counts as missed, because the run did not cover its case.
    """
    for alter_entry, expected_check, alters_events, *predicates in PLANTED_ERRORS:
        index = find_candidate_index(history, entries, *predicates)
        violations = []
        if index is not None and alters_events:
            round_id = entries[index]["round"]
            altered_history = History(entries, history.receipt_verifier)
            altered_history.bundles = {**history.bundles, round_id: copy.deepcopy(history.bundles[round_id])}
            alter_entry(altered_history.bundles[round_id])
            violations = expected_check(altered_history)
        elif index is not None:
            altered_entries = list(entries)
            altered_entries[index] = copy.deepcopy(entries[index])
            alter_entry(altered_entries[index])
            violations = expected_check(History(altered_entries, history.receipt_verifier))
        yield alter_entry.__name__, expected_check.__name__, any(each not in known_violations for each in violations)
