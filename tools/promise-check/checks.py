"""One generator of violations for each promise in docs/guarantees.md."""

from collections import Counter

from bundles import get_precommitted_numbers
from client import get_error_code, parse_time
from history import PLEDGE_OPERATIONS, RESPONSE_OPERATIONS, ROUND_OPERATIONS, History, group_by
from identifiers import get_organization_id
from refusal_checks import may_name_ended_pledge
from views import (
    ACKNOWLEDGED_STATUSES,
    CLOCK_TOLERANCE_SECONDS,
    SUMMARY_FIELDS,
    compute_overlap_seconds,
    get_closing_millis,
    get_summary,
    get_terms,
    get_waited_seconds,
    is_decided,
    is_window_too_short,
    parse_window,
    select_fields,
)
from wire import decode_outcome_summary, decode_pledge_terms, decode_protobuf


def check_one_outcome(history):
    """Promise 1: every report of a round gives the same outcome, for a reason that the round's terms allow."""
    cancelled_round_ids = {entry["round"] for entry in history.get_entries("cancel_round")}
    for entry in filter(is_decided, history.get_successes(*ROUND_OPERATIONS)):
        round_id, view = entry["round"], entry["response"]
        reported, expected = (
            select_fields(each, SUMMARY_FIELDS) for each in (view, history.outcomes.get(round_id, {}))
        )
        if reported != expected:
            yield f"{entry['organization']} reported {reported} for {round_id}; its home ended with {expected}"
        if entry["operation"] == "cancel_round" and view.get("abort_reason") != "CANCELLED":
            yield f"the cancellation of {round_id} succeeded with {reported}"
    for entry in history.get_successes(*PLEDGE_OPERATIONS, *ROUND_OPERATIONS):
        for pledge in entry["response"].get("pledges", [entry["response"]]):
            listed = history.listed_pledges.get(pledge["id"], {})
            reported, expected = (select_fields(each, ("disposition", "committed_kw")) for each in (pledge, listed))
            if "disposition" in pledge and reported != expected:
                yield f"{entry['organization']} reported {reported} for {pledge['id']}; its home ended with {expected}"
    for round_id, outcome in history.outcomes.items():
        decided_at, reason = parse_time(outcome["decided_at"]), outcome.get("abort_reason")
        closing_seconds = get_closing_millis(history, outcome) / 1000
        expiry = f"{closing_seconds} s after its deadline"
        is_expired = get_waited_seconds(history, outcome) >= closing_seconds
        if reason == "CANCELLED" and round_id not in cancelled_round_ids:
            yield f"{round_id} is CANCELLED without a request"
        expiry_seconds = get_closing_millis(history, outcome, with_margin=False) / 1000
        if reason == "EXPIRED" and get_waited_seconds(history, outcome) < expiry_seconds:
            yield f"{round_id} is EXPIRED at {outcome['decided_at']}, before {expiry_seconds} s after its deadline"
        is_precommitted = get_precommitted_numbers(history.valid_bundles.get(round_id, []))
        if outcome["status"] == "FINALIZED" and is_expired and not is_precommitted:
            yield f"{round_id} is FINALIZED at {outcome['decided_at']}, but it expired {expiry}"
        if reason != "CANCELLED" and decided_at < history.get_deadline(round_id):
            yield f"{round_id} was decided at {outcome['decided_at']}, before its deadline"


def get_progress(entry):
    """Ranks the state that a response shows. No round or pledge ever returns to a lower rank."""
    view = entry["response"]
    if entry["status"] == 404:
        # A request that awaited a retired home gets 404, whose message has the pledge's final disposition.
        is_abandoned = view.get("message", "").startswith("the round's home was retired before its answer arrived")
        return 3 + 4 if is_abandoned else 0
    status_rank = {"OPEN": 1, "CLOSING": 2, "FINALIZED": 3, "ABORTED": 3, "PENDING": 1, "ACCEPTED": 2}.get(
        view["status"], 3
    )
    return status_rank + 4 * ("disposition" in view or view.get("settled", False))


def denies_acceptance(earlier: dict, later: dict) -> bool:
    """Returns whether `later` reports that the home never answered the offer that `earlier` shows as accepted."""
    is_unanswered = "may have counted the pledge" in later["response"].get("message", "")
    return is_unanswered and earlier["response"].get("status") == "ACCEPTED"


def check_durability(history):
    """Promise 2, and linearizable reads: what one replica has reported, every later response still shows."""
    entries = [
        each for each in history.get_entries(*PLEDGE_OPERATIONS, *ROUND_OPERATIONS) if each["status"] in (200, 202, 404)
    ]
    for key, group in group_by(entries, lambda each: (each["organization"], each.get("pledge", each["round"]))).items():
        for later in (each for each in group if not each.get("stale")):
            previous = [each for each in group if each["received_at"] < later["sent_at"]]
            denied = [each for each in previous if denies_acceptance(each, later)]
            earlier = max(denied or previous, key=get_progress, default=later)
            if denied or get_progress(earlier) > get_progress(later):
                yield (
                    f"{key}: {later['operation']} at {later['replica']} returned HTTP {later['status']} "
                    f"{later['response'].get('status')} at {later['received_at']:.3f}, after {earlier['operation']} at "
                    f"{earlier['replica']} had returned {earlier['response'].get('status', earlier['status'])} "
                    f"at {earlier['received_at']:.3f}"
                )


def check_atomic_effects(history):
    """Promise 3: the feeds hold exactly the committed pledges of the finalized rounds.

    A notice stands for an effect that was cancelled. `check_notices` judges its reason.
    """
    expected_effects = {}
    for round_id, outcome in history.outcomes.items():
        window = parse_window(history.round_terms[round_id]["window"])
        for pledge in (each for each in outcome["pledges"] if each.get("disposition") == "COMMITTED"):
            expected_effects[pledge["id"]] = (round_id, pledge["resource"], pledge["committed_kw"], window)
            if outcome["status"] != "FINALIZED":
                yield f"{pledge['id']} is COMMITTED in {round_id}, which is {outcome['status']}"
    effects = {
        each.get("id") or each["effect_id"]: (
            each["round_id"],
            each["resource"],
            each["kw"],
            parse_window(each["window"]),
        )
        for each in [notice for notice in history.notices if not notice["issued"]] + history.effects
    }
    for effect_id in sorted(expected_effects.keys() | effects.keys()):
        if effects.get(effect_id) != expected_effects.get(effect_id):
            yield f"effect {effect_id} is {effects.get(effect_id)}, expected {expected_effects.get(effect_id)}"


def compute_declined_kw(history: History, entry: dict, window: dict) -> int:
    """Returns the declined kW in `window` that a change of capacity before the read `entry` may have disregarded."""
    changes = (each for each in history.resource_writes[entry["resource"]] if "schedule" in each["request"])
    if not any(each["sent_at"] < entry["received_at"] for each in changes):
        return 0
    return sum(
        history.get_consumed_range(key)[1]
        for key, pledge in history.listed_pledges.items()
        if pledge["resource"] == entry["resource"]
        and compute_overlap_seconds(history.round_terms[pledge["round_id"]]["window"], window)
        and any(each["sent_at"] < entry["received_at"] for each in history.declines[key])
    )


def check_no_double_count(history):
    """Promise 4: effects and declined holds fit each resource's capacity at every instant, and its energy budgets."""
    consumers = {
        key: {
            **each,
            "kw": history.get_consumed_range(key)[0],
            "window": history.round_terms[each["round_id"]]["window"],
        }
        for key, each in history.listed_pledges.items()
    } | {each["id"]: each for each in history.effects}
    for resource_id, effects in group_by(consumers.values(), lambda effect: effect["resource"]).items():
        terms = history.resource_terms[resource_id]
        intervals = [(*parse_window(effect["window"]), effect["kw"]) for effect in effects]
        for instant, _, _ in intervals:
            total_kw = sum(kw for start, end, kw in intervals if start <= instant < end)
            if total_kw > terms["capacity_kw"]:
                yield f"{resource_id} has effects of {total_kw} kW at {instant}, capacity_kw={terms['capacity_kw']}"
        for budget in terms.get("energy_budgets", []):
            energy_kwh = (
                sum(each["kw"] * compute_overlap_seconds(each["window"], budget["period"]) for each in effects) / 3600
            )
            if energy_kwh > budget["energy_kwh"]:
                yield f"{resource_id} has effects of {energy_kwh} kWh in {budget}"
    for entry in history.get_successes("read_resource"):
        for interval in entry["response"].get("escrow", []):
            excess_kw = interval["committed_kw"] + interval["firm_kw"] + interval["locked_kw"] - interval["capacity_kw"]
            if excess_kw > 0 and excess_kw > compute_declined_kw(history, entry, interval["window"]):
                yield f"{entry['resource']} reported {interval}"


def check_acknowledged_is_counted(history):
    """Promise 5: an acknowledged pledge or withdrawal is in the outcome, and only the deadline makes one late."""
    for entry in history.get_successes(*PLEDGE_OPERATIONS):
        view, listed = entry["response"], history.listed_pledges.get(entry["pledge"], {})
        if view["status"] in ACKNOWLEDGED_STATUSES and get_terms(view) != get_terms(listed):
            yield f"{entry['pledge']} was acknowledged as {get_terms(view)}, listed as {listed}"
        if view["status"] == "WITHDRAWN" and listed.get("disposition") != "WITHDRAWN":
            yield f"{entry['pledge']} was withdrawn, but has disposition={listed.get('disposition')}"
    for entry in history.get_entries("submit_pledge", "withdraw_pledge"):
        early_seconds = history.get_deadline(entry["round"]) - entry["received_at"]
        if get_error_code(entry) == "DEADLINE_PASSED" and early_seconds > CLOCK_TOLERANCE_SECONDS:
            yield f"{entry['pledge']} was refused as late {early_seconds:.3f} s before its deadline"
    withdrawals = group_by(history.get_entries("withdraw_pledge"), lambda entry: entry["pledge"])
    replaced_ids = {pledge.get("replaces") for pledge in history.listed_pledges.values()}
    for pledge_id, pledge in history.listed_pledges.items():
        latest_time = history.get_deadline(pledge["round_id"]) + CLOCK_TOLERANCE_SECONDS
        if not any(entry["sent_at"] < latest_time for entry in history.submissions[pledge_id]):
            yield f"{pledge_id} is in the outcome, but was not sent before its deadline"
        is_withdrawn = pledge.get("disposition") == "WITHDRAWN"
        may_be_withdrawn = any(
            each["sent_at"] < latest_time and each["status"] != 409 for each in withdrawals[pledge_id]
        )
        if is_withdrawn != (pledge_id in replaced_ids) and not (is_withdrawn and may_be_withdrawn):
            yield f"{pledge_id} has disposition={pledge.get('disposition')}, which its requests contradict"
    for entry, certified in history.get_certified_messages():
        if "pledge" in entry:
            answer = decode_protobuf(decode_protobuf(certified.message)[3])
            is_timely = answer[5] / 1000 < history.get_deadline(entry["round"])
            if (3 in answer and not is_timely) or (get_error_code(entry) == "DEADLINE_PASSED" and is_timely):
                yield f"the home's answer to {entry['pledge']} at time_millis={answer[5]} contradicts the deadline"
        if certified.block_time > entry["received_at"] + CLOCK_TOLERANCE_SECONDS:
            yield f"{certified.sender} had block time {certified.block_time} at {entry['received_at']:.3f}"


def check_exactly_once(history):
    """Promise 6: a name takes effect once, with one body, and never after a refusal. Every replica has one feed."""
    for round_id, outcome in history.outcomes.items():
        if len({pledge["id"] for pledge in outcome["pledges"]}) != outcome["pledge_count"]:
            yield f"{round_id} has pledge_count={outcome['pledge_count']}, which is not its number of distinct pledges"
    for pledge_id, entries in history.submissions.items():
        listed = get_terms(history.listed_pledges.get(pledge_id, {}))
        matches = [each for each in entries if get_terms(each["request"]) == listed]
        if pledge_id in history.listed_pledges and not any(each["status"] not in (400, 403, 404) for each in matches):
            yield f"{pledge_id} is in the outcome as {listed}, which no admitted request sent"
        for entry in entries:
            if entry["status"] == 409 and entry in matches:
                yield f"{pledge_id} was refused with {get_error_code(entry)}, but is in the outcome"
            if entry["status"] == 200 and entry not in matches:
                yield f"{pledge_id} succeeded with {entry['request']}, but the outcome has {listed}"
    for effect_id, count in Counter(effect["id"] for effect in history.effects).items():
        if count > 1:
            yield f"effect {effect_id} is in the feed {count} times"
    for (organization_id, replica_id), feed in history.feeds.items():
        if feed != history.organization_feeds[organization_id]:
            yield f"the feed of {organization_id}:{replica_id} differs from another replica's"
    for organization_id, pages in group_by(
        history.get_successes("follow_feed"), lambda each: each["organization"]
    ).items():
        followed = [effect for page in pages for effect in page["response"]["effects"]]
        if followed != history.organization_feeds.get(organization_id, [])[: len(followed)]:
            yield f"the effects that {organization_id} delivered during the run are not a prefix of its final feed"


def describe_certified_message(message):
    fields = decode_protobuf(message)
    if 3 in fields:
        answer = decode_protobuf(fields[3])
        return (
            fields[1].decode(),
            answer[1].decode(),
            3 in answer,
            decode_pledge_terms(answer[2]) if 3 in answer else None,
        )
    return fields[1].decode(), decode_outcome_summary(decode_protobuf(fields[7])[1])


def describe_response(entry):
    view, round_name = entry["response"], entry["round"].split(":")[1]
    if "pledge" in entry:
        is_accepted = view["status"] in ACKNOWLEDGED_STATUSES
        return round_name, entry["pledge"].split(":")[1], is_accepted, get_terms(view) if is_accepted else None
    return round_name, get_summary(view)


def check_verifiable(history):
    """Promise 7: receipts verify and say what their responses say, no two contradict, and the audit commands pass."""
    for entry in history.get_successes("submit_pledge", "read_round"):
        if (entry["response"]["status"] == "ACCEPTED" or is_decided(entry)) and "receipt" not in entry["response"]:
            yield f"{entry['operation']} of {entry['response']['id']} at {entry['organization']} has no receipt"
    for entry, result in history.receipts:
        if isinstance(result, Exception):
            yield f"the receipt of {entry['response']['id']} is invalid: {result!r}"
    headers, messages = {}, {}
    for entry, certified in history.get_certified_messages():
        proven = (certified.sender, certified.receiver, *describe_certified_message(certified.message))
        claimed = (get_organization_id(entry["round"]), entry["organization"], *describe_response(entry))
        if proven != claimed:
            yield f"a receipt proves {proven}, but its response says {claimed}"
        if headers.setdefault((certified.sender, certified.height), certified.header) != certified.header:
            yield f"{certified.sender} certified two headers at height={certified.height}"
        position = (certified.sender, certified.receiver, certified.sequence)
        if messages.setdefault(position, certified.message) != certified.message:
            yield f"two messages are certified at (sender, receiver, sequence)={position}"
    audits = history.get_entries("audit")
    for command in {"verify", "replay", "cross-check"} - {entry["command"][1] for entry in audits}:
        yield f"troth audit {command} did not run"
    for entry in audits:
        if entry["exit_status"] != 0:
            yield f"{entry['command']} exited with {entry['exit_status']}: {entry['output']}"


def is_invalid_opening(entry: dict) -> bool:
    """An outage can delay an open_round past its own deadline."""
    return entry["operation"] == "open_round" and (
        is_window_too_short(entry["request"])
        or entry["received_at"] > parse_time(entry["request"]["deadline"]) - CLOCK_TOLERANCE_SECONDS
    )


def check_liveness(history):
    """Promise 8: faults only delay. Afterwards every round is settled, no escrow is left, and no replica has halted."""
    if not history.effects:
        yield "the history has no effect, so it tests nothing"
    for round_id in {entry["round"] for entry in history.get_successes(*ROUND_OPERATIONS)}:
        missing_ids = [each for each in history.get_audience(round_id) if (round_id, each) not in history.final_reads]
        if missing_ids or not history.outcomes[round_id].get("settled"):
            yield f"{round_id} is not settled; organizations without its outcome: {missing_ids}"
    final_entries = [entry for entry in history.get_entries("read_pledge", "read_resource") if entry.get("final")]
    for (operation, key), group in group_by(
        final_entries, lambda each: (each["operation"], each.get("pledge") or each["resource"])
    ).items():
        status, view = group[-1]["status"], group[-1]["response"]
        if status not in (200, 404) or view.get("status") == "PENDING" or view.get("change_pending"):
            yield f"the last {operation} of {key} returned HTTP {status} with status={view.get('status')}"
        for holder in (each for each in view.get("holders", []) if not each.get("committed")):
            yield f"{key} is still held by {holder}"
    for entry in history.get_entries("unexpected_exit"):
        yield f"{entry['replica']} exited with {entry['exit_status']} at {entry['time']:.3f}"
    for entry in history.get_entries(
        *PLEDGE_OPERATIONS,
        *ROUND_OPERATIONS,
        "follow_feed",
        "read_feed",
        "follow_round_feed",
        "read_round_feed",
        "read_resource",
        "write_resource",
        "change_capacity",
        "move_budget",
        "read_round_as_agent",
        *RESPONSE_OPERATIONS,
        "revoke_token",
    ):
        is_expected = entry["status"] == 400 and (is_invalid_opening(entry) or may_name_ended_pledge(history, entry))
        if entry["status"] in (400, 401, 403, 500) and not is_expected:
            yield f"a valid {entry['operation']} at {entry['organization']} returned {entry['response']}"
