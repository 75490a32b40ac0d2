"""Checks what docs/api.md promises of warnings and `assured_kw`, by what agents read while their windows passed."""

import itertools
import math
from collections.abc import Iterator

from dispatch_history import CANCELLING_REASONS, DispatchHistory, RoundLog
from identifiers import get_organization_id
from oracle import get_total_kw, solve_conditions
from views import is_from_version_4

# The time allowed from an event at a healthy home to a healthy owner's feed.
DELIVERY_SECONDS = 3
# The time until an owner detects an outage of the home, or the home one of an owner, on a link without delay.
DETECTION_SECONDS = 12
# A longer interval between two answers of a feed is an outage of that organization, or of the replica that was asked.
MAX_PAGE_GAP_SECONDS = 1
CUT_KINDS = ("cut_organization", "cut_inbound", "cut_outbound")


def compute_served_seconds(pages: list[dict]) -> float:
    """Returns for how long a feed answered, from the first of the consecutive `pages` to the last."""
    gaps = (second["sent_at"] - first["sent_at"] for first, second in itertools.pairwise(pages))
    return sum(each for each in gaps if each <= MAX_PAGE_GAP_SECONDS)


def is_cut_off(faults: list[dict], owner_id: str, home_id: str, time: float) -> bool:
    return owner_id != home_id and any(
        each["kind"] in CUT_KINDS and each["started_at"] < time < each["time"] for each in faults
    )


def list_cut_off_owners(history: DispatchHistory, log: RoundLog, time: float) -> set[str]:
    """Returns the owners that a home of rules version 5 cannot reach at `time`, by the injected faults alone."""
    if log.outcome.get("rules_version", 1) < 5:
        return set()
    return {
        owner_id
        for owner_id in {get_organization_id(each) for each in log.states[-1].members}
        if is_cut_off(history.list_faults({owner_id, log.home_id}, time, time), owner_id, log.home_id, time)
    }


def find_risk(log: RoundLog, pledge_id: str, time: float, cut_off_ids: set[str]) -> str | None:
    """Returns why the home must warn the pledge's agent at `time`, or notify it."""
    state = log.get_state(time)
    overdue_ids = [
        key
        for key, sent_time in state.sent_times.items()
        if key not in state.get_confirmed_ids() or get_organization_id(key) in cut_off_ids
        if sent_time + log.get_warning_timeout_seconds(sent_time) < time
    ]
    holding = state.solve_without(overdue_ids)
    if pledge_id not in holding:
        if pledge_id in state.acknowledged and get_organization_id(pledge_id) in state.unreachable_owners:
            return None  # The owner's own probes decide, and may have been answered first.
        return "its own effect"
    return "the target" if get_total_kw(holding) < log.terms["target_kw"] else None


def check_warnings(history: DispatchHistory) -> Iterator[str]:
    """An agent whose effect or target is at risk, or whose home is cut off, reads a warning or a notice in time."""
    for log in (each for each in history.logs.values() if is_from_version_4(each.outcome)):
        for pledge_id in log.states[-1].members:
            agent, owner_id = history.agents[pledge_id], get_organization_id(pledge_id)
            faults = history.list_faults({owner_id, log.home_id}, log.states[0].time, log.end)
            cancelled_time, target_lost_time = (
                agent.get_notice_time(*CANCELLING_REASONS),
                agent.get_notice_time("TARGET_LOST"),
            )
            unwarned_pages: list[dict] = []
            for page in history.list_pages(owner_id, agent.effect_time, min(cancelled_time, log.end)):
                risk = None
                if not agent.has_risk_warning(page["received_at"]):
                    cut_off_ids = list_cut_off_owners(history, log, page["sent_at"] - DETECTION_SECONDS)
                    cut_off_ids &= list_cut_off_owners(history, log, page["sent_at"])
                    risk = find_risk(log, pledge_id, page["sent_at"], cut_off_ids)
                    if risk == "the target" and target_lost_time <= page["received_at"]:
                        risk = None
                    if is_cut_off(faults, owner_id, log.home_id, page["sent_at"]):
                        risk = risk or "the link to its home"
                unwarned_pages = [*unwarned_pages, page] if risk else []
                if (seconds := compute_served_seconds(unwarned_pages)) > DELIVERY_SECONDS:
                    first_time = unwarned_pages[0]["sent_at"]
                    has_fault = history.list_faults({owner_id, log.home_id}, first_time, page["sent_at"])
                    if not has_fault or seconds > DELIVERY_SECONDS + DETECTION_SECONDS:
                        yield f"{pledge_id} had no warning about {risk} for {seconds:.1f} s from {first_time:.3f}"
                        break


def check_warning_causes(history: DispatchHistory) -> Iterator[str]:
    """The home warns only after the timeout, and a warning whose cause has ended is cleared."""
    for log in history.logs.values():
        decided_time, steps = log.states[0].time, log.list_steps("warning_sent")
        if steps and steps[0][2].time < decided_time + min(1, log.get_warning_timeout_seconds(decided_time)) - 0.002:
            yield f"{log.id} warned at {steps[0][2].time}, before its timeout"
        for event, _, after in steps:
            live_ids = after.members.keys() - after.cancelled - after.get_confirmed_ids()
            notified = [each for _, _, each in log.list_steps("notice_sent") if each.time < after.time] or log.states[
                :1
            ]
            if (after.cancelled, after.members) != (notified[-1].cancelled, notified[-1].members):
                # The notice of this change waits for a call.
                live_ids |= after.standby
            named_ids = set(event["warning_sent"].get("unconfirmed_organizations", []))
            if not named_ids <= {get_organization_id(each) for each in live_ids}:
                yield f"{log.id} named {sorted(named_ids)} as unconfirmed, but only {sorted(live_ids)} are"
        for _, before, after in log.list_steps("owner_reachability_changed"):
            for owner_id in after.unreachable_owners - before.unreachable_owners:
                has_fault = history.list_faults({owner_id, log.home_id}, after.time - DETECTION_SECONDS, after.time)
                if not has_fault and history.get_retirement_time(log.home_id, owner_id) > after.time + DELIVERY_SECONDS:
                    yield f"{log.id} counted {owner_id} as unreachable at {after.time:.3f} without a fault"
        state = log.states[-1]
        is_retired = any(history.get_retirement_time(log.home_id, each) < math.inf for each in log.terms["audience"])
        if state.members.keys() <= state.acknowledged | state.cancelled and not is_retired:
            for pledge_id in state.members.keys() - state.cancelled:
                warning = history.agents[pledge_id].get_warning(math.inf)
                if warning.get("reason") in ("UNACKNOWLEDGED", "CONDITION_AT_RISK", "TARGET_AT_RISK"):
                    yield f"{pledge_id} keeps the warning {warning['reason']}, although every effect is acknowledged"


def compute_max_assured_kw(history: DispatchHistory, log: RoundLog, owner_id: str, entry: dict) -> int:
    """Counts the effects whose acknowledgement had been sent, unless `owner_id` had confirmed their decline."""
    members = {
        key: member
        for key, member in log.states[-1].members.items()
        if any(each["sent_at"] < entry["received_at"] for each in history.agents[key].acknowledgements)
        if get_organization_id(key) != owner_id
        or not any(
            each["status"] == 200 and each["received_at"] < entry["sent_at"] for each in history.agents[key].declines
        )
    }
    return get_total_kw(solve_conditions(members))


def check_dispatch_figures(history: DispatchHistory) -> Iterator[str]:
    """`assured_kw` and `remaining_kw` are exact in the home's log, and no view or warning overstates `assured_kw`."""
    for log in history.logs.values():
        remaining_kw = get_total_kw(log.states[0].members)
        for event, _, after in log.steps:
            if "notice_sent" in event:
                remaining_kw = get_total_kw(after.solve_without())
                if event["notice_sent"].get("remaining_kw", 0) != remaining_kw:
                    yield f"{log.id} sent the Notice {event['notice_sent']}, expected remaining_kw={remaining_kw}"
            elif "warning_sent" in event:
                # A call raises the figure of a Warning only after its Notice.
                if event["warning_sent"].get("assured_kw", 0) != (kw := min(after.get_assured_kw(), remaining_kw)):
                    yield f"{log.id} sent the Warning {event['warning_sent']}, expected assured_kw={kw}"
        if log.outcome.get("assured_kw", kw := log.states[-1].get_assured_kw()) != kw:
            yield f"{log.id} ended with assured_kw={log.outcome['assured_kw']}, expected {kw}"
    views = [(each, each["organization"], each["response"]) for each in history.get_successes("read_round")]
    # A warning has the figure of its own block, which can precede a decline.
    views += [
        (each, "", view)
        for each in history.get_successes("follow_feed")
        for view in each["response"].get("warnings", [])
    ]
    for entry, owner_id, view in views:
        if "assured_kw" not in view:
            continue
        round_id = view.get("round_id") or view["id"]
        log = history.logs.get(round_id)
        if view["assured_kw"] > (max_kw := compute_max_assured_kw(history, log, owner_id, entry) if log else -1):
            yield (
                f"{entry['operation']} at {entry['organization']} has assured_kw={view['assured_kw']} for "
                f"{round_id} at {entry['received_at']:.3f}, expected at most {max_kw}"
            )
