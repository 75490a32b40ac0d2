"""Recomputes the hashes by which both sides certify a round, from "Round hashes" in docs/formats.md."""

from collections.abc import Iterator

from history import History, group_by
from receipts import compute_hash
from views import get_summary, is_from_version_6, parse_millis
from wire import ABORT_REASONS, DECIDED_STATUSES, decode_protobuf

SUMMARY_FIELD = 1
TERMS_HASH_FIELD = 21
LINKED_KINDS = ("decided", "settled", "notice_sent", "warning_sent")


def encode_sized(text: str) -> bytes:
    return len(text.encode()).to_bytes(4) + text.encode()


def compute_terms_hash(view: dict) -> bytes:
    times = [parse_millis(each) for each in (view["deadline"], view["window"]["start"], view["window"]["end"])]
    return compute_hash(
        11,
        encode_sized(view["id"]),
        *(each.to_bytes(8) for each in (view["target_kw"], *times)),
        encode_sized(view["product"]),
        round(1000 * float(view["grace"][2:-1])).to_bytes(8),
        (parse_millis(view["decide_by"]) if "decide_by" in view else 0).to_bytes(8),
        view.get("confirm_firm_pledges", True).to_bytes(4),
        view.get("cap_kw", 0).to_bytes(8),
        *map(encode_sized, view.get("audience", [])),
    )


def compute_outcome_hash(view: dict, log_hash: bytes) -> bytes:
    summary = get_summary(view)
    numbers = {name: number for names in (DECIDED_STATUSES, ABORT_REASONS) for number, name in names.items()}
    return compute_hash(
        13,
        compute_terms_hash(view),
        numbers[summary["status"]].to_bytes(4),
        summary.get("committed_kw", 0).to_bytes(8),
        numbers.get(summary.get("abort_reason"), 0).to_bytes(4),
        summary.get("shortfall_kw", 0).to_bytes(8),
        summary["decided_at_millis"].to_bytes(8),
        log_hash,
    )


def find_hash_errors(view: dict, events: list[dict], receipt_messages: list[bytes]) -> Iterator[str]:
    terms_hash, log_hash, decided_hash = compute_terms_hash(view), bytes(32), b""
    for index, event in enumerate(events):
        if not event.keys().isdisjoint(LINKED_KINDS) and event.get("previous_hash") != log_hash:
            yield f"event {index} has another previous_hash"
        log_hash = compute_hash(12, log_hash, event["time_millis"].to_bytes(8), event["bytes"])
        if "decided" in event:
            decided_hash = log_hash
        if "offer_answered" in event and decode_protobuf(event["cause"]["message"]).get(TERMS_HASH_FIELD) != terms_hash:
            yield f"the offer of event {index} has another terms_hash"
        if "applied" in event and event["applied"].get("outcome_hash") != compute_outcome_hash(view, decided_hash):
            yield f"the Applied of event {index} has another outcome_hash"
    for fields in map(decode_protobuf, receipt_messages):
        is_acceptance, outcome = 3 in decode_protobuf(fields.get(3, b"")), decode_protobuf(fields.get(7, b""))
        if is_acceptance and fields.get(TERMS_HASH_FIELD) != terms_hash:
            yield "the receipt of a pledge has another terms_hash"
        if outcome.get(2) and outcome.get(4) != decided_hash:
            yield "the receipt of the outcome has another log_hash"
        if is_from_version_6(view) and outcome.keys() - {SUMMARY_FIELD}:
            yield "the receipt of the outcome has more than the summary"


def check_round_hashes(history: History) -> Iterator[str]:
    """The home and each participant certified the terms that the API reports, and the log up to the decision."""
    receipts = group_by(history.get_certified_messages(), lambda each: each[0]["round"])
    for round_id, events in history.valid_bundles.items():
        messages = [certified.message for _, certified in receipts[round_id]]
        for error in find_hash_errors(history.outcomes[round_id], events, messages):
            yield f"{round_id}: {error}"
