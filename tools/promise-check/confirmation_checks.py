"""Checks that decisions and effects rest on recent answers."""

import math
from collections.abc import Iterator

import bundles
from history import PLEDGE_OPERATIONS, History
from home_knowledge import iterate_steps
from oracle import get_total_kw
from views import CLOCK_TOLERANCE_SECONDS


def check_fresh_decisions(history: History) -> Iterator[str]:
    """Fresh organizations meet the target by themselves when a round first precommits, or else when it finalizes."""
    for round_id in history.valid_bundles:
        for event, knowledge in iterate_steps(history, round_id):
            if "precommitted" in event or "decided" in event:
                confirmed_kw = get_total_kw(knowledge.solve_confirmed(event))
                if confirmed_kw < history.round_terms[round_id]["target_kw"]:
                    yield f"{round_id} committed to its outcome with only {confirmed_kw} kW confirmed"
                break


def find_deferral_errors(history: History, round_id: str) -> Iterator[str]:
    for event, knowledge in iterate_steps(history, round_id):
        if "decided" in event:
            deferred_ids = {knowledge.pledge_ids[number] for number in bundles.get_deferred_numbers([event])}
            if deferred_ids != (expected_ids := knowledge.find_deferred_ids(event)):
                yield f"{round_id} deferred {sorted(deferred_ids)}, expected {sorted(expected_ids)}"
        for pledge_id in knowledge.get_ids(event, "activated"):
            if pledge_id not in knowledge.find_activatable_ids(event):
                yield f"{pledge_id} was activated at time_millis={event['time_millis']}, without confirmation"


def check_deferred_effects(history: History) -> Iterator[str]:
    """No agent is told to act while its condition rests on something that the home knows to be stale or declined."""
    for round_id in history.valid_bundles:
        yield from find_deferral_errors(history, round_id)
    issued = [
        (each["id"], page) for page in history.get_successes("follow_feed") for each in page["response"]["effects"]
    ]
    issued += [
        (entry["pledge"], entry)
        for entry in history.get_successes(*PLEDGE_OPERATIONS)
        if entry["response"].get("effect_issued")
    ]
    # A deferred effect that was never activated must never be issued.
    activation_times = {
        bundles.get_pledge_ids(events)[number]: math.inf
        for events in history.valid_bundles.values()
        for number in bundles.get_deferred_numbers(events)
    } | history.activation_times
    for pledge_id, entry in issued:
        early_seconds = activation_times.get(pledge_id, 0) - entry["received_at"]
        if early_seconds > CLOCK_TOLERANCE_SECONDS:
            yield f"{entry['operation']} showed the effect of {pledge_id} {early_seconds:.3f} s before its activation"
