"""Planted errors for check_dispatch.py. Most imitate a bug of the product, and so alter every round that it affects."""

from collections.abc import Callable, Iterator

from bundles import select_events_before
from dispatch_checks import check_dispatch_effects, check_dispatch_liveness, check_dispatch_outcomes, check_retirements
from dispatch_history import DispatchHistory
from half_execution import describe_half_executions
from planting import plant_history_error
from standby_checks import check_acknowledgement_deadlines, check_hard_limits, check_stand_downs, check_standby
from warning_checks import check_dispatch_figures, check_warning_causes, check_warnings


def iterate_events(history: DispatchHistory, kind: str) -> Iterator[dict]:
    return (event for events in history.valid_bundles.values() for event in events if kind in event)


def delete_events(history: DispatchHistory, is_deleted: Callable[[dict], object]) -> None:
    for events in history.valid_bundles.values():
        events[:] = [each for each in events if not is_deleted(each)]


def shift_feed_entries(history: DispatchHistory, kind: str, field: str, value: str, seconds: float) -> None:
    """Changes when agents read the `notices` or `warnings` whose `field` has `value`."""
    for agent in history.agents.values():
        entries = getattr(agent, kind)
        entries[:] = [(time + seconds * (each.get(field) == value), each) for time, each in entries]


def delete_warnings(history: DispatchHistory, reason: str) -> None:
    for agent in history.agents.values():
        agent.warnings = [each for each in agent.warnings if each[1]["reason"] != reason]


def register_contingency_errors() -> None:
    @plant_history_error(check_warnings)
    def omit_target_warnings(history: DispatchHistory) -> None:
        delete_warnings(history, "TARGET_AT_RISK")

    @plant_history_error(check_warnings)
    def delay_unacknowledged_warnings(history: DispatchHistory) -> None:
        shift_feed_entries(history, "warnings", "reason", "UNACKNOWLEDGED", 5)

    @plant_history_error(check_warnings)
    def omit_home_warnings(history: DispatchHistory) -> None:
        delete_warnings(history, "HOME_UNREACHABLE")

    @plant_history_error(check_warnings)
    def delay_target_notices(history: DispatchHistory) -> None:
        shift_feed_entries(history, "notices", "reason", "TARGET_LOST", 5)

    @plant_history_error(check_warning_causes)
    def never_clear_warnings(history: DispatchHistory) -> None:
        delete_warnings(history, "CLEARED")

    @plant_history_error(check_warning_causes)
    def warn_one_second_early(history: DispatchHistory) -> None:
        for event in iterate_events(history, "warning_sent"):
            event["time_millis"] -= 1000

    @plant_history_error(check_dispatch_figures)
    def overstate_logged_assured_kw(history: DispatchHistory) -> None:
        warning = next(iterate_events(history, "warning_sent"))["warning_sent"]
        warning["assured_kw"] = warning.get("assured_kw", 0) + 1

    @plant_history_error(check_dispatch_figures)
    def overstate_assured_kw_in_warnings(history: DispatchHistory) -> None:
        for agent in history.agents.values():
            for _, warning in agent.warnings:
                warning["assured_kw"] = warning.get("assured_kw", 0) + 1

    @plant_history_error(check_dispatch_figures)
    def understate_remaining_kw_after_call(history: DispatchHistory) -> None:
        delete_events(history, lambda event: "standby_called" in event)

    @plant_history_error(check_standby)
    def never_call_standby(history: DispatchHistory) -> None:
        delete_events(history, lambda event: "standby_called" in event)

    @plant_history_error(check_standby)
    def ignore_silence(history: DispatchHistory) -> None:
        for events in history.valid_bundles.values():
            index = len(select_events_before(events, "acknowledgement_overdue"))
            kinds = {"acknowledgement_overdue", "standby_called", "notice_sent"}
            events[index:] = [each for each in events[index:] if each.keys().isdisjoint(kinds)]

    @plant_history_error(check_standby)
    def call_standby_without_cause(history: DispatchHistory) -> None:
        delete_events(history, lambda event: "acknowledgement_overdue" in event)

    @plant_history_error(check_standby)
    def release_standby_one_second_early(history: DispatchHistory) -> None:
        for event in iterate_events(history, "standby_released"):
            event["time_millis"] -= 1000

    @plant_history_error(check_standby)
    def retain_without_consent(history: DispatchHistory) -> None:
        log = next(each for each in history.logs.values() if each.states[0].standby)
        del log.pledges[min(log.states[0].standby)]["standby"]

    @plant_history_error(check_hard_limits)
    def exceed_max_kw_by_one(history: DispatchHistory) -> None:
        for terms in (each for each in history.round_terms.values() if "max_kw" in each and "standby_kw" in each):
            terms["max_kw"] -= 1

    @plant_history_error(check_hard_limits)
    def ignore_price_limit(history: DispatchHistory) -> None:
        for entry in history.get_entries("submit_pledge"):
            if "max_price_per_mwh" in entry["response"].get("message", ""):
                entry["status"] = 200

    @plant_history_error(check_stand_downs)
    def delay_stand_downs(history: DispatchHistory) -> None:
        shift_feed_entries(history, "notices", "cause", "STAND_DOWN", 5)

    @plant_history_error(check_stand_downs)
    def stand_down_two_seconds_early(history: DispatchHistory) -> None:
        shift_feed_entries(history, "notices", "cause", "STAND_DOWN", -2)

    @plant_history_error(check_stand_downs)
    def omit_stand_down_warnings(history: DispatchHistory) -> None:
        delete_warnings(history, "STAND_DOWN")

    @plant_history_error(check_stand_downs)
    def lose_operator_stand_downs(history: DispatchHistory) -> None:
        delete_events(history, lambda event: "ended_by" in event.get("stood_down", {}))

    @plant_history_error(check_stand_downs)
    def stand_down_above_required_kw(history: DispatchHistory) -> None:
        for terms in (each for each in history.round_terms.values() if "required_kw" in each):
            terms["required_kw"] -= 25

    @plant_history_error(check_stand_downs)
    def continue_below_required_kw(history: DispatchHistory) -> None:
        for terms in (each for each in history.round_terms.values() if "required_kw" in each):
            terms["required_kw"] = terms["target_kw"] + 25

    @plant_history_error(check_acknowledgement_deadlines)
    def delay_acknowledgement_deadlines(history: DispatchHistory) -> None:
        shift_feed_entries(history, "notices", "cause", "UNACKNOWLEDGED", 5)

    @plant_history_error(check_acknowledgement_deadlines)
    def shorten_acknowledgement_deadlines(history: DispatchHistory) -> None:
        shift_feed_entries(history, "notices", "cause", "UNACKNOWLEDGED", -1.5)

    @plant_history_error(check_dispatch_effects)
    def lose_called_effect(history: DispatchHistory) -> None:
        history.effects.remove(
            next(each for each in history.effects if history.final_pledges[each["id"]].get("called"))
        )

    @plant_history_error(check_dispatch_outcomes)
    def release_called_pledge(history: DispatchHistory) -> None:
        next(each for each in history.listed_pledges.values() if each.get("called"))["disposition"] = "SURPLUS"

    @plant_history_error(check_dispatch_liveness)
    def keep_standby_held(history: DispatchHistory) -> None:
        next(each for each in history.final_pledges.values() if each.get("disposition") == "SURPLUS")["disposition"] = (
            "STANDBY"
        )

    @plant_history_error(describe_half_executions)
    def silence_one_plant_without_warning(history: DispatchHistory) -> None:
        log = next(
            each
            for each in reversed(history.logs.values())
            if each.outcome["committed_kw"] == each.terms["target_kw"] and len(each.states[-1].members) > 1
            if all(not (agent := history.agents[key]).notices and not agent.warnings for key in each.states[-1].members)
        )
        history.agents[min(log.states[-1].members)].acknowledgements.clear()


def register_retirement_errors() -> None:
    @plant_history_error(check_retirements)
    def abandon_before_retirement(history: DispatchHistory) -> None:
        next(each for each in history.get_successes("read_round") if each["response"]["status"] == "ABANDONED")[
            "received_at"
        ] = 0

    @plant_history_error(check_retirements)
    def release_abandoned_hold(history: DispatchHistory) -> None:
        history.get_successes("read_abandoned_hold")[0]["response"]["holders"] = []

    @plant_history_error(check_retirements)
    def forget_retirement(history: DispatchHistory) -> None:
        del history.get_successes("read_status")[-1]["response"]["retirements"]

    @plant_history_error(check_retirements)
    def omit_abandonment_warnings(history: DispatchHistory) -> None:
        delete_warnings(history, "PARTLY_ABANDONED")

    @plant_history_error(check_dispatch_effects)
    def issue_abandoned_effect(history: DispatchHistory) -> None:
        pledge_id = next(key for key, each in history.final_pledges.items() if each.get("disposition") == "ABANDONED")
        history.effects.append(history.effects[0] | {"id": pledge_id})

    @plant_history_error(check_dispatch_liveness)
    def keep_abandoned_rounds_open(history: DispatchHistory) -> None:
        for entry in (
            each for each in history.get_successes("read_round") if each["response"]["status"] == "ABANDONED"
        ):
            entry["response"]["status"] = "OPEN"
