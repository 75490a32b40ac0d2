"""Checks what docs/protocol.md and docs/api.md promise of declines, notices, expiry and settlement."""

import math
from collections import Counter
from collections.abc import Iterator

import bundles
from clearing_checks import get_called_members
from client import UNKNOWN_RESULT_STATUSES, get_error_code
from history import PLEDGE_OPERATIONS, RESPONSE_OPERATIONS, History, group_by
from identifiers import get_organization_id
from oracle import get_total_kw, solve_conditions
from views import CLOCK_TOLERANCE_SECONDS, is_from_version_4, parse_millis, select_fields

UNDELIVERED_RESPONSES = ("DECLINED", "EXPIRED")
OVERDUE_DECLINE_VERSION = 3


def is_refusal_justified(history: History, entry: dict) -> bool:
    """The workload declines only accepted pledges, and only after their last change."""
    if get_error_code(entry) == "NOT_FOUND":
        return history.listed_pledges[entry["pledge"]].get("disposition") not in ("COMMITTED", "DECLINED")
    is_early = entry["sent_at"] < history.get_deadline(entry["round"]) + CLOCK_TOLERANCE_SECONDS
    is_expired = history.get_effect_response(entry["pledge"]) == "EXPIRED"
    return get_error_code(entry) == "INVALID_STATE" and (is_early or is_expired)


def list_report_times(events: list[dict], pledge_id: str) -> list[float]:
    """Returns the home's block times of the owner's reports that it applied the effect's outcome or activation."""
    numbers = {number for number, each in bundles.get_pledge_ids(events).items() if each == pledge_id}
    if numbers.isdisjoint(bundles.get_deferred_numbers(events)):
        owner_id = get_organization_id(pledge_id)
        reports = [each for each in events if "applied" in each and each["cause"]["sender"] == owner_id]
    else:
        reports = [each for each in events if numbers & set(bundles.list_numbers([each], "activation_applied"))]
    return [each["time_millis"] / 1000 for each in reports]


def may_be_overdue(history: History, pledge_id: str) -> bool:
    """Replicas decline an issued effect that they certified after its window. Nobody can have seen it within the window."""
    round_id = next((each["round_id"] for each in history.effects if each["id"] == pledge_id), None)
    if history.outcomes.get(round_id, {}).get("rules_version", 1) < OVERDUE_DECLINE_VERSION:
        return False
    observation_times = [
        each["received_at"]
        for each in history.get_successes("follow_feed", "read_feed", "filter_feed")
        if any(effect["id"] == pledge_id for effect in each["response"]["effects"])
    ]
    observation_times += [
        each["received_at"]
        for each in history.get_successes(*PLEDGE_OPERATIONS, *RESPONSE_OPERATIONS)
        if each["pledge"] == pledge_id and each["response"].get("effect_issued")
    ]
    # A round settles only after the owner has certified the effect.
    observation_times += [
        each["received_at"]
        for each in history.get_successes("read_round")
        if each["round"] == round_id and each["response"].get("settled")
    ]
    # A home applies another organization's messages only with their certificate, but its own before that.
    if round_id in history.valid_bundles and get_organization_id(pledge_id) != get_organization_id(round_id):
        observation_times += list_report_times(history.valid_bundles[round_id], pledge_id)
    end_seconds = parse_millis(history.round_terms[round_id]["window"]["end"]) / 1000
    return min(observation_times) >= end_seconds - CLOCK_TOLERANCE_SECONDS


def check_declines(history: History) -> Iterator[str]:
    """A decline is allowed from the deadline on and is final. If it is in time, the pledge is left out."""
    issued_ids = {effect["id"] for effect in history.effects}
    for entry in history.get_entries("decline_effect"):
        pledge_id = entry["pledge"]
        if entry["status"] not in (200, *UNKNOWN_RESULT_STATUSES) and not is_refusal_justified(history, entry):
            yield f"the decline of {pledge_id} got {entry['response']}"
        if entry["status"] != 200:
            continue
        if entry["received_at"] < history.get_deadline(entry["round"]) - CLOCK_TOLERANCE_SECONDS:
            yield f"{pledge_id} was declined at {entry['received_at']:.3f}, before its deadline"
        if history.get_effect_response(pledge_id) != "DECLINED":
            yield f"the decline of {pledge_id} is lost"
        if pledge_id in issued_ids and not entry["response"].get("effect_issued"):
            yield f"the effect of {pledge_id} was issued after its decline"
    for pledge_id, listed in history.listed_pledges.items():
        response = history.get_effect_response(pledge_id)
        was_requested = any(each["status"] in (200, *UNKNOWN_RESULT_STATUSES) for each in history.declines[pledge_id])
        if "DECLINED" in (response, listed.get("disposition")) and not (
            was_requested or may_be_overdue(history, pledge_id)
        ):
            yield f"{pledge_id} is DECLINED without a request"
        if response in UNDELIVERED_RESPONSES and listed.get("effect_response") != response:
            yield f"{pledge_id} is {response}, but its home has effect_response={listed.get('effect_response')}"
    for entry in history.get_successes("acknowledge_effect"):
        if entry["pledge"] not in issued_ids or history.get_effect_response(entry["pledge"]) in (None, "EXPIRED"):
            yield f"the acknowledgement of {entry['pledge']} is lost, or its effect was not issued"
    for events in history.valid_bundles.values():
        timely = bundles.get_undelivered_numbers(bundles.select_events_before(events, "decided", "precommitted"))
        undecided = bundles.get_undelivered_numbers(bundles.select_events_before(events, "decided"))
        for number, (pledge_id, _, disposition) in bundles.get_decision(events)[1].items():
            if not (number in timely) <= (disposition == "DECLINED") <= (number in undecided):
                yield f"{pledge_id} has disposition={disposition}, which the time of its decline contradicts"


def find_notice_errors(history: History, outcome: dict, notices_by_id: dict, issued_ids: set[str]) -> Iterator[str]:
    terms, called = history.round_terms[outcome["id"]], get_called_members(history, outcome)
    delivered = {
        key: each for key, each in called.items() if history.get_effect_response(key) not in UNDELIVERED_RESPONSES
    }
    holding = solve_conditions(delivered)
    remaining_kw = get_total_kw(holding)
    for organization_id in history.get_audience(outcome["id"]):
        reported = history.final_reads.get((outcome["id"], organization_id), {}).get("remaining_kw")
        if reported != (expected := remaining_kw if delivered != called else None):
            yield f"{outcome['id']} has remaining_kw={reported} at {organization_id}, expected {expected}"
    for pledge_id, member in called.items():
        is_issued, response = pledge_id in issued_ids, history.get_effect_response(pledge_id)
        # The order of the declines determines which further notices a pledge got before its last one.
        allowed = {"TARGET_LOST"} if is_issued and remaining_kw < terms["target_kw"] else set()
        if pledge_id in holding:
            required = allowed
        elif pledge_id in delivered:
            required = {"CONDITION_LOST"}
        else:
            required = {response}
            if pledge_id not in solve_conditions(delivered | {pledge_id: member}):
                allowed.add("CONDITION_LOST")
        reasons = Counter(each["reason"] for each in notices_by_id[pledge_id])
        if not Counter(required) <= reasons <= Counter(required | allowed):
            yield f"{pledge_id} has the notices {dict(reasons)}, expected {required} and at most {allowed} more"
        for view in (history.final_pledges.get(pledge_id, {}), history.listed_pledges[pledge_id]):
            if pledge_id in delivered and view.get("condition_lost", False) == (pledge_id in holding):
                yield f"{pledge_id} has condition_lost={view.get('condition_lost')}"
        for notice in notices_by_id[pledge_id]:
            expected = {
                "round_id": outcome["id"],
                "resource": member.resource,
                "kw": member.kw,
                "issued": is_issued,
                "target_kw": terms["target_kw"],
            }
            # `check_remaining_kw` recomputes the lower bounds of version 4.
            min_kw = 0 if is_from_version_4(outcome) else remaining_kw
            is_in_range = min_kw <= notice["remaining_kw"] <= outcome["committed_kw"]
            if select_fields(notice, expected) != expected or not is_in_range:
                yield f"{notice} contradicts {expected}, or remaining_kw={remaining_kw} at the end"


def check_notices(history: History) -> Iterator[str]:
    """Each feed has exactly the notices that follow from the declined and expired pledges, after their effects."""
    notices_by_id = group_by(history.notices, lambda notice: notice["effect_id"])
    issued_ids = {effect["id"] for effect in history.effects}
    for pledge_id in notices_by_id:
        if history.listed_pledges.get(pledge_id, {}).get("disposition") != "COMMITTED":
            yield f"{pledge_id} has a notice, but is not committed"
    for outcome in history.outcomes.values():
        yield from find_notice_errors(history, outcome, notices_by_id, issued_ids)
    for (organization_id, replica_id), notices in history.notice_feeds.items():
        if notices != history.organization_notices[organization_id]:
            yield f"the notices of {organization_id}:{replica_id} differ from another replica's"
    for resource_id, pages in group_by(history.get_successes("filter_feed"), lambda each: each["resource"]).items():
        expected = [each for each in history.notices if each["resource"] == resource_id]
        if [notice for page in pages for notice in page["response"]["notices"]] != expected:
            yield f"the notices with resource={resource_id} differ from the whole feed"
    for organization_id, pages in group_by(
        history.get_successes("follow_feed"), lambda each: each["organization"]
    ).items():
        followed, followed_ids = [], set()
        for page in (each["response"] for each in pages):
            followed += page["notices"]
            followed_ids.update(effect["id"] for effect in page["effects"])
            for notice in (
                each for each in page["notices"] if each["issued"] and each["effect_id"] not in followed_ids
            ):
                yield f"the notice of {notice['effect_id']} preceded its effect"
        if followed != history.organization_notices.get(organization_id, [])[: len(followed)]:
            yield f"the notices that {organization_id} delivered during the run are not a prefix of its final feed"


def find_due_intervals(events: list[dict]) -> dict[str, tuple[float, float]]:
    """Returns the earliest and the latest block time, in milliseconds, at which each effect can have been due."""
    pledge_ids, tolerance_millis = bundles.get_pledge_ids(events), 1000 * CLOCK_TOLERANCE_SECONDS
    applied_millis = {
        event["cause"]["sender"]: event["applied"]["time_millis"] for event in events if "applied" in event
    }
    intervals = {key: (applied_millis[get_organization_id(key)],) * 2 for key in pledge_ids.values()}
    for number in bundles.get_deferred_numbers(events):
        times = [
            event["time_millis"]
            for event in events
            for kind in ("activated", "activation_applied")
            if number in bundles.list_numbers([event], kind)
        ]
        intervals[pledge_ids[number]] = (
            min(times, default=math.inf) - tolerance_millis,
            max(times, default=-math.inf) + tolerance_millis,
        )
    return intervals


def check_expiry(history: History) -> Iterator[str]:
    """An effect expires if and only if it is due after its window, and is `late` if it is issued after the start."""
    effects = {each["id"]: each for each in history.effects}
    for round_id, events in history.valid_bundles.items():
        start_millis, end_millis = (
            parse_millis(history.round_terms[round_id]["window"][each]) for each in ("start", "end")
        )
        for pledge_id, (earliest, latest) in find_due_intervals(events).items():
            is_expired = history.get_effect_response(pledge_id) == "EXPIRED"
            if (is_expired and latest < end_millis) or (
                pledge_id in effects and (is_expired or earliest >= end_millis)
            ):
                yield f"{pledge_id} was due from {earliest} to {latest}, with end={end_millis} and expired={is_expired}"
            if pledge_id in effects:
                is_late, view = effects[pledge_id]["late"], history.final_pledges.get(pledge_id, {})
                if not (earliest > start_millis) <= is_late == view.get("late", False) <= (latest > start_millis):
                    yield f"{pledge_id} was due from {earliest} to {latest}, with start={start_millis}, late={is_late}"


def check_settlement(history: History) -> Iterator[str]:
    """A settled round has issued or cancelled every effect."""
    settlements = group_by(
        (each for each in history.get_successes("read_round") if each["response"].get("settled")),
        lambda each: each["round"],
    )
    issued_ids = {effect["id"] for effect in history.effects}
    for entry in history.get_successes(*PLEDGE_OPERATIONS, *RESPONSE_OPERATIONS):
        view, pledge_id = entry["response"], entry["pledge"]
        if (
            pledge_id in history.listed_pledges
            and any(each["received_at"] < entry["sent_at"] for each in settlements[entry["round"]])
            and ("disposition" not in view or view.get("effect_issued", False) != (pledge_id in issued_ids))
        ):
            yield f"{pledge_id} had {select_fields(view, ('disposition', 'effect_issued'))} after its round settled"
    for round_id, events in history.valid_bundles.items():
        earlier = bundles.select_events_before(events, "settled")
        numbers = set(bundles.get_deferred_numbers(events)) - bundles.get_undelivered_numbers(earlier)
        numbers -= {*bundles.list_numbers(earlier, "activation_applied"), *bundles.list_numbers(earlier, "notice_sent")}
        if numbers:
            yield f"{round_id} settled before the effects with the numbers {sorted(numbers)} were issued or cancelled"
