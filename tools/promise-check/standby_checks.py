"""Checks what docs/standby.md promises of standby, hard limits, stand-downs and acknowledgement deadlines."""

import itertools
import math
from collections.abc import Iterator
from dataclasses import replace

from client import UNKNOWN_RESULT_STATUSES, parse_time
from dispatch_history import CANCELLING_REASONS, DispatchHistory, HomeState, RoundLog
from history import group_by
from identifiers import get_organization_id
from oracle import get_total_kw, solve_conditions
from views import CLOCK_TOLERANCE_SECONDS, select_fields
from warning_checks import DELIVERY_SECONDS, compute_served_seconds

MARGIN_SECONDS = 5
STAND_DOWN_LEAD_SECONDS = 30


def get_price(log: RoundLog, pledge_id: str) -> int:
    return log.pledges[pledge_id].get("price_per_mwh", 0)


def get_min_kw(log: RoundLog, pledge_id: str) -> int:
    return log.pledges[pledge_id].get("min_kw", log.pledges[pledge_id]["kw"])


def get_call_limit(log: RoundLog, state: HomeState) -> float:
    return -math.inf if state.stand_down_at <= log.start else min(log.end, state.stand_down_at) - MARGIN_SECONDS


def list_certain_standby(log: RoundLog, state: HomeState) -> list[str]:
    """Returns the standby that nothing keeps the home from calling: no condition, time limit or timed-out owner."""
    timed_out_owner_ids = {get_organization_id(each) for each in state.timed_out}
    return [
        each
        for each in state.standby
        if "condition" not in log.pledges[each] and get_organization_id(each) not in timed_out_owner_ids
        if state.time < get_call_limit(log, state)
    ]


def list_fitting_standby(log: RoundLog, state: HomeState) -> list[str]:
    """A call can restore conditions, so the room under `max_kw` is that beside every uncancelled member."""
    live_kw = sum(each.kw for key, each in state.members.items() if key not in state.cancelled)
    room_kw = log.terms.get("max_kw", math.inf) - live_kw
    return [each for each in list_certain_standby(log, state) if get_min_kw(log, each) <= room_kw]


def find_retention_errors(log: RoundLog) -> Iterator[str]:
    state, standby_kw = log.states[0], log.terms.get("standby_kw", 0)
    retained = {each: log.create_member(each) for each in state.standby}
    holding = solve_conditions(state.members | retained)
    for pledge_id in (each for each in retained if not log.pledges[each].get("standby") or each not in holding):
        yield f"{pledge_id} is STANDBY without its consent or its condition"
    highest_price = max((get_price(log, each) for each in retained), default=-math.inf)
    cheaper = {key: each for key, each in retained.items() if get_price(log, key) < highest_price}
    if retained and get_total_kw(solve_conditions(state.members | cheaper)) >= get_total_kw(state.members) + standby_kw:
        yield f"{log.id} retains {get_total_kw(retained)} kW, more than standby_kw={standby_kw} needs"
    for pledge_id, pledge in log.pledges.items():
        # The home is always fresh.
        is_eligible = pledge.get("standby") and "condition" not in pledge and pledge_id.startswith(f"{log.home_id}:")
        is_needed = get_total_kw(retained) < standby_kw or get_price(log, pledge_id) < highest_price
        if is_eligible and is_needed and log.dispositions[pledge_id] == "SURPLUS":
            yield f"{pledge_id} is SURPLUS, expected STANDBY"


def find_call_errors(log: RoundLog, call: dict, before: HomeState, after: HomeState) -> Iterator[str]:
    called_ids, target_kw, holding = log.get_ids(call["numbers"]), log.terms["target_kw"], after.solve_without()
    for pledge_id in called_ids:
        is_in_range = get_min_kw(log, pledge_id) <= after.members[pledge_id].kw <= log.pledges[pledge_id]["kw"]
        if not (is_in_range and pledge_id in before.standby and pledge_id in holding):
            yield f"{pledge_id} was called for {after.members[pledge_id].kw} kW, against its terms or its disposition"
    for pledge_id in log.get_ids(call.get("displaced_numbers", [])).intersection(before.solve_without()):
        yield f"{log.id} displaced {pledge_id}, whose condition was true"
    # The condition of a pledge in the same call is no reason for it.
    earlier_ids = {key for key, each in after.solve_expected().items() if each.counted_kw and key not in called_ids}
    restoring_ids = {each for each in called_ids if not earlier_ids <= after.solve_expected([each]).keys()}
    if not restoring_ids and (
        before.get_expected_kw() >= target_kw or all(after.get_expected_kw([each]) >= target_kw for each in called_ids)
    ):
        yield f"{log.id} called {sorted(called_ids)}, but target_kw={target_kw} needs fewer"
    if after.time >= get_call_limit(log, after):
        yield f"{log.id} called standby at {after.time}, too close to its end"
    if call.get("remaining_kw", 0) != get_total_kw(holding):
        yield f"{log.id} logged the call {call}, expected remaining_kw={get_total_kw(holding)}"
    if not (after.silent or after.timed_out or "max_kw" in log.terms):
        for called_id, unused_id in itertools.product(called_ids, list_certain_standby(log, after)):
            # A cheaper pledge may stay on standby if it cannot replace the dearer one, and the call restores the target.
            can_replace = after.get_expected_kw([called_id]) + log.pledges[unused_id]["kw"] >= target_kw
            can_replace &= called_id not in restoring_ids
            is_needed = can_replace or after.get_expected_kw() < target_kw
            if is_needed and get_price(log, unused_id) < get_price(log, called_id):
                yield f"{log.id} called price_per_mwh={get_price(log, called_id)} before the cheaper {unused_id}"


def find_served_time(history: DispatchHistory, log: RoundLog, start: float, seconds: float) -> float:
    """Returns when the home's feed has answered for `seconds` since `start`. Its running clock has advanced as far."""
    pages, served_seconds = history.list_pages(log.home_id, start, log.end), 0.0
    for first, second in itertools.pairwise(pages):
        served_seconds += compute_served_seconds([first, second])
        if served_seconds > seconds:
            return second["sent_at"]
    return log.end


def find_missing_calls(history: DispatchHistory, log: RoundLog) -> Iterator[str]:
    """A call is due `DELIVERY_SECONDS` after a notice or a timeout, which this derives from the times alone."""
    silence_times = {
        key: find_served_time(history, log, each, get_silence_seconds(log, each))
        for key, each in log.states[-1].sent_times.items()
    }
    for time in {*silence_times.values(), *(after.time for _, _, after in log.list_steps("notice_sent"))}:
        due_time = find_served_time(history, log, time, DELIVERY_SECONDS)
        state, later = log.get_state(time), replace(log.get_state(due_time), time=due_time)
        silent_ids = [key for key in state.members.keys() - later.acknowledged if silence_times[key] <= time]
        unused_ids = sorted(set(list_fitting_standby(log, state)).intersection(list_fitting_standby(log, later)))
        is_needed = (
            state.members == later.members and get_total_kw(state.solve_without(silent_ids)) < log.terms["target_kw"]
        )
        # Under `max_kw`, a call waits for a round trip, which an outage of an owner lengthens.
        # A conditional pledge waits for an overdue owner too.
        reads_freshness = "max_kw" in log.terms or any("condition" in log.pledges[each] for each in state.standby)
        may_wait = reads_freshness and history.list_faults(log.terms["audience"], time, due_time)
        if is_needed and unused_ids and not may_wait:
            yield f"{log.id} misses its target at {time:.3f} without the silent {silent_ids}, but did not call {unused_ids}"


def check_standby(history: DispatchHistory) -> Iterator[str]:
    """The home retains the cheapest consenting surplus, calls it exactly when it is needed, and holds it until the end."""
    for log in history.logs.values():
        yield from find_retention_errors(log)
        target_kw = log.terms["target_kw"]
        for event, before, after in log.list_steps("standby_called"):
            yield from find_call_errors(log, event["standby_called"], before, after)
        for _, before, after in log.list_steps("notice_sent"):
            # Standby that fits only once the notice has cancelled other effects must follow it, which `find_missing_calls` requires.
            if get_total_kw(after.solve_without()) < target_kw and (unused_ids := list_fitting_standby(log, before)):
                yield f"{log.id} reported its target as lost at {after.time}, but did not call {unused_ids}"
        for _, before, after in log.list_steps("standby_released"):
            if after.time < get_call_limit(log, before):
                yield f"{log.id} released its standby at {after.time}, before {get_call_limit(log, before)}"
        for event, _, after in log.list_steps("acknowledgement_overdue"):
            for pledge_id in log.get_ids(event["acknowledgement_overdue"]["numbers"]):
                if after.time < log.states[0].time + get_silence_seconds(log, after.sent_times[pledge_id]) - 0.002:
                    yield f"{pledge_id} counts as silent at {after.time}, before its timeout"
        if log.states[0].standby:
            yield from find_missing_calls(history, log)


def get_acknowledgement_seconds(log: RoundLog) -> float:
    return float(log.terms["acknowledge_within"][2:-1]) if "acknowledge_within" in log.terms else math.inf


def get_silence_seconds(log: RoundLog, sent_time: float) -> float:
    if "acknowledge_within" in log.terms:
        return get_acknowledgement_seconds(log) + MARGIN_SECONDS
    return max(MARGIN_SECONDS, min(15, (log.start - sent_time) / 2))


def check_hard_limits(history: DispatchHistory) -> Iterator[str]:
    """No log, view or feed exceeds `max_kw`, and no pledge above the price limit or outside the zones is admitted."""
    cancelled_ids = {each["effect_id"] for each in history.notices if each["reason"] in CANCELLING_REASONS}
    effects_by_round = group_by(history.effects, lambda each: each["round_id"])
    for log in (each for each in history.logs.values() if "max_kw" in each.terms):
        if (kw := max(get_total_kw(each.solve_without()) for each in log.states)) > log.terms["max_kw"]:
            yield f"the log of {log.id} has {kw} kW in force, max_kw={log.terms['max_kw']}"
        if (kw := sum(each["kw"] for each in effects_by_round[log.id] if each["id"] not in cancelled_ids)) > log.terms[
            "max_kw"
        ]:
            yield f"{log.id} has uncancelled effects of {kw} kW, max_kw={log.terms['max_kw']}"
    for entry in history.get_successes("read_round"):
        amounts = select_fields(entry["response"], ("committed_kw", "remaining_kw", "assured_kw"))
        if max(each or 0 for each in amounts.values()) > history.round_terms[entry["round"]].get("max_kw", math.inf):
            yield f"{entry['organization']} reported {amounts} for {entry['round']}, above its max_kw"
    for entry in history.get_successes("submit_pledge"):
        terms, pledge = history.round_terms[entry["round"]], entry["request"]
        zone = history.resource_terms[pledge["resource"]]["zone"]
        if pledge["price_per_mwh"] > terms.get("max_price_per_mwh", math.inf) or zone not in terms.get("zones", [zone]):
            yield f"{entry['pledge']} was admitted against max_price_per_mwh or zones"


def find_order_errors(log: RoundLog, requests: list[dict]) -> Iterator[str]:
    required_kw, latest_time = log.terms.get("required_kw", 0), log.start - STAND_DOWN_LEAD_SECONDS
    for event, before, after in log.list_steps("stood_down"):
        if after.stand_down_at >= before.stand_down_at:
            yield f"{log.id} moved its stand-down from {before.stand_down_at} to {after.stand_down_at}"
        if "ended_by" in event["stood_down"]:
            times = [parse_time(each["request"]["at"]) if "at" in each["request"] else 0 for each in requests]
            if not any(
                math.isclose(max(each, after.time), after.stand_down_at, abs_tol=0.002, rel_tol=0) for each in times
            ):
                yield f"{log.id} stands down at {after.stand_down_at}, which no operator requested"
            continue
        # Under `max_kw`, any one pledge that fits is a lower bound of the best call.
        if "max_kw" in log.terms:
            live_kw = sum(each.kw for key, each in before.members.items() if key not in before.cancelled)
            room_kw = log.terms["max_kw"] - live_kw
            added_kw = max(
                (min(room_kw, log.pledges[each]["kw"]) for each in list_fitting_standby(log, before)), default=0
            )
        else:
            added_kw = sum(log.pledges[each]["kw"] for each in list_certain_standby(log, before))
        if after.time > latest_time or get_total_kw(before.solve_without()) + added_kw >= required_kw:
            yield f"{log.id} stood down at {after.time} without cause, required_kw={required_kw}"
    for _, _, after in log.list_steps("notice_sent"):
        is_due = after.time <= latest_time and get_total_kw(after.solve_without()) < required_kw
        if is_due and after.stand_down_at > after.time:
            yield f"{log.id} has less than required_kw={required_kw} at {after.time}, but did not stand down"
    for entry in (each for each in requests if each["status"] == 200):
        requested_at = parse_time(entry["request"]["at"]) if "at" in entry["request"] else 0
        if log.states[-1].stand_down_at > max(requested_at, entry["received_at"] + CLOCK_TOLERANCE_SECONDS):
            yield f"the stand-down {entry['request']} of {log.id} is lost"


def check_stand_downs(history: DispatchHistory) -> Iterator[str]:
    """A stand-down has a cause, is never lost, and each owner announces it and then declines its effects on time."""
    requests = group_by(history.get_entries("end_round"), lambda each: each["round"])
    for log in history.logs.values():
        yield from find_order_errors(log, requests[log.id])
        stand_down_at = log.states[-1].stand_down_at
        confirmed_times = {
            event["cause"]["sender"]: after.time
            for event, _, after in log.list_steps("stand_down_confirmed")
            if event["stand_down_confirmed"]["at_millis"] / 1000 == stand_down_at
        }
        for pledge_id in log.states[-1].members:
            agent, owner_id = history.agents[pledge_id], get_organization_id(pledge_id)
            cancelled_time = agent.get_notice_time(*CANCELLING_REASONS)
            for time, notice in agent.notices:
                if notice.get("cause") == "STAND_DOWN" and time < stand_down_at - CLOCK_TOLERANCE_SECONDS:
                    yield f"{pledge_id} was stood down at {time:.3f}, expected {stand_down_at}"
            if stand_down_at == math.inf or history.get_retirement_time(owner_id, log.home_id) < math.inf:
                continue
            if owner_id not in confirmed_times:
                if cancelled_time == math.inf:
                    yield f"{owner_id} never confirmed the stand-down of {log.id}"
                continue
            known_time = max(confirmed_times[owner_id], min(agent.effect_time, cancelled_time))
            pages = history.list_pages(owner_id, max(stand_down_at, known_time), min(cancelled_time, log.end))
            is_lost = cancelled_time == math.inf and max(stand_down_at, known_time) < log.end - CLOCK_TOLERANCE_SECONDS
            if compute_served_seconds(pages) > DELIVERY_SECONDS or (
                is_lost and not history.list_faults([owner_id], stand_down_at, log.end)
            ):
                yield f"{pledge_id} was cancelled at {cancelled_time:.3f}, but its round stood down at {stand_down_at}"
            # Each of these linearizable reads follows the owner's confirmation.
            for page in history.list_pages(owner_id, known_time + CLOCK_TOLERANCE_SECONDS, stand_down_at)[:1]:
                announced_at = agent.get_warning(page["received_at"]).get("stand_down_at")
                is_announced = announced_at and parse_time(announced_at) == stand_down_at
                if cancelled_time > page["received_at"] and not is_announced:
                    yield f"{pledge_id} has a warning with stand_down_at={announced_at}, expected {stand_down_at}"


def check_acknowledgement_deadlines(history: DispatchHistory) -> Iterator[str]:
    """Exactly the effects that miss `acknowledge_within` are declined for that, and every other decline has a cause."""
    for log in history.logs.values():
        within_seconds, state = get_acknowledgement_seconds(log), log.states[-1]
        for event, before, after in log.list_steps("acknowledgement_timed_out"):
            is_early = after.time < log.states[0].time + within_seconds + MARGIN_SECONDS - 0.002
            has_report = before.acknowledged & log.get_ids(event["acknowledgement_timed_out"]["numbers"])
            if is_early or has_report or after.time > log.start - STAND_DOWN_LEAD_SECONDS:
                yield f"{log.id} logged {event['acknowledgement_timed_out']} as timed out at {after.time}"
        for pledge_id, sent_time in state.sent_times.items():
            agent = history.agents[pledge_id]
            for time, notice in (each for each in agent.notices if each[1]["reason"] == "DECLINED"):
                is_early = time < sent_time + within_seconds - CLOCK_TOLERANCE_SECONDS
                is_acknowledged = agent.get_acknowledged_time() < math.inf
                if (
                    notice.get("cause") == "UNACKNOWLEDGED"
                    and pledge_id not in state.timed_out
                    and (is_early or is_acknowledged)
                ):
                    yield f"{pledge_id} has cause=UNACKNOWLEDGED at {time:.3f}, although its deadline was not missed"
                is_requested = any(each["status"] in (200, *UNKNOWN_RESULT_STATUSES) for each in agent.declines)
                # A home cannot derive this loss, so the owner declines the effect directly behind its CONDITION_LOST.
                is_requested |= (
                    notice.get("decline_reason", "").endswith("as reported by a member that has retired the home")
                    and agent.get_notice_time("CONDITION_LOST") <= time
                    and any(
                        history.get_retirement_time(each, log.home_id) <= time
                        for each in log.terms["audience"]
                        if each != get_organization_id(pledge_id)
                    )
                )
                if "cause" not in notice and not is_requested and agent.effect_time < log.end - CLOCK_TOLERANCE_SECONDS:
                    yield f"{pledge_id} is DECLINED without a request"
                if any(each["status"] == 200 and each["sent_at"] > time for each in agent.acknowledgements):
                    yield f"{pledge_id} was acknowledged after its decline"
            # An owner that retired the home before the outcome or the call arrived has no effect to cancel.
            is_committed = history.final_pledges[pledge_id].get("disposition") == "COMMITTED"
            is_declined = any(each["status"] == 200 for each in agent.declines)
            if is_committed and is_declined and agent.get_notice_time("DECLINED") == math.inf:
                yield f"the decline of {pledge_id} has no notice"
            due_time = agent.effect_time + within_seconds
            if all(each["sent_at"] > due_time + CLOCK_TOLERANCE_SECONDS for each in agent.acknowledgements):
                end_time = min(agent.get_notice_time(*CANCELLING_REASONS), log.end)
                if (
                    compute_served_seconds(history.list_pages(get_organization_id(pledge_id), due_time, end_time))
                    > DELIVERY_SECONDS
                ):
                    yield f"{pledge_id} was not declined at {due_time:.3f}, when acknowledge_within had elapsed"
