"""Alters a correct history in one way at a time, to show that each check can fail."""

import copy
from base64 import b64decode, b64encode

import checks
from history import History
from workload import get_organization_id

PLANTED_ERRORS = []


def plant_error(expected_check, is_candidate):
    """Registers a function that alters the last entry that satisfies `is_candidate`."""

    def register(alter_entry):
        PLANTED_ERRORS.append((alter_entry, expected_check, is_candidate))
        return alter_entry

    return register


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


@plant_error(
    checks.check_acknowledged_is_counted, lambda entry: entry["operation"] == "open_round" and entry["status"] == 200
)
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


@plant_error(checks.check_verifiable, is_finalized_at_home)
def contradict_receipt(entry):
    entry["response"]["committed_kw"] += 1


@plant_error(checks.check_verifiable, lambda entry: entry["operation"] == "audit")
def fail_audit(entry):
    entry["exit_status"] = 1


@plant_error(checks.check_right_answers, is_finalized_at_home)
def abort_avoidably(entry):
    entry["response"].update(status="ABORTED", abort_reason="TARGET_NOT_MET", shortfall_kw=1)


@plant_error(checks.check_right_answers, is_finalized_at_home)
def drop_pledge_whose_condition_holds(entry):
    find_pledge(entry, "COMMITTED")["disposition"] = "CONDITION_UNMET"


@plant_error(checks.check_right_answers, lambda entry: is_home_read(entry) and find_pledge(entry, "ROUND_ABORTED"))
def leave_out_firm_pledge(entry):
    find_pledge(entry, "ROUND_ABORTED")["disposition"] = "UNCONFIRMED"


@plant_error(checks.check_liveness, is_home_read)
def leave_round_unsettled(entry):
    entry["response"]["settled"] = False


@plant_error(checks.check_liveness, lambda entry: entry["operation"] == "read_resource" and entry.get("final"))
def leak_hold(entry):
    entry["response"]["holders"] = [{"kw": 1, "escrow": "FIRM"}]


def run_planted_errors(entries, receipt_verifier):
    """Yields each planted error's name, its check, and whether that check reports a violation that is new."""
    history = History(entries, receipt_verifier)
    known_violations = {violation for check in checks.CHECKS for violation in check(history)}
    for alter_entry, expected_check, is_candidate in PLANTED_ERRORS:
        index = next(
            index for index in reversed(range(len(entries))) if is_candidate({"response": {}, **entries[index]})
        )
        altered_entries = list(entries)
        altered_entries[index] = copy.deepcopy(entries[index])
        alter_entry(altered_entries[index])
        violations = expected_check(History(altered_entries, receipt_verifier))
        yield alter_entry.__name__, expected_check.__name__, any(each not in known_violations for each in violations)
