"""Errors in rounds, pledges and receipts that `check_history.py --plant-errors` must catch."""

from base64 import b64decode, b64encode
from collections.abc import Callable

import api_checks
import checks
import clearing_checks
import key_set_checks
import merit_order_checks
import refusal_checks
import round_feed_checks
from identifiers import get_organization_id
from planting import has_result, plant_error


def find_pledge(entry, disposition, escrow="FIRM"):
    pledges = entry["response"].get("pledges", [])
    return next((each for each in pledges if (each.get("disposition"), each["escrow"]) == (disposition, escrow)), None)


def is_home_read(entry):
    is_final = entry["operation"] == "read_round" and entry.get("final") and entry["status"] == 200
    return is_final and entry["organization"] == get_organization_id(entry["round"])


def is_finalized_at_home(entry):
    return is_home_read(entry) and "cap_kw" not in entry["response"] and find_pledge(entry, "COMMITTED")


def is_finalized_elsewhere(entry):
    return (
        entry["operation"] == "read_round"
        and not is_home_read(entry)
        and entry["response"].get("status") == "FINALIZED"
    )


def is_acknowledgement(entry):
    return entry["operation"] == "submit_pledge" and entry["response"].get("status") == "ACCEPTED"


def is_final_commitment(entry):
    return (
        entry["operation"] == "read_pledge"
        and entry.get("final")
        and entry["response"].get("disposition") == "COMMITTED"
    )


def has_effects(operation):
    return lambda entry: entry["operation"] == operation and entry["response"].get("effects")


@plant_error(checks.check_one_outcome, is_finalized_elsewhere)
def report_another_outcome(entry):
    entry["response"]["status"] = "ABORTED"


@plant_error(checks.check_one_outcome, is_final_commitment)
def report_another_disposition(entry):
    entry["response"]["disposition"] = "CONDITION_UNMET"


@plant_error(checks.check_durability, is_home_read)
def forget_outcome(entry):
    entry["response"].update(status="CLOSING", settled=False)


@plant_error(checks.check_durability, is_final_commitment)
def forget_pledge(entry):
    entry.update(status=404, response={"code": "NOT_FOUND"})


@plant_error(checks.check_atomic_effects, is_finalized_at_home)
def abort_round_that_has_effects(entry):
    entry["response"]["status"] = "ABORTED"


@plant_error(checks.check_atomic_effects, lambda entry: is_home_read(entry) and find_pledge(entry, "CONDITION_UNMET"))
def commit_pledge_without_effect(entry):
    find_pledge(entry, "CONDITION_UNMET").update(disposition="COMMITTED", committed_kw=1)


@plant_error(
    checks.check_no_double_count, lambda entry: entry["operation"] == "put_resource" and entry["resource"].endswith("0")
)
def commit_more_than_capacity(entry):
    entry["request"]["capacity_kw"] -= 10


@plant_error(
    checks.check_no_double_count,
    lambda entry: entry["operation"] == "put_resource" and "energy_budgets" in entry["request"],
)
def commit_more_than_energy_budget(entry):
    for budget in entry["request"]["energy_budgets"]:
        budget["energy_kwh"] -= 20


@plant_error(checks.check_acknowledged_is_counted, is_finalized_at_home)
def omit_acknowledged_pledge(entry):
    entry["response"]["pledges"].remove(find_pledge(entry, "COMMITTED"))


@plant_error(
    checks.check_acknowledged_is_counted, lambda entry: is_home_read(entry) and find_pledge(entry, "WITHDRAWN")
)
def ignore_withdrawal(entry):
    find_pledge(entry, "WITHDRAWN")["disposition"] = "COMMITTED"


@plant_error(checks.check_acknowledged_is_counted, has_result("open_round", 200), lambda _, outcome: outcome["pledges"])
def accept_late_pledges(entry):
    entry["request"]["deadline"] = "2020-01-01T00:00:00Z"


@plant_error(checks.check_acknowledged_is_counted, is_acknowledgement)
def certify_block_from_the_future(entry):
    entry["received_at"] -= 3600


@plant_error(checks.check_exactly_once, is_acknowledgement)
def count_refused_pledge(entry):
    entry.update(status=409, response={"code": "INSUFFICIENT_CAPACITY"})


@plant_error(checks.check_exactly_once, is_acknowledgement)
def accept_second_body(entry):
    entry["request"]["kw"] += 7


@plant_error(checks.check_exactly_once, has_effects("follow_feed"))
def deliver_effect_twice(entry):
    entry["response"]["effects"].insert(0, entry["response"]["effects"][0])


@plant_error(checks.check_exactly_once, has_effects("read_feed"))
def lose_effect_on_one_replica(entry):
    entry["response"]["effects"].pop()


@plant_error(checks.check_verifiable, is_acknowledgement)
def certify_with_minority(entry):
    del entry["response"]["receipt"]["batch"]["certificate"]["signatures"][1:]


@plant_error(checks.check_verifiable, is_acknowledgement)
def forge_signature(entry):
    signatures = entry["response"]["receipt"]["batch"]["certificate"]["signatures"]
    signatures[0]["signature"] = signatures[1]["signature"]


@plant_error(checks.check_verifiable, is_acknowledgement)
def alter_certified_message(entry):
    proof = entry["response"]["receipt"]["message"]
    proof["message"] = b64encode(b64decode(proof["message"]).replace(b"round", b"bound")).decode()


@plant_error(checks.check_verifiable, is_acknowledgement)
def repeat_signer(entry):
    signatures = entry["response"]["receipt"]["batch"]["certificate"]["signatures"]
    signatures.insert(0, {**signatures[0], "signature": signatures[1]["signature"]})


@plant_error(checks.check_verifiable, is_acknowledgement)
def alter_merkle_path(entry):
    proof = entry["response"]["receipt"]["message"]["proof"]
    proof["path"] = b64encode(bytes(32) + b64decode(proof.get("path", ""))[32:]).decode()


@plant_error(checks.check_verifiable, lambda entry: is_acknowledgement(entry) and "condition" in entry["response"])
def certify_another_condition(entry):
    del entry["response"]["condition"]


@plant_error(checks.check_verifiable, is_finalized_at_home)
def contradict_receipt(entry):
    entry["response"]["committed_kw"] += 1


@plant_error(checks.check_verifiable, lambda entry: entry["operation"] == "audit")
def fail_audit(entry):
    entry["exit_status"] = 1


@plant_error(clearing_checks.check_right_answers, is_finalized_at_home)
def abort_avoidably(entry):
    entry["response"].update(status="ABORTED", abort_reason="TARGET_NOT_MET", shortfall_kw=1)


@plant_error(clearing_checks.check_right_answers, is_finalized_at_home)
def drop_pledge_whose_condition_holds(entry):
    find_pledge(entry, "COMMITTED")["disposition"] = "CONDITION_UNMET"


@plant_error(
    clearing_checks.check_right_answers, lambda entry: is_home_read(entry) and find_pledge(entry, "ROUND_ABORTED")
)
def leave_out_firm_pledge(entry):
    find_pledge(entry, "ROUND_ABORTED")["disposition"] = "UNCONFIRMED"


@plant_error(checks.check_liveness, is_home_read)
def leave_round_unsettled(entry):
    entry["response"]["settled"] = False


@plant_error(checks.check_liveness, lambda entry: entry["operation"] == "read_resource" and entry.get("final"))
def leak_hold(entry):
    entry["response"]["holders"] = [{"kw": 1, "escrow": "FIRM"}]


@plant_error(api_checks.check_names, has_result("repeat_pledge", 200))
def forget_accepted_name(entry):
    entry.update(status=409, response={"code": "ROUND_DECIDED"})


@plant_error(api_checks.check_names, has_result("repeat_pledge", "INSUFFICIENT_CAPACITY"))
def forget_refused_name(entry):
    entry["response"] = {"code": "DEADLINE_PASSED"}


@plant_error(api_checks.check_names, has_result("repeat_pledge", "ID_CONFLICT"))
def bind_pledge_name_twice(entry):
    entry.update(status=200, response={"status": "ACCEPTED"})


@plant_error(api_checks.check_names, has_result("repeat_round", "ID_CONFLICT"))
def bind_round_name_twice(entry):
    entry.update(status=200, response={"status": "OPEN"})


@plant_error(api_checks.check_resource_writes, has_result("read_written_resource", 200))
def apply_abandoned_put_late(entry):
    entry["response"].update(capacity_kw=1, version=entry["response"]["version"] + 1)


@plant_error(
    api_checks.check_resource_writes,
    lambda entry: has_result("write_resource", 200)(entry) and "if_version" in entry["request"],
)
def ignore_if_version(entry):
    entry["request"]["if_version"] -= 1


@plant_error(api_checks.check_tokens, has_result("use_token", 401))
def accept_revoked_token(entry):
    entry["status"] = 200


@plant_error(api_checks.check_tokens, has_result("use_token", 200))
def forget_token(entry):
    entry["status"] = 401


@plant_error(api_checks.check_cancellations, has_result("cancel_round", 200))
def cancel_after_refusal(entry):
    entry.update(status=409, response={"code": "ROUND_DECIDED"})


@plant_error(
    api_checks.check_cancellations,
    lambda entry: entry.get("follows_refusal") and entry["response"].get("abort_reason") == "TARGET_NOT_MET",
)
def abort_after_precommit(entry):
    entry["response"]["status"] = "CLOSING"


@plant_error(
    merit_order_checks.check_merit_order,
    lambda entry: is_home_read(entry) and find_pledge(entry, "SURPLUS"),
    merit_order_checks.get_expected_calls,
)
def call_surplus_pledge(entry):
    surplus = find_pledge(entry, "SURPLUS")
    surplus.update(disposition="COMMITTED", committed_kw=surplus["kw"])


@plant_error(api_checks.check_final_views, has_effects("filter_feed"))
def lose_effect_in_filtered_feed(entry):
    entry["response"]["effects"].pop()


def is_final_escrow(entry: dict) -> bool:
    return entry.get("final") and entry["response"].get("escrow") and entry["resource"].endswith("dependent")


@plant_error(api_checks.check_final_views, is_final_escrow)
def forget_commitment(entry):
    entry["response"]["escrow"].pop(0)


@plant_error(api_checks.check_final_views, lambda entry: entry["operation"] == "list_rounds")
def list_round_twice(entry):
    entry["rounds"].append(entry["rounds"][0])


@plant_error(api_checks.check_bundles, has_result("export_round", 200))
def alter_certified_event(entry):
    content, name = b64decode(entry["response"]["bundle"]), entry["round"].encode()
    before, _, after = content.rpartition(name)
    entry["response"]["bundle"] = b64encode(before + name.upper() + after).decode()


@plant_error(api_checks.check_bundles, is_finalized_at_home)
def contradict_bundle(entry):
    find_pledge(entry, "COMMITTED")["disposition"] = "SURPLUS"


@plant_error(refusal_checks.check_references, has_result("name_unknown_organization", 400))
def admit_unknown_reference(entry: dict) -> None:
    entry["status"] = 200


@plant_error(
    refusal_checks.check_retryable_errors,
    lambda entry: has_result("name_unknown_round", 404)(entry) and entry["response"]["retryable"],
)
def report_unknown_round_as_final(entry: dict) -> None:
    entry["response"]["retryable"] = False


@plant_error(
    api_checks.check_agent_views,
    lambda entry: entry["operation"] == "read_round_as_agent" and "receipt" in entry["response"],
)
def withhold_receipt_without_cause(entry: dict) -> None:
    entry["response"]["receipt_withheld"] = entry["response"].pop("receipt")


def find_committed_amount_condition(entry: dict) -> dict | None:
    pledges = (each for each in entry["response"].get("pledges", []) if each.get("disposition") == "COMMITTED")
    return next((each["condition"] for each in pledges if "min_kw" in each.get("condition", {})), None)


@plant_error(
    clearing_checks.check_right_answers, lambda entry: is_home_read(entry) and find_committed_amount_condition(entry)
)
def ignore_condition_amount(entry: dict) -> None:
    find_committed_amount_condition(entry)["min_kw"] *= 1000


def has_updates(operation: str) -> Callable[[dict], bool]:
    return lambda entry: entry["operation"] == operation and entry["response"].get("updates")


@plant_error(round_feed_checks.check_round_feed, has_updates("follow_round_feed"))
def deliver_round_update_twice(entry: dict) -> None:
    entry["response"]["updates"].insert(0, entry["response"]["updates"][0])


@plant_error(round_feed_checks.check_round_feed, has_updates("read_round_feed"))
def lose_round_update_on_one_replica(entry: dict) -> None:
    entry["response"]["updates"].pop()


@plant_error(round_feed_checks.check_round_feed, is_finalized_at_home)
def contradict_round_feed(entry: dict) -> None:
    entry["response"]["committed_kw"] += 1


def has_key_history(entry: dict) -> bool:
    return is_acknowledgement(entry) and "key_history" in entry["response"]["receipt"]["batch"]


def is_key_set_change(command: str) -> Callable[[dict], bool]:
    return lambda entry: entry.get("command") == command and "key_set" in entry


@plant_error(checks.check_verifiable, has_key_history)
def omit_key_history_entry(entry: dict) -> None:
    entry["response"]["receipt"]["batch"]["key_history"].pop()


@plant_error(checks.check_verifiable, has_key_history)
def end_epoch_with_minority(entry: dict) -> None:
    del entry["response"]["receipt"]["batch"]["key_history"][0]["signatures"][1:]


@plant_error(key_set_checks.check_key_sets, has_result("read_status", 200))
def forget_key_rotation(entry: dict) -> None:
    entry["response"]["key_set"]["epoch"] = 0


@plant_error(key_set_checks.check_key_sets, has_result("read_status", 200))
def keep_former_voter(entry: dict) -> None:
    entry["response"]["voter_ids"].append("added-0")


@plant_error(key_set_checks.check_key_sets, is_key_set_change("rotate-key"))
def fork_key_epoch(entry: dict) -> None:
    entry["key_set"]["members"].reverse()


@plant_error(key_set_checks.check_key_sets, is_key_set_change("rotate-key"))
def sign_with_retired_key(entry: dict) -> None:
    entry["time"] -= 3600


@plant_error(key_set_checks.check_key_sets, is_key_set_change("add"))
def keep_replaced_member(entry: dict) -> None:
    entry["removed_id"] = entry["key_set"]["members"][0]["id"]


@plant_error(api_checks.check_stale_tokens, has_result("use_token_stale", 401))
def answer_stale_read_after_revocation(entry: dict) -> None:
    entry["status"] = 200
