"""Checks the entries of record_retirement.py against "Retirement" in docs/protocol.md."""

from collections.abc import Iterator

from checks import check_durability, find_receipt_errors
from clearing_checks import find_outcome_errors
from history import History, group_by
from identifiers import get_organization_id
from views import get_summary, is_decided


def list_final_reads(history: History) -> list[dict]:
    """Returns the last attempt of each survivor's final read of each round."""
    entries = (each for each in history.get_entries("read_round") if each.get("final"))
    return list({(each["round"], each["organization"]): each for each in entries}.values())


def get_home_pledges(history: History) -> dict[str, dict]:
    """Returns the pledges of the outcomes that homes reported, the lost home included, by id."""
    return {
        pledge["id"]: pledge
        for entry in filter(is_decided, history.get_successes("read_round"))
        if entry["organization"] == get_organization_id(entry["round"])
        for pledge in entry["response"]["pledges"]
    }


def check_retired_outcomes(whole_history: History) -> Iterator[str]:
    """A survivor reports the outcome that the home certified, or ABANDONED if the lost home's did not reach it."""
    history = whole_history.retirement
    [loss] = history.get_entries("loss")
    yield from find_receipt_errors(history)
    yield from check_durability(history)
    decisions = group_by(filter(is_decided, history.get_successes("read_round")), lambda each: each["round"])
    for round_id, entries in decisions.items():
        if any(get_summary(each["response"]) != get_summary(entries[0]["response"]) for each in entries):
            yield f"{round_id} has two outcomes"
    backed_up_ids = {
        entry["round"]
        for entry, certified in history.get_certified_messages()
        if is_decided(entry) and certified.height <= loss["backup"]["height"]
    }
    for entry in (each for each in history.get_successes("read_round") if each["response"]["status"] == "ABANDONED"):
        round_id, reader_id = entry["round"], entry["organization"]
        if get_organization_id(round_id) != loss["lost_id"] or entry.get("precedes_retirement"):
            yield f"{reader_id} abandoned {round_id} without retiring its home"
        if any(each["organization"] == reader_id for each in decisions[round_id]):
            yield f"{reader_id} reported both an outcome and ABANDONED for {round_id}"
        if reader_id in loss["importer_ids"] and round_id in backed_up_ids:
            yield f"{reader_id} abandoned {round_id}, whose outcome was in the backup"


def check_retired_escrow(whole_history: History) -> Iterator[str]:
    """Whatever the lost home may have committed stays consumed, and only a known commitment has an effect."""
    history = whole_history.retirement
    home_pledges = get_home_pledges(history)
    statuses = {
        (each["round"], each["organization"]): each["response"].get("status") for each in list_final_reads(history)
    }
    feed_ids = [each["id"] for each in history.effects]
    feed_ids += {each["effect_id"] for each in history.notices if not each["issued"]}
    for entry in history.get_successes("submit_pledge"):
        status = history.final_pledges.get(entry["pledge"], {}).get("status")
        expected_statuses = ("ACCEPTED",) if entry["status"] == 200 else ("ACCEPTED", "REFUSED")
        if (entry["round"], entry["organization"]) in statuses and status not in expected_statuses:
            yield f"{entry['pledge']} got HTTP {entry['status']}, and ended with status={status}"
    for pledge_id, view in history.final_pledges.items():
        disposition, home_view = view.get("disposition"), home_pledges.get(pledge_id, {})
        if feed_ids.count(pledge_id) != (disposition == "COMMITTED"):
            yield f"{pledge_id} has disposition={disposition}, and {feed_ids.count(pledge_id)} effects or cancellations"
        if statuses[view["round_id"], get_organization_id(pledge_id)] != "ABANDONED":
            if disposition == "ABANDONED" or disposition != home_view.get("disposition", disposition):
                yield f"{pledge_id} has disposition={disposition}, and {home_view.get('disposition')} at its home"
            continue
        was_held = view["escrow"] == "FIRM" and any(
            each["status"] in (200, 202) for each in history.submissions[pledge_id]
        )
        if (was_held or "committed_kw" in home_view) and view.get("consumed_kw") != view["kw"]:
            yield f"{pledge_id} may be committed with kw={view['kw']}, but has consumed_kw={view.get('consumed_kw')}"
        if view["status"] == "ACCEPTED" and disposition != "ABANDONED":
            yield f"{pledge_id} has disposition={disposition} in an abandoned round"
    pledges = group_by(history.final_pledges.values(), lambda each: (each["round_id"], get_organization_id(each["id"])))
    capacities = {get_organization_id(key): terms["capacity_kw"] for key, terms in history.resource_terms.items()}
    for entry in history.get_successes("read_resource"):
        key = entry["round"], entry["organization"]
        consumed_kw = sum(each.get("committed_kw", 0) + each.get("consumed_kw", 0) for each in pledges[key])
        if entry["response"]["free_kw"] != capacities[entry["organization"]] - consumed_kw:
            yield f"the window of {key} has free_kw={entry['response']['free_kw']}, with {consumed_kw} kW consumed"


def check_retired_waits(whole_history: History) -> Iterator[str]:
    """Nothing waits for the lost organization, the others' rounds close without it, and the audit commands pass."""
    history = whole_history.retirement
    [loss] = history.get_entries("loss")
    final_reads = list_final_reads(history)
    for entry in final_reads:
        round_id, view = entry["round"], entry["response"]
        if round_id in history.outcomes:
            has_ended = is_decided(entry) and history.outcomes[round_id].get("settled")
        else:
            has_ended = is_decided(entry) or view.get("status") == "ABANDONED" or entry["status"] == 404
        if not has_ended or view.get("waiting_for"):
            yield f"{round_id} is {view.get('status')} at {entry['organization']}, waiting_for={view.get('waiting_for')}"
    waiting_ids = {
        each["round"]
        for each in history.get_successes("read_round")
        if each.get("precedes_retirement") and each["organization"] == get_organization_id(each["round"])
        if not is_decided(each)
    }
    for round_id, outcome in history.outcomes.items():
        yield from (f"{round_id}: {error}" for error in find_outcome_errors(history, round_id, outcome))
        for pledge in outcome["pledges"]:
            is_lost = get_organization_id(pledge["id"]) == loss["lost_id"]
            if not (is_lost and round_id in waiting_ids) <= (pledge["disposition"] == "ABANDONED") <= is_lost:
                yield f"{pledge['id']} has disposition={pledge['disposition']} at its home"
    if not waiting_ids or all(each["response"].get("status") != "ABANDONED" for each in final_reads):
        yield "no round waited for the lost organization, or none was abandoned, so the retirement tests too little"
    audits = history.get_entries("audit")
    if all(each["command"][1] != "cross-check" for each in audits):
        yield "troth audit cross-check did not run after the retirement"
    for entry in (each for each in audits if each["exit_status"]):
        yield f"{entry['command']} exited with {entry['exit_status']}: {entry['output']}"
