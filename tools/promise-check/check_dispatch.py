#!/usr/bin/env python3
"""Checks a history of record_dispatch.py, and counts its half-executed rounds. Exits with 0 only without violations."""

import sys
from collections import Counter

import checks
import dispatch_checks
import planted_dispatch_errors
import standby_checks
import warning_checks
from check_runner import count_results, load_history, print_counters, run_checks
from dispatch_history import DispatchHistory
from half_execution import describe_half_executions, print_half_executions
from planting import report_planted_errors

CHECKS = [
    dispatch_checks.check_dispatch_outcomes,
    checks.check_durability,
    dispatch_checks.check_dispatch_effects,
    checks.check_no_double_count,
    checks.check_acknowledged_is_counted,
    checks.check_exactly_once,
    dispatch_checks.check_dispatch_liveness,
    dispatch_checks.check_retirements,
    warning_checks.check_warnings,
    warning_checks.check_warning_causes,
    warning_checks.check_dispatch_figures,
    standby_checks.check_standby,
    standby_checks.check_hard_limits,
    standby_checks.check_stand_downs,
    standby_checks.check_acknowledgement_deadlines,
]
COUNTED_EVENTS = (
    "standby_called",
    "stood_down",
    "acknowledgement_overdue",
    "acknowledgement_timed_out",
    "participant_retired",
)


def print_coverage(history: DispatchHistory) -> None:
    final_views = [each["response"] for each in history.get_successes("read_round") if each.get("final")]
    requests = history.get_entries("open_round", "submit_pledge", "end_round", "acknowledge_effect", "decline_effect")
    print_counters(
        {
            "faults": Counter(each["kind"] for each in history.get_entries("fault")),
            "requests": count_results(requests),
            "outcomes": Counter(
                f"{each['status']} version {each['rules_version']}" for each in history.outcomes.values()
            ),
            "final views": Counter(each["status"] for each in final_views),
            "dispositions": Counter(str(each.get("disposition")) for each in history.final_pledges.values()),
            "events": Counter(
                {kind: sum(len(log.list_steps(kind)) for log in history.logs.values()) for kind in COUNTED_EVENTS}
            ),
            "notices": Counter(each.get("cause", each["reason"]) for each in history.notices),
            "warnings": Counter(each["reason"] for agent in history.agents.values() for _, each in agent.warnings),
        }
    )
    print_half_executions(history)


def main() -> int:
    history, entries, plants_errors = load_history(DispatchHistory, __doc__)
    print_coverage(history)
    violations = run_checks(history, CHECKS)
    if not plants_errors:
        return 1 if violations else 0
    if history.get_entries("retire_organization"):
        planted_dispatch_errors.register_retirement_errors()
    else:
        planted_dispatch_errors.register_contingency_errors()
    known_results = violations.union(describe_half_executions(history))
    return 1 if report_planted_errors(history, entries, known_results) or violations else 0


if __name__ == "__main__":
    sys.exit(main())
