"""The API's four kinds of batches."""

from collections.abc import Callable
from typing import Any, cast

from ._batch import BatchMethod, JsonObject
from ._proofs import BatchCache
from ._transport import PLEDGE_REFUSALS, Request, build_target
from .models import Pledge, PledgeTerms
from .receipts import normalize_terms, require_equal

Converter = Callable[[JsonObject, dict[str, Any]], Any]
# Takes a round id, a name, the pledge that the response reports under them, and the proofs that are already verified.
PledgeVerifier = Callable[[str, str, Pledge, BatchCache], Pledge]


class SubmitPledges(BatchMethod):
    target, field_name = "/v1/pledges", "pledges"
    final_refusals = PLEDGE_REFUSALS

    def __init__(self, organization_id: str, verify_pledge: PledgeVerifier) -> None:
        self._organization_id = organization_id
        self._verify_pledge = verify_pledge

    def create_single_request(self, item: JsonObject) -> Request:
        return Request("PUT", build_target("rounds", item["round_id"], "pledges", item["name"]), "status", item)

    def convert_single_response(self, item: JsonObject, response: dict[str, Any]) -> Pledge:
        pledge = cast(Pledge, response)
        require_equal(normalize_terms(pledge), normalize_terms(cast(PledgeTerms, item)))
        return self._verify_pledge(item["round_id"], item["name"], pledge, {})

    def create_converter(self, response: dict[str, Any]) -> Converter:
        cache: BatchCache = {}

        def convert_result(item: JsonObject, result: dict[str, Any]) -> Pledge:
            pledge = {"id": f"{self._organization_id}:{item['name']}", **item, "status": result["status"]}
            pledge["escrow"] = item.get("escrow") or "FIRM"
            name = pledge.pop("name")
            return self._verify_pledge(item["round_id"], name, _add_receipt(pledge, result, response), cache)

        return convert_result

    def is_provisional(self, result: Pledge) -> bool:
        return result["status"] == "PENDING"

    def get_group(self, item: JsonObject) -> str:
        return get_home_id(item)


class GetPledges(BatchMethod):
    target, field_name = "/v1/pledge-lookups", "pledges"
    is_write = False

    def __init__(self, verify_pledge: PledgeVerifier) -> None:
        self._verify_pledge = verify_pledge

    def create_single_request(self, item: JsonObject) -> Request:
        query = {name: str(value).lower() for name, value in item.items() if name not in ("round_id", "name") and value}
        return Request("GET", build_target("rounds", item["round_id"], "pledges", item["name"], **query), "status")

    def convert_single_response(self, item: JsonObject, response: dict[str, Any]) -> Pledge:
        return self._verify_pledge(item["round_id"], item["name"], cast(Pledge, response), {})

    def create_converter(self, response: dict[str, Any]) -> Converter:
        cache: BatchCache = {}
        return lambda item, result: self._verify_pledge(
            item["round_id"], item["name"], _add_receipt(result["pledge"], result, response), cache
        )


class RespondToEffects(BatchMethod):
    target, field_name = "/v1/effect-responses", "responses"

    def create_single_request(self, item: JsonObject) -> Request:
        return Request("PUT", build_target("effects", item["effect_id"], "response"), "id", item)

    def convert_single_response(self, item: JsonObject, response: dict[str, Any]) -> dict[str, Any]:
        result: dict[str, Any] = {
            name: response[name] for name in ("effect_response", "condition_lost", "instance") if name in response
        }
        return _require_same_effect(item, {"effect_id": response["id"], **result})

    def create_converter(self, response: dict[str, Any]) -> Converter:
        return _require_same_effect


class ReportDeliveries(BatchMethod):
    target, field_name = "/v1/delivery-reports", "reports"

    def create_single_request(self, item: JsonObject) -> Request:
        return Request("PUT", build_target("effects", item["effect_id"], "delivery"), "delivery_version", item)

    def convert_single_response(self, item: JsonObject, response: dict[str, Any]) -> dict[str, Any]:
        return _require_same_effect(item, response)

    def create_converter(self, response: dict[str, Any]) -> Converter:
        return _require_same_effect


def get_home_id(item: JsonObject) -> str:
    """Returns an empty string for a malformed `round_id`, which the server explains."""
    home_id, separator, _ = str(item.get("round_id")).partition(":")
    return home_id if separator else ""


def _require_same_effect(item: JsonObject, result: dict[str, Any]) -> dict[str, Any]:
    if result["effect_id"] != item["effect_id"] or "error" in result:
        raise ValueError(f"the result for effect_id={item['effect_id']} is {result}")
    return result


def _add_receipt(pledge: dict[str, Any], result: dict[str, Any], response: dict[str, Any]) -> Pledge:
    if "message_proof" in result:
        batch_proof = response["batch_proofs"][result.get("batch_proof_index", 0)]
        pledge["receipt"] = {"message": result["message_proof"], "batch": batch_proof}
    return cast(Pledge, pledge)
