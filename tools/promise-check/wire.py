"""Decodes Protocol Buffers messages by field number, and converts those of docs/formats.md to their JSON form."""

from base64 import b64decode, b64encode

DECIDED_STATUSES = {3: "FINALIZED", 4: "ABORTED"}
ABORT_REASONS = {1: "TARGET_NOT_MET", 2: "CANCELLED", 3: "EXPIRED"}


def read_varint(data, position):
    """Returns the value at `position`, and the position after it."""
    value = shift = 0
    while True:
        byte = data[position]
        position += 1
        value |= (byte & 0x7F) << shift
        shift += 7
        if byte < 0x80:
            return value, position


def iterate_fields(data):
    """Yields (field number, value) for each varint or length-delimited field."""
    position = 0
    while position < len(data):
        tag, position = read_varint(data, position)
        number, wire_type = divmod(tag, 8)
        if wire_type not in (0, 2):
            raise ValueError(f"field {number} has wire_type={wire_type}, expected 0 or 2")
        value, position = read_varint(data, position)
        if wire_type == 2:
            value, position = data[position : position + value], position + value
        yield number, value


def decode_protobuf(data):
    """Returns the last value of each field, by field number."""
    return dict(iterate_fields(data))


def decode_header(certificate: dict) -> dict:
    return decode_protobuf(b64decode(certificate["header"]))


def decode_packed_varints(data):
    values, position = [], 0
    while position < len(data):
        value, position = read_varint(data, position)
        values.append(value)
    return values


def encode_base64(data):
    return b64encode(data).decode()


def decode_zigzag(value):
    return (value >> 1) ^ -(value & 1)


def create_decoder(schema):
    """`schema` maps a field number to (name, decoder), or to (name, [decoder]) if repeated. Others are skipped."""

    def decode_message(data):
        message = {}
        for number, value in iterate_fields(data):
            if number in schema:
                name, decoder = schema[number]
                if isinstance(decoder, list):
                    message.setdefault(name, []).append(decoder[0](value))
                else:
                    message[name] = decoder(value)
        return message

    return decode_message


def decode_condition(data):
    decode_fields = create_decoder(
        {
            1: ("total_at_least_kw", int),
            2: ("zone_total_at_least", create_decoder({1: ("zone", bytes.decode), 2: ("kw", int)})),
            3: ("participants_at_least", int),
            4: ("requires_pledge", bytes.decode),
            5: ("requires_resource", bytes.decode),
            6: ("all_of", create_decoder({1: ("conditions", [decode_condition])})),
            7: ("any_of", create_decoder({1: ("conditions", [decode_condition])})),
            8: ("at_least", create_decoder({1: ("count", int), 2: ("conditions", [decode_condition])})),
            9: ("min_kw", int),
        }
    )
    return decode_fields(data)


decode_pledge_terms = create_decoder(
    {
        1: ("resource", bytes.decode),
        2: ("kw", int),
        3: ("escrow", {1: "FIRM", 2: "SHARED"}.get),
        4: ("condition", decode_condition),
        5: ("replaces", bytes.decode),
        6: ("min_kw", int),
        7: ("price_per_mwh", decode_zigzag),
        8: ("standby", bool),
    }
)
decode_outcome_summary = create_decoder(
    {
        1: ("status", DECIDED_STATUSES.get),
        2: ("committed_kw", int),
        3: ("abort_reason", ABORT_REASONS.get),
        4: ("shortfall_kw", int),
        5: ("decided_at_millis", int),
    }
)
decode_member = create_decoder(
    {
        1: ("id", bytes.decode),
        2: ("public_key", encode_base64),
        3: ("peer_address", bytes.decode),
        4: ("url", bytes.decode),
    }
)
decode_key_set = create_decoder({1: ("epoch", int), 2: ("members", [decode_member])})
decode_merkle_proof = create_decoder({1: ("leaf_index", int), 2: ("leaf_count", int), 3: ("path", encode_base64)})
decode_signature = create_decoder({1: ("member_index", int), 2: ("signature", encode_base64)})
decode_certificate = create_decoder({1: ("header", encode_base64), 2: ("signatures", [decode_signature])})
# A RunProof has the layout of a MessageProof.
decode_message_proof = create_decoder(
    {1: ("message", encode_base64), 2: ("salt", encode_base64), 3: ("proof", decode_merkle_proof)}
)
decode_batch_digest = create_decoder(
    {1: ("message_count", int), 2: ("acknowledged_count", int), 3: ("messages_root", encode_base64)}
)
decode_batch_proof = create_decoder(
    {
        1: ("receiver", bytes.decode),
        2: ("first_sequence", int),
        3: ("previous_hash", encode_base64),
        4: ("batches", [decode_batch_digest]),
        5: ("head_proof", decode_merkle_proof),
        6: ("certificate", decode_certificate),
    }
)
