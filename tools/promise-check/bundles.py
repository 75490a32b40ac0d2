"""A bundle verifier, written from docs/formats.md and the schemas. It leaves step 6, re-execution, to `troth audit`."""

import itertools
from base64 import b64decode

from receipts import compute_leaf_root, require
from wire import (
    create_decoder,
    decode_batch_proof,
    decode_certificate,
    decode_header,
    decode_message_proof,
    decode_outcome_summary,
    decode_packed_varints,
    decode_pledge_terms,
)

FILE_PREFIX = b"troth-bundle 1\n"
DISPOSITIONS = (
    None,
    "COMMITTED",
    "CONDITION_UNMET",
    "CAPACITY_TAKEN",
    "UNCONFIRMED",
    "WITHDRAWN",
    "ROUND_ABORTED",
    "SURPLUS",
    "DECLINED",
    "STANDBY",
)
EFFECT_RESPONSES = {1: "ACKNOWLEDGED", 2: "DECLINED", 3: "EXPIRED"}

decode_cause = create_decoder({1: ("message", decode_message_proof), 2: ("batch_index", int)})
decode_block = create_decoder(
    {
        1: ("certificate", decode_certificate),
        2: ("runs", [decode_message_proof]),
        3: ("causes", [decode_cause]),
        4: ("batches", [decode_batch_proof]),
        5: ("probe_answers", [decode_cause]),
        80: ("freshness_statement", decode_cause),
    }
)
decode_key_history = create_decoder({1: ("organization_id", bytes.decode), 2: ("epoch_ends", [decode_certificate])})
decode_bundle = create_decoder(
    {1: ("round_id", bytes.decode), 2: ("blocks", [decode_block]), 3: ("key_histories", [decode_key_history])}
)
decode_numbers = create_decoder({1: ("numbers", decode_packed_varints)})
decode_organization_ids = create_decoder({1: ("organization_ids", [bytes.decode])})
decode_offer = create_decoder({1: ("name", bytes.decode), 2: ("terms", decode_pledge_terms)})
decode_dispositions = create_decoder(
    {
        1: ("numbers", decode_packed_varints),
        2: ("codes", decode_packed_varints),
        3: ("details", [create_decoder({1: ("number", int), 2: ("committed_kw", int), 3: ("deferred", bool)})]),
    }
)
decode_answer = create_decoder({1: ("request_time_millis", int)})
decode_freshness = create_decoder(
    {
        1: ("organization_id", bytes.decode),
        2: ("request_time_millis", int),
        3: ("round_trip_millis", int),
        4: ("answer_sequence", int),
    }
)
decode_stream_message = create_decoder({27: ("probe_answer", decode_answer), 87: ("freshness", [decode_freshness])})
CLAIM_SCHEMA = {1: ("resource", bytes.decode), 2: ("sequence", int)}
decode_grant_request = create_decoder(
    {**CLAIM_SCHEMA, 3: ("keep_kw", int), 4: ("requested_kw", int), 5: ("intended_kw", int)}
)
decode_grant_report = create_decoder(
    {
        **CLAIM_SCHEMA,
        3: ("granted_kw", int),
        5: ("expected_kw", int),
        6: ("attainable_kw", int),
        7: ("waiting", bool),
        8: ("early", bool),
    }
)
decode_standby_call = create_decoder(
    {
        1: ("numbers", decode_packed_varints),
        2: ("called_kw", decode_packed_varints),
        3: ("remaining_kw", int),
        4: ("displaced_numbers", decode_packed_varints),
    }
)
decode_event = create_decoder(
    {
        1: ("cause", create_decoder({1: ("sender", bytes.decode), 2: ("sequence", int)})),
        3: ("offer_answered", create_decoder({1: ("offer", decode_offer), 2: ("number", int)})),
        5: ("attempt_started", create_decoder({1: ("attempt", int)})),
        6: ("votes_requested", decode_numbers),
        7: ("votes_received", create_decoder({1: ("ready", decode_packed_varints), 5: ("request_time_millis", int)})),
        8: ("locks_released", decode_numbers),
        11: ("parked", bytes),
        12: (
            "decided",
            create_decoder(
                {
                    1: ("summary", decode_outcome_summary),
                    2: ("dispositions", decode_dispositions),
                    20: ("stale_numbers", decode_packed_varints),
                }
            ),
        ),
        13: ("applied", create_decoder({4: ("time_millis", int), 5: ("outcome_hash", bytes)})),
        14: ("activated", decode_numbers),
        15: ("settled", bytes),
        16: ("effect_reported", create_decoder({1: ("number", int), 2: ("response", EFFECT_RESPONSES.get)})),
        18: ("precommitted", decode_numbers),
        19: ("confirmation_requested", decode_organization_ids),
        20: ("confirmed", decode_answer),
        21: ("confirmation_timed_out", bytes),
        22: ("activation_applied", decode_numbers),
        23: ("notice_sent", create_decoder({1: ("remaining_kw", int), 2: ("numbers", decode_packed_varints)})),
        24: ("previous_hash", bytes),
        25: ("asked_early", decode_organization_ids),
        26: ("grants_requested", create_decoder({1: ("requests", [decode_grant_request])})),
        27: ("grants_reported", create_decoder({1: ("reports", [decode_grant_report])})),
        28: ("readiness_changed", create_decoder({1: ("ready", bool)})),
        40: ("freshness", [decode_freshness]),
        41: (
            "warning_sent",
            create_decoder({1: ("assured_kw", int), 2: ("unconfirmed_organizations", [bytes.decode])}),
        ),
        60: ("standby_called", decode_standby_call),
        61: ("standby_released", decode_numbers),
        62: ("stood_down", create_decoder({1: ("at_millis", int), 3: ("ended_by", bytes.decode)})),
        63: ("acknowledgement_timed_out", decode_numbers),
        64: ("stand_down_confirmed", create_decoder({1: ("at_millis", int)})),
        65: ("acknowledgement_overdue", decode_numbers),
        80: ("participant_retired", create_decoder({2: ("numbers", decode_packed_varints)})),
        81: ("owner_reachability_changed", create_decoder({1: ("unreachable_organizations", [bytes.decode])})),
        85: ("cited_freshness", create_decoder({1: ("sequence", int), 2: ("peers", bytes)})),
    }
)
decode_run = create_decoder(
    {
        1: ("actor_id", bytes.decode),
        2: ("first_sequence", int),
        3: ("previous_height", int),
        7: ("events", [bytes]),
    }
)


def select_key_history(key_histories: dict[str, list[dict]], certificate: dict) -> list[dict]:
    """Returns the ends of the epochs before that of `certificate`."""
    header = decode_header(certificate)
    key_history, epoch = key_histories.get(header[2].decode(), []), header.get(3, 0)
    if epoch < len(key_history):
        require(header[4] <= decode_header(key_history[epoch])[4], f"height={header[4]} is after key_epoch={epoch}")
    return key_history[:epoch]


def verify_causes(receipt_verifier, key_histories, block, events, home_id):
    """Adds the certified message to each `cause` of `events`, and verifies the probe answers that they rest on."""

    def verify_message(cause: dict, sender: str, sequence: int) -> bytes:
        batch = block["batches"][cause.get("batch_index", 0)]
        key_history = select_key_history(key_histories, batch["certificate"])
        receipt = {"message": cause["message"], "batch": {**batch, "key_history": key_history}}
        certified = receipt_verifier.verify_receipt(receipt)
        proven, claimed = (certified.sender, certified.receiver, certified.sequence), (sender, home_id, sequence)
        require(proven == claimed, f"a cause proves (sender, receiver, sequence)={proven}, expected {claimed}")
        return certified.message

    locations = [event["cause"] for event in events if "cause" in event]
    for location, cause in zip(locations, block.get("causes", []), strict=True):
        location["message"] = verify_message(cause, location["sender"], location.get("sequence", 0))
    for event in events:
        if citation := event.get("cited_freshness"):
            statement = verify_message(block["freshness_statement"], home_id, citation.get("sequence", 0))
            index_bits = int.from_bytes(citation["peers"], "little")
            stated = decode_stream_message(statement)["freshness"]
            event["freshness"] = [peer for index, peer in enumerate(stated) if index_bits >> index & 1]
    peers = [
        peer
        for event in events
        if "decided" in event or "activated" in event
        for peer in event.get("freshness", [])
        if "request_time_millis" in peer
    ]
    for peer, cause in zip(peers, block.get("probe_answers", []), strict=True):
        message = decode_stream_message(verify_message(cause, peer["organization_id"], peer.get("answer_sequence", 0)))
        proven_millis = message["probe_answer"]["request_time_millis"]
        require(proven_millis == peer["request_time_millis"], f"request_time_millis={proven_millis} contradicts {peer}")


def verify_bundle(receipt_verifier, round_id, content):
    """Returns the events of `round_id` that `content`, a bundle file, proves."""
    require(content.startswith(FILE_PREFIX), f"the file starts with {content[: len(FILE_PREFIX)]}")
    bundle = decode_bundle(content[len(FILE_PREFIX) :])
    require(bundle["round_id"] == round_id, f"round_id={bundle['round_id']}")
    home_id = round_id.split(":")[0]
    key_histories = {each["organization_id"]: each["epoch_ends"] for each in bundle.get("key_histories", [])}
    for organization_id, key_history in key_histories.items():
        receipt_verifier.verify_key_history(organization_id, key_history)
    events, previous_height = [], 0
    for block in reversed(bundle["blocks"]):
        certificate = block["certificate"]
        _, header = receipt_verifier.verify_certificate(certificate, select_key_history(key_histories, certificate))
        require(header[2].decode() == home_id, f"organization_id={header[2]}, expected {home_id}")
        require(header[4] > previous_height, f"height={header[4]} follows height={previous_height}")
        first_event_index = len(events)
        for run_proof in block["runs"]:
            require(run_proof["proof"].get("leaf_index"), "a run has leaf_index=0")
            require(compute_leaf_root(run_proof) == header[9], f"events_root does not match at height={header[4]}")
            run = decode_run(b64decode(run_proof["message"]))
            position = (run["actor_id"], run["first_sequence"], run.get("previous_height", 0))
            expected = (round_id, len(events) + 1, previous_height)
            require(
                position == expected, f"(actor_id, first_sequence, previous_height)={position}, expected {expected}"
            )
            events += [{**decode_event(each), "bytes": each, "time_millis": header[6]} for each in run["events"]]
            previous_height = header[4]
        verify_causes(receipt_verifier, key_histories, block, events[first_event_index:], home_id)
    sequences = {}
    for cause in (event["cause"] for event in events if "cause" in event):
        require(cause.get("sequence", 0) > sequences.get(cause["sender"], -1), f"cause={cause} is out of order")
        sequences[cause["sender"]] = cause.get("sequence", 0)
    require(any("settled" in event for event in events), "no event is `settled`")
    return events


def get_decided_event(events: list[dict]) -> dict:
    [decided] = [event["decided"] for event in events if "decided" in event]
    return decided


def get_decision(events):
    """Returns the summary, and (id, terms, disposition) of each accepted pledge by its number."""
    decided = get_decided_event(events)
    dispositions = decided.get("dispositions", {})
    codes = dict(zip(dispositions.get("numbers", []), dispositions.get("codes", []), strict=True))
    pledges = {}
    for answer in (event["offer_answered"] for event in events if "number" in event.get("offer_answered", {})):
        offer, number = answer["offer"], answer["number"]
        pledge_id = f"{offer['terms']['resource'].split(':')[0]}:{offer['name']}"
        pledges[number] = (pledge_id, offer["terms"], DISPOSITIONS[codes[number]])
    return decided["summary"], pledges


def get_precommitted_numbers(events):
    return list_numbers(events, "precommitted")


def get_pledge_ids(events: list[dict]) -> dict[int, str]:
    return {number: pledge_id for number, (pledge_id, _, _) in get_decision(events)[1].items()}


def get_deferred_numbers(events: list[dict]) -> list[int]:
    details = get_decided_event(events).get("dispositions", {}).get("details", [])
    return [each["number"] for each in details if each.get("deferred")]


def get_undelivered_numbers(events: list[dict]) -> set[int]:
    """Returns the pledges that `events` report as declined or expired."""
    reports = (event["effect_reported"] for event in events if "effect_reported" in event)
    return {each["number"] for each in reports if each["response"] != "ACKNOWLEDGED"}


def select_events_before(events: list[dict], *kinds: str) -> list[dict]:
    return list(itertools.takewhile(lambda event: event.keys().isdisjoint(kinds), events))


def list_numbers(events: list[dict], kind: str) -> list[int]:
    return [number for event in events for number in event.get(kind, {}).get("numbers", [])]


def get_unreachable_owners(event: dict, previous_ids: frozenset[str]) -> frozenset[str]:
    """Returns the organizations that the home cannot reach after `event`."""
    change = event.get("owner_reachability_changed")
    return previous_ids if change is None else frozenset(change.get("unreachable_organizations", []))
