"""One generator of violations for each further promise in docs/api.md, docs/conditions.md and docs/audit.md."""

import math
from collections import Counter
from collections.abc import Iterator

import bundles
from client import UNKNOWN_RESULT_STATUSES, get_error_code, is_name_bound
from history import History, group_by
from identifiers import get_organization_id
from probes import STALE_TOKEN_SECONDS
from views import (
    CLOCK_TOLERANCE_SECONDS,
    SUMMARY_FIELDS,
    get_summary,
    get_terms,
    is_decided,
    is_from_version_4,
    is_from_version_6,
    parse_window,
    select_fields,
)

# A view of a resource leaves out its later intervals.
MAX_ESCROW_INTERVALS = 1000


def get_known_results(history, *operations):
    return [entry for entry in history.get_entries(*operations) if entry["status"] not in UNKNOWN_RESULT_STATUSES]


def get_answer(entry):
    """What every repeat of a request must return. The receipt of a round appears only with its outcome."""
    receipt = entry["response"].get("receipt") if "pledge" in entry else None
    return entry["status"], get_error_code(entry), receipt and receipt["message"]["message"]


def check_names(history):
    """A bound name gives the same answer to the same request, and ID_CONFLICT to any other, at any age."""
    entries = get_known_results(history, "submit_pledge", "repeat_pledge", "open_round", "repeat_round")
    for name, group in group_by(entries, lambda entry: entry.get("pledge", entry["round"])).items():
        first = min(filter(is_name_bound, group), key=lambda entry: entry["received_at"], default=None)
        if first is None:
            continue
        for entry in (each for each in group if each["status"] in (200, 409) or each["sent_at"] > first["received_at"]):
            is_same_request = (entry["round"], entry["request"]) == (first["round"], first["request"])
            expected = get_answer(first) if is_same_request else (409, "ID_CONFLICT", None)
            if get_answer(entry) != expected:
                yield f"{name} at {entry['replica']} returned {get_answer(entry)}, expected {expected}"


def check_resource_writes(history):
    """An abandoned PUT never overwrites a later one, a refused one never takes effect, and versions never go back."""
    operations = ("write_resource", "read_written_resource")
    for resource_id, entries in group_by(history.get_entries(*operations), lambda entry: entry["resource"]).items():
        possible_capacities, latest = {0}, (0, 0)
        # A resource has one client, so each request was sent after the one before it had returned or been abandoned.
        for entry in sorted(entries, key=lambda each: each["sent_at"]):
            request, response = entry["request"] or {}, entry["response"]
            if request and entry["status"] != 409:
                possible_capacities.add(request["capacity_kw"])
            if entry["status"] not in (200, 404):
                continue
            capacity_kw, version = current = response.get("capacity_kw", 0), response.get("version", 0)
            is_newer = capacity_kw > latest[0] and version > latest[1]
            if capacity_kw not in possible_capacities or not (is_newer or (current == latest and not request)):
                yield f"{resource_id} had (capacity_kw, version)={current} at {entry['sent_at']:.3f}, after {latest}"
            if request and request.get("if_version", 0) != version - 1:
                yield f"{resource_id} has version={version} after a PUT with if_version={request.get('if_version')}"
            latest = current


def check_tokens(history):
    """A token is valid from its creation until its revocation, on every replica."""
    entries = [
        each for each in history.get_entries("create_token", "revoke_token", "use_token") if "token_name" in each
    ]
    for key, group in group_by(entries, lambda entry: (entry["organization"], entry["token_name"])).items():
        changes = [each for each in group if each["operation"] != "use_token"]
        for use in (each for each in group if each["operation"] == "use_token"):
            last = max((each for each in changes if each["sent_at"] < use["sent_at"]), key=lambda each: each["sent_at"])
            expected = 200 if last["operation"] == "create_token" else 401
            if last["status"] == 200 and use["status"] not in (expected, *UNKNOWN_RESULT_STATUSES):
                yield f"{key} got HTTP {use['status']} at {use['replica']} after {last['operation']}"


def check_stale_tokens(history: History) -> Iterator[str]:
    """Even a replica that is cut off refuses a token's stale reads from STALE_TOKEN_SECONDS after its revocation."""
    revocation_times = {
        (each["organization"], each["token_name"]): each["received_at"]
        for each in history.get_successes("revoke_token")
    }
    for use in get_known_results(history, "use_token_stale"):
        key = (use["organization"], use["token_name"])
        elapsed_seconds = use["sent_at"] - revocation_times.get(key, math.inf)
        if use["status"] != 401 and elapsed_seconds >= STALE_TOKEN_SECONDS:
            yield f"{key} got HTTP {use['status']} at {use['replica']} {elapsed_seconds:.3f} s after its revocation"


def check_cancellations(history):
    """A cancellation is refused only by a round that is decided otherwise, or before version 4 by one that will finalize."""
    reads = group_by(history.get_successes("read_round"), lambda entry: (entry["round"], entry["organization"]))
    for entry in (each for each in get_known_results(history, "cancel_round") if each["status"] != 200):
        round_id = entry["round"]
        outcome = history.outcomes.get(round_id, {})
        is_early = entry["received_at"] < history.get_deadline(round_id) - CLOCK_TOLERANCE_SECONDS
        if get_error_code(entry) != "ROUND_DECIDED" or is_early or outcome.get("abort_reason") == "CANCELLED":
            yield f"the cancellation of {round_id} got {entry['response']} at {entry['received_at']:.3f}"
        was_undecided = any(
            each["sent_at"] > entry["received_at"] and not each.get("stale") and not is_decided(each)
            for each in reads[round_id, entry["organization"]]
        )
        if was_undecided and (is_from_version_4(outcome) or outcome.get("status") != "FINALIZED"):
            yield f"{round_id} refused a cancellation while it was undecided, and is {outcome.get('status')}"


def find_commitment_errors(history: History, entry: dict, pledges: list[dict]) -> Iterator[str]:
    """Compares a resource's view with its `pledges`. Past commitments may have been pruned."""
    consumers = [
        (*parse_window(history.round_terms[each["round_id"]]["window"]), history.get_consumed_range(each["id"]))
        for each in pledges
    ]
    intervals = [(*parse_window(each["window"]), each["committed_kw"]) for each in entry["response"].get("escrow", [])]
    for instant, _, _ in intervals if len(intervals) == MAX_ESCROW_INTERVALS else intervals + consumers:
        reported = sum(kw for start, end, kw in intervals if start <= instant < end)
        least, most = (sum(kw[bound] for start, end, kw in consumers if start <= instant < end) for bound in (0, 1))
        if instant > entry["received_at"] and not least <= reported <= most:
            yield f"{entry['resource']} has committed_kw={reported} at {instant}, expected {least} to {most}"


def check_agent_views(history: History) -> Iterator[str]:
    """An agent sees only its own pledges, and gets the outcome's receipt unless that has details of another's."""
    for entry in filter(is_decided, history.get_successes("read_round_as_agent")):
        view, outcome = entry["response"], history.outcomes[entry["round"]]
        pledges = [each for each in outcome["pledges"] if get_organization_id(each["id"]) == entry["organization"]]
        own_ids = [each["id"] for each in pledges if each["resource"].endswith("-resource-0")]
        # From rules version 6, the receipt has only the summary.
        is_withheld = not is_from_version_6(outcome) and any(
            "reason" in each or "taken_by" in each or each.get("committed_kw", each["kw"]) != each["kw"]
            for each in pledges
            if each["id"] not in own_ids
        )
        reported = (
            [each["id"] for each in view.get("pledges", [])],
            "pledges_filtered" in view,
            "receipt_withheld" in view,
            "receipt" in view,
        )
        if reported != (expected := (own_ids, True, is_withheld, not is_withheld)):
            yield f"{entry['round']} has (pledges, filtered, withheld, receipt)={reported}, expected {expected}"


def check_final_views(history):
    """After the faults, the filtered feeds, commitments and lists of rounds agree with the outcomes."""
    effects_by_resource = group_by(history.effects, lambda effect: effect["resource"])
    for resource_id, pages in group_by(history.get_successes("filter_feed"), lambda each: each["resource"]).items():
        if [effect for page in pages for effect in page["response"]["effects"]] != effects_by_resource[resource_id]:
            yield f"the feed with resource={resource_id} differs from the whole feed"
    pledges_by_resource = group_by(history.listed_pledges.values(), lambda pledge: pledge["resource"])
    for entry in (each for each in history.get_successes("read_resource") if each.get("final")):
        yield from find_commitment_errors(history, entry, pledges_by_resource[entry["resource"]])
    for entry in history.get_entries("list_rounds"):
        listed = Counter((each["id"], *select_fields(each, SUMMARY_FIELDS).values()) for each in entry["rounds"])
        expected = Counter(
            (round_id, *select_fields(outcome, SUMMARY_FIELDS).values())
            for round_id, outcome in history.outcomes.items()
            if entry["organization"] in history.get_audience(round_id)
        )
        if listed != expected:
            yield (
                f"the decided rounds at {entry['organization']}:{entry['replica']} lack {list(expected - listed)[:3]} "
                f"and have in excess {list(listed - expected)[:3]}"
            )


def check_bundles(history):
    """Every round's bundle verifies and proves the outcome that clients saw, in which each precommit is committed."""
    for round_id, outcome in history.outcomes.items():
        events = history.bundles.get(round_id, LookupError("it was not exported"))
        if isinstance(events, Exception):
            yield f"the bundle of {round_id} is invalid: {events!r}"
            continue
        summary, pledges = bundles.get_decision(events)
        listed = [(each["id"], get_terms(each), each.get("disposition")) for each in outcome["pledges"]]
        if (summary, list(pledges.values())) != (get_summary(outcome), listed):
            yield f"the bundle of {round_id} proves {summary} {pledges}, but the API reported {listed}"
        for pledge_id, terms, _ in (pledges[number] for number in bundles.get_precommitted_numbers(events)):
            if history.listed_pledges.get(pledge_id, {}).get("committed_kw") != terms["kw"]:
                yield f"{pledge_id} was precommitted, but is not committed in full"
