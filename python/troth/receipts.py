"""Offline checks that a receipt proves the pledge or the outcome that carries it (docs/formats.md, "Receipts")."""

import base64
from collections.abc import Mapping
from datetime import UTC, datetime, timedelta
from typing import Any

from ._proof_json import get_object, require
from ._proofs import BatchCache, ProvenMessage, verify_receipt
from ._wire import WireMessage
from .errors import VerificationError
from .federation import Federation
from .models import Condition, Pledge, PledgeTerms, Round

_PLEDGE_ANSWER, _OUTCOME, _ABANDONED, _ADMITTED = 3, 7, 80, 83
_DAY, _PLEDGE_WINDOW, _PLEDGE_GROUP = 60, 60, 61
_ESCROW_NAMES = {1: "FIRM", 2: "SHARED"}
_STATUS_NAMES = {3: "FINALIZED", 4: "ABORTED"}
_ABORT_REASON_NAMES = {1: "TARGET_NOT_MET", 2: "CANCELLED", 3: "EXPIRED"}
_MAX_CONDITION_DEPTH = 16
_UNIX_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)


def verify_pledge(federation: Federation, pledge: Pledge, *, cache: BatchCache | None = None) -> datetime:
    """Checks that the round's home accepted this pledge with these terms, and returns the home's time of acceptance.

    The receipt does not cover a later withdrawal, nor the disposition. Raises `VerificationError`.
    """
    answer = _verify_answer(federation, pledge, cache)
    require(answer.get_uint(3) > 0 and not answer.has_field(4), "the receipt proves a refusal")
    require_equal(_decode_terms(answer.get_message(2)), normalize_terms(pledge))
    return _convert_millis(answer.get_uint(5))


def verify_refusal(federation: Federation, pledge: Pledge, *, cache: BatchCache | None = None) -> None:
    """Checks that the round's home refused this pledge. Raises `VerificationError`."""
    require(_verify_answer(federation, pledge, cache).has_field(4), "the receipt proves no refusal")


def _verify_answer(federation: Federation, pledge: Pledge, cache: BatchCache | None) -> WireMessage:
    proven = _verify_round_message(federation, pledge, pledge["round_id"], cache)
    require(proven.message.has_field(_PLEDGE_ANSWER), "the receipt is not about a pledge")
    answer = proven.message.get_message(_PLEDGE_ANSWER)
    require_equal({"id": f"{proven.receiver}:{answer.get_string(1)}"}, {"id": pledge["id"]})
    return answer


def verify_outcome(federation: Federation, decided_round: Round) -> None:
    """Checks that the round's home decided this status, total, abort reason, shortfall and time, and any `day`.

    The check does not cover the round's terms, nor its list of pledges. Raises `VerificationError`.
    """
    proven = _verify_round_message(federation, decided_round, decided_round["id"])
    require(proven.message.has_field(_OUTCOME), "the receipt is not about an outcome")
    outcome = proven.message.get_message(_OUTCOME)
    require_equal({"day": _decode_day(outcome.get_message(_DAY))}, {"day": decided_round.get("day", {})})
    summary = outcome.get_message(1)
    decided_at = decided_round.get("decided_at")
    require_equal(
        {
            "status": _STATUS_NAMES.get(summary.get_uint(1)),
            "committed_kw": summary.get_uint(2),
            "abort_reason": _ABORT_REASON_NAMES.get(summary.get_uint(3)),
            "shortfall_kw": summary.get_uint(4),
            "decided_at": _convert_millis(summary.get_uint(5)),
        },
        {
            "status": decided_round["status"],
            "committed_kw": decided_round["committed_kw"],
            "abort_reason": decided_round.get("abort_reason"),
            "shortfall_kw": decided_round.get("shortfall_kw", 0),
            "decided_at": datetime.fromisoformat(decided_at) if decided_at else None,
        },
    )


def verify_abandonment(federation: Federation, organization_id: str, abandoned_round: Round) -> None:
    """Checks that `organization_id` retired the round's home before it had the outcome. Raises `VerificationError`."""
    proven = verify_receipt(federation, get_object(abandoned_round, "receipt"))
    abandoned = proven.message.get_message(_ABANDONED)
    require(proven.message.has_field(_ABANDONED) and not abandoned.get_uint(3), "the receipt proves no abandonment")
    decided_at = abandoned_round.get("decided_at")
    require_equal(
        {
            "sender": proven.sender,
            "id": f"{abandoned.get_string(1)}:{proven.message.get_string(1)}",
            "committed_kw": 0,
            "decided_at": _convert_millis(abandoned.get_uint(2)),
        },
        {
            "sender": organization_id,
            "id": abandoned_round["id"],
            "committed_kw": abandoned_round["committed_kw"],
            "decided_at": datetime.fromisoformat(decided_at) if decided_at else None,
        },
    )


def verify_admission(federation: Federation, organization_id: str, receipt: Mapping[str, Any]) -> dict[str, Any]:
    """Returns the member that `organization_id` admitted, as in a federation file. Raises `VerificationError`."""
    proven = verify_receipt(federation, receipt)
    require_equal({"sender": proven.sender}, {"sender": organization_id})
    require(proven.message.has_field(_ADMITTED), "the receipt is not about an admission")
    admitted = proven.message.get_message(_ADMITTED)
    members = [
        {"id": member.get_string(1), "public_key": base64.b64encode(member.get_bytes(2)).decode()}
        for member in admitted.get_message(3).get_messages(2)
    ]
    return {"id": admitted.get_string(1), "key_set": {"members": members}}


def normalize_terms(terms: PledgeTerms) -> dict[str, Any]:
    """Returns every term in the canonical form that a receipt has."""
    min_kw = terms.get("min_kw") or 0
    window, group = terms.get("window"), terms.get("group")
    return {
        "resource": terms["resource"],
        "kw": terms["kw"],
        "escrow": terms.get("escrow") or "FIRM",
        "condition": _remove_defaults(terms.get("condition")),
        "replaces": terms.get("replaces") or "",
        "min_kw": 0 if min_kw == terms["kw"] else min_kw,
        "price_per_mwh": terms.get("price_per_mwh") or 0,
        "standby": bool(terms.get("standby")),
        "window": (_parse_time(window["start"]), _parse_time(window["end"])) if window else None,
        "group": (group["name"], group.get("max_count") or 0, group.get("max_kwh") or 0) if group else None,
    }


def _parse_time(text: str) -> datetime:
    """The API truncates a time to milliseconds."""
    instant = datetime.fromisoformat(text.upper())
    return instant.replace(microsecond=instant.microsecond // 1000 * 1000)


def _remove_defaults(node: Any) -> Any:
    """Returns a condition without the keys that the API reads as absent."""
    if isinstance(node, list | tuple):
        return [_remove_defaults(child) for child in node]
    if isinstance(node, dict):
        return {
            key: _remove_defaults(value)
            for key, value in node.items()
            if value is not None and (key, value) != ("min_kw", 0)
        }
    return node


def require_equal(actual: Mapping[str, Any], expected: Mapping[str, Any]) -> None:
    for name, expected_value in expected.items():
        if actual[name] != expected_value:
            raise VerificationError(f"the receipt has {name}={actual[name]!r}, expected {expected_value!r}")


def _verify_round_message(
    federation: Federation, response: Mapping[str, Any], round_id: str, cache: BatchCache | None = None
) -> ProvenMessage:
    receipt = get_object(response, "receipt")
    require(bool(receipt), f"{response['id']} has no receipt")
    proven = verify_receipt(federation, receipt, cache)
    require_equal({"round_id": f"{proven.sender}:{proven.message.get_string(1)}"}, {"round_id": round_id})
    return proven


def _decode_day(day: WireMessage) -> dict[str, Any]:
    """Returns the result as the API prints it, without the fields that are false or empty."""
    fields = {
        "cost": day.get_string(1),
        "lower_bound": day.get_string(2),
        "gap_shares": [
            {"organization": share.get_string(1), "cost": share.get_string(2)} for share in day.get_messages(3)
        ],
        "committed_kw": day.get_packed_uints(4),
        "shortfalls": [
            {"interval_index": short.get_uint(1), "shortfall_kw": short.get_uint(2)} for short in day.get_messages(5)
        ],
        "search_limited": day.get_uint(6) != 0,
    }
    return {name: value for name, value in fields.items() if value}


def _decode_window(window: WireMessage) -> tuple[datetime, datetime]:
    return _convert_millis(window.get_uint(1)), _convert_millis(window.get_uint(2))


def _decode_group(group: WireMessage) -> tuple[str, int, int]:
    return group.get_string(1), group.get_uint(2), group.get_uint(3)


def _decode_terms(terms: WireMessage) -> dict[str, Any]:
    return {
        "resource": terms.get_string(1),
        "kw": terms.get_uint(2),
        "escrow": _ESCROW_NAMES.get(terms.get_uint(3)),
        "condition": _decode_condition(terms.get_message(4), depth=1) if terms.has_field(4) else None,
        "replaces": terms.get_string(5),
        "min_kw": terms.get_uint(6),
        "price_per_mwh": terms.get_sint(7),
        "standby": terms.get_uint(8) != 0,
        "window": _decode_window(terms.get_message(_PLEDGE_WINDOW)) if terms.has_field(_PLEDGE_WINDOW) else None,
        "group": _decode_group(terms.get_message(_PLEDGE_GROUP)) if terms.has_field(_PLEDGE_GROUP) else None,
    }


def _decode_condition(condition: WireMessage, depth: int) -> Condition:
    require(depth <= _MAX_CONDITION_DEPTH, f"the condition has more than {_MAX_CONDITION_DEPTH} levels")
    decoded = _decode_condition_kind(condition, depth)
    if min_kw := condition.get_uint(9):
        decoded["min_kw"] = min_kw
    return decoded


def _decode_condition_kind(condition: WireMessage, depth: int) -> Condition:
    def decode_children(parent_number: int, list_number: int) -> list[Condition]:
        children = condition.get_message(parent_number).get_messages(list_number)
        return [_decode_condition(child, depth + 1) for child in children]

    match [number for number in range(1, 9) if condition.has_field(number)]:
        case [1]:
            return {"total_at_least_kw": condition.get_uint(1)}
        case [2]:
            zone_total = condition.get_message(2)
            return {"zone_total_at_least": {"zone": zone_total.get_string(1), "kw": zone_total.get_uint(2)}}
        case [3]:
            return {"participants_at_least": condition.get_uint(3)}
        case [4]:
            return {"requires_pledge": condition.get_string(4)}
        case [5]:
            return {"requires_resource": condition.get_string(5)}
        case [6]:
            return {"all_of": {"conditions": decode_children(6, 1)}}
        case [7]:
            return {"any_of": {"conditions": decode_children(7, 1)}}
        case [8]:
            return {"at_least": {"count": condition.get_message(8).get_uint(1), "conditions": decode_children(8, 2)}}
        case numbers:
            raise VerificationError(f"a condition has the fields {numbers}, expected exactly one of 1 to 8")


def _convert_millis(time_millis: int) -> datetime:
    try:
        return _UNIX_EPOCH + timedelta(milliseconds=time_millis)
    except OverflowError as error:
        raise VerificationError(f"time_millis={time_millis} is not from 1970 to 9999") from error
