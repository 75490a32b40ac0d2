"""Checks promises 1, 3 and 8 for rounds whose dispositions can change: by a call of standby, or by a retirement."""

import math
from collections.abc import Iterator

from bundles import get_decision
from client import get_error_code
from dispatch_history import CANCELLING_REASONS, DispatchHistory, RoundLog
from history import group_by
from identifiers import get_organization_id
from views import SUMMARY_FIELDS, get_summary, is_decided, parse_window, select_fields
from warning_checks import DELIVERY_SECONDS, compute_served_seconds


def check_dispatch_outcomes(history: DispatchHistory) -> Iterator[str]:
    """Every report has the outcome of the home's bundle. Only a call or a release changes a disposition."""
    for round_id, outcome in history.outcomes.items():
        if round_id not in history.valid_bundles:
            yield f"{round_id} has no valid bundle: {history.bundles.get(round_id)!r}"
        elif get_decision(history.valid_bundles[round_id])[0] != get_summary(outcome):
            yield f"the bundle of {round_id} contradicts {get_summary(outcome)}"
    for entry in filter(is_decided, history.get_successes("read_round", "end_round")):
        round_id, view = entry["round"], entry["response"]
        if select_fields(view, SUMMARY_FIELDS) != select_fields(history.outcomes.get(round_id, {}), SUMMARY_FIELDS):
            yield f"{entry['organization']} reported another outcome of {round_id} than its home: {get_summary(view)}"
        if not (log := history.logs.get(round_id)):
            continue
        is_retired = history.get_retirement_time(entry["organization"], log.home_id) < entry["received_at"]
        for pledge in view["pledges"]:
            member, first = log.states[-1].members.get(pledge["id"]), log.dispositions.get(pledge["id"])
            allowed = {("COMMITTED", member.kw) if member else ("SURPLUS" if first == "STANDBY" else first, None)}
            if first == "STANDBY" and (not member or is_retired) and pledge.get("effect_response") == "DECLINED":
                # The decline consumes the capacity, so no release follows. After a retirement, no call arrives.
                allowed.add(("STANDBY", None))
            elif first == "STANDBY":
                allowed |= set() if entry.get("final") else {("STANDBY", None)}
                allowed |= {("ABANDONED", None)} if is_retired else set()
            if is_retired and entry["organization"] in view.get("abandoned_by", []):
                # Another member forwarded the outcome, which lists no pledge of this one.
                allowed = {("ABANDONED", None)}
            if (reported := (pledge.get("disposition"), pledge.get("committed_kw"))) not in allowed:
                yield f"{entry['organization']} reported {reported} for {pledge['id']}, expected one of {allowed}"


def check_dispatch_effects(history: DispatchHistory) -> Iterator[str]:
    """The feeds hold exactly the committed and the called pledges, unless the owner and the home retired each other."""
    expected = {
        pledge_id: (log.id, member.resource, member.kw, (log.start, log.end))
        for log in history.logs.values()
        for pledge_id, member in log.states[-1].members.items()
    }
    actual = {
        each.get("id") or each["effect_id"]: (
            each["round_id"],
            each["resource"],
            each["kw"],
            parse_window(each["window"]),
        )
        for each in [notice for notice in history.notices if not notice["issued"]] + history.effects
    }
    for pledge_id in sorted(expected.keys() | actual.keys()):
        view = history.final_pledges.get(pledge_id, {})
        is_abandoned = view.get("disposition") == "ABANDONED" or view.get("refusal", {}).get("code") == "INVALID_STATE"
        if (view.get("disposition"), view.get("effect_response")) == ("STANDBY", "DECLINED"):
            # No call arrives after a retirement, which declines the standby that its agent has not declined.
            organization_ids = map(get_organization_id, (pledge_id, view["round_id"]))
            is_abandoned = history.get_retirement_time(*organization_ids) < math.inf
        if actual.get(pledge_id) != (None if is_abandoned else expected.get(pledge_id)):
            yield f"effect {pledge_id} is {actual.get(pledge_id)}, expected {expected.get(pledge_id)}"
    for organization_id, followed_pages in history.pages.items():
        replica_pages = group_by(
            (each for each in history.get_successes("read_feed") if each["organization"] == organization_id),
            lambda entry: entry["replica"],
        )
        for kind in ("notices", "warnings"):
            followed, *feeds = (
                [item for each in pages for item in each["response"].get(kind, [])]
                for pages in (followed_pages, *replica_pages.values())
            )
            if any(feed != feeds[0] or feed[: len(followed)] != followed for feed in feeds):
                yield f"the {kind} of {organization_id} differ between replicas, or from those that its agent read"


def find_unreported_abandonments(history: DispatchHistory, log: RoundLog) -> Iterator[str]:
    members = log.states[-1].members
    abandoned_ids = [each for each in members if history.final_pledges[each].get("disposition") == "ABANDONED"]
    retired_at = min(
        (history.get_retirement_time(get_organization_id(each), log.home_id) for each in abandoned_ids),
        default=math.inf,
    )
    for pledge_id in (each for each in members if get_organization_id(each) != log.home_id):
        agent = history.agents[pledge_id]
        warned_times = [time for time, each in agent.warnings if each["reason"] == "PARTLY_ABANDONED"]
        cancelled_time = agent.get_notice_time(*CANCELLING_REASONS)
        end_time = min(log.end, cancelled_time, *warned_times)
        pages = history.list_pages(get_organization_id(pledge_id), max(retired_at, agent.effect_time), end_time)
        if compute_served_seconds(pages) > DELIVERY_SECONDS:
            yield f"{pledge_id} had no warning PARTLY_ABANDONED after {abandoned_ids} were abandoned at {retired_at:.3f}"
        elif agent.effect and retired_at < log.end and not warned_times and cancelled_time == math.inf:
            # Unlike the time limit above, this also applies if the recorder read the feed too seldom.
            yield f"{pledge_id} never had a warning PARTLY_ABANDONED, although {abandoned_ids} were abandoned"


def check_retirements(history: DispatchHistory) -> Iterator[str]:
    """Only a retirement abandons a round or cancels an effect as RETIRED. No outcome precedes that, and holds stay consumed."""

    def is_retired(entry: dict, other_id: str) -> bool:
        return history.get_retirement_time(entry["organization"], other_id) < entry["received_at"]

    views = group_by(history.get_successes("read_round"), lambda each: (each["round"], each["organization"]))
    for (round_id, organization_id), entries in views.items():
        decided_time = min((each["received_at"] for each in entries if is_decided(each)), default=math.inf)
        for entry in (each for each in entries if each["response"]["status"] == "ABANDONED"):
            if entry["sent_at"] > decided_time and not entry.get("stale"):
                yield f"{organization_id} reported ABANDONED for {round_id} after its outcome"
    for entry in history.get_entries("read_round", "read_pledge", "submit_pledge"):
        view = entry["response"]
        is_abandoned = "ABANDONED" in (view.get("status"), view.get("disposition"))
        is_abandoned |= view.get("decline_cause") == "RETIRED"
        if (is_abandoned or get_error_code(entry) == "INVALID_STATE") and not is_retired(
            entry, get_organization_id(entry["round"])
        ):
            yield f"{entry['organization']} abandoned {entry.get('pledge', entry['round'])} without a retirement"
    for pledge_id, agent in history.agents.items():
        for time, notice in (each for each in agent.notices if each[1].get("cause") == "RETIRED"):
            if history.get_retirement_time(*map(get_organization_id, (pledge_id, notice["round_id"]))) > time:
                yield f"{pledge_id} has cause=RETIRED without a retirement"
    for log in history.logs.values():
        yield from find_unreported_abandonments(history, log)
    for entry in history.get_successes("read_abandoned_hold"):
        pledge = history.final_pledges[entry["pledge"]]
        window = parse_window(history.round_terms[pledge["round_id"]]["window"])
        # A resource names only some of the rounds of one window, and sums the others in a holder without a round.
        consumed_kw = sum(
            each["kw"]
            for each in entry["response"].get("holders", [])
            if each.get("round_id", pledge["round_id"]) == pledge["round_id"] and parse_window(each["window"]) == window
        )
        if consumed_kw < pledge["kw"] and entry["received_at"] < window[1]:
            yield f"the hold of the abandoned {entry['pledge']} was released"
    for entry in (each for each in history.get_successes("read_status") if each.get("final")):
        states = {each["id"]: each["state"] for each in entry["response"].get("retirements", [])}
        if states != (expected := {each: "RETIRED" for each in history.organization_ids if is_retired(entry, each)}):
            yield f"{entry['organization']} ended with the retirements {states}, expected {expected}"


def check_dispatch_liveness(history: DispatchHistory) -> Iterator[str]:
    """After the faults, every round has ended everywhere, no replica has halted, and every audit passes."""
    if not history.effects:
        yield "the history has no effect, so it tests nothing"
    opened_ids = {each["round"] for each in history.get_successes("open_round", "read_round")}
    final_entries = [each for each in history.get_entries("read_round") if each.get("final")]
    for (round_id, organization_id), (*_, entry) in group_by(
        final_entries, lambda each: (each["round"], each["organization"])
    ).items():
        home_id, view = get_organization_id(round_id), entry["response"]
        has_ended = view.get("settled") if organization_id == home_id else is_decided(entry)
        is_retired = history.get_retirement_time(organization_id, home_id) < math.inf
        is_abandoned = is_retired and (entry["status"] == 404 or view.get("status") == "ABANDONED")
        if round_id in opened_ids and not (has_ended or is_abandoned):
            yield f"{round_id} ended at {organization_id} with HTTP {entry['status']} and status={view.get('status')}"
    for pledge_id, view in history.final_pledges.items():
        is_held = view.get("disposition") in (None, "STANDBY") and view.get("effect_response") != "DECLINED"
        if view["status"] == "PENDING" or (view["status"] == "ACCEPTED" and is_held):
            yield f"{pledge_id} ended with {select_fields(view, ('status', 'disposition'))}"
    for entry in history.get_entries("unexpected_exit"):
        yield f"{entry['replica']} exited with {entry['exit_status']} at {entry['time']:.3f}"
    for entry in (each for each in history.get_entries("audit") if each["exit_status"]):
        yield f"troth {' '.join(entry['command'][:2])} exited with {entry['exit_status']}: {entry['output']}"
    operations = ("follow_feed", "read_feed", "read_round", "end_round", "acknowledge_effect", "decline_effect")
    for entry in history.get_entries(*operations, "retire_organization"):
        if entry["status"] in (400, 401, 403, 500):
            yield f"a valid {entry['operation']} at {entry['organization']} returned {entry['response']}"
