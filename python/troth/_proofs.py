"""The proof that an organization sent a message (docs/formats.md, "Receipts", steps 1 to 5)."""

import hashlib
import struct
from dataclasses import dataclass

from ._proof_json import JsonObject, get_bytes, get_object, get_objects, get_string, get_uint, require
from ._wire import WireMessage
from .federation import Federation

_SALTED_LEAF, _TREE_NODE, _TREE_ROOT, _STREAM_CHAIN, _STREAM_HEAD = 0, 1, 2, 6, 7
_HASH_BYTES = 32
_SALT_BYTES = 16
_TREE_ARITY = 4


@dataclass(frozen=True)
class ProvenMessage:
    sender: str
    receiver: str
    message: WireMessage


@dataclass(frozen=True)
class _ProvenBatch:
    # Keeps the proof alive, so that its `id` stays unique.
    proof: JsonObject
    sender: str
    receiver: str
    message_count: int
    messages_root: bytes


# By the `id` of each proof, which nothing may change meanwhile. The receipts of one response share a few proofs.
BatchCache = dict[int, _ProvenBatch]


def verify_receipt(federation: Federation, receipt: JsonObject, cache: BatchCache | None = None) -> ProvenMessage:
    batch_proof, message_proof = get_object(receipt, "batch"), get_object(receipt, "message")
    cache = {} if cache is None else cache
    if (batch := cache.get(id(batch_proof))) is None:
        batch = cache[id(batch_proof)] = _verify_batch(federation, batch_proof)

    message, salt = get_bytes(message_proof, "message"), get_bytes(message_proof, "salt")
    merkle_proof = get_object(message_proof, "proof")
    require(len(salt) == _SALT_BYTES, f"salt has {len(salt)} bytes, expected {_SALT_BYTES}")
    require(
        get_uint(merkle_proof, "leaf_count", 32) == batch.message_count,
        "proof.leaf_count differs from batches[0].message_count",
    )
    message_leaf = _compute_hash(_SALTED_LEAF, salt + message)
    require(
        _compute_root(message_leaf, merkle_proof) == batch.messages_root,
        "proof does not lead to batches[0].messages_root",
    )
    return ProvenMessage(batch.sender, batch.receiver, WireMessage(message))


def _verify_batch(federation: Federation, batch_proof: JsonObject) -> _ProvenBatch:
    header = federation.verify_certificate(
        get_object(batch_proof, "certificate"), get_objects(batch_proof, "key_history")
    )

    digests = get_objects(batch_proof, "batches")
    require(bool(digests), "batches is empty")
    sequence, chain = get_uint(batch_proof, "first_sequence", 64), get_bytes(batch_proof, "previous_hash")
    for digest in digests:
        message_count = get_uint(digest, "message_count", 32)
        counters = struct.pack(">QIQ", sequence, message_count, get_uint(digest, "acknowledged_count", 64))
        sized_chain = struct.pack(">I", len(chain)) + chain
        chain = _compute_hash(_STREAM_CHAIN, sized_chain + counters + get_bytes(digest, "messages_root"))
        sequence += message_count
        require(sequence < 2**64, f"sequence={sequence} overflows 64 bits")

    receiver = get_string(batch_proof, "receiver")
    # A lone surrogate, which JSON allows, must fail the comparison below instead of raising UnicodeEncodeError.
    encoded_receiver = receiver.encode(errors="surrogatepass")
    head_leaf = _compute_hash(_STREAM_HEAD, struct.pack(">Q", sequence) + chain + encoded_receiver)
    require(
        _compute_root(head_leaf, get_object(batch_proof, "head_proof")) == header.streams_root,
        "head_proof does not lead to the header's streams_root",
    )
    message_count, messages_root = get_uint(digests[0], "message_count", 32), get_bytes(digests[0], "messages_root")
    return _ProvenBatch(batch_proof, header.organization_id, receiver, message_count, messages_root)


def _compute_root(leaf_hash: bytes, proof: JsonObject) -> bytes:
    index, leaf_count = get_uint(proof, "leaf_index", 32), get_uint(proof, "leaf_count", 32)
    require(index < leaf_count, f"leaf_index={index} is not below leaf_count={leaf_count}")
    node, width, path = leaf_hash, leaf_count, get_bytes(proof, "path")
    while width > 1:
        index, position = divmod(index, _TREE_ARITY)
        sibling_bytes = (min(_TREE_ARITY, width - index * _TREE_ARITY) - 1) * _HASH_BYTES
        if sibling_bytes > 0:
            require(len(path) >= sibling_bytes, "path is too short")
            left_bytes = position * _HASH_BYTES
            node = _compute_hash(_TREE_NODE, path[:left_bytes] + node + path[left_bytes:sibling_bytes])
            path = path[sibling_bytes:]
        width = (width + _TREE_ARITY - 1) // _TREE_ARITY
    require(not path, "path is too long")
    return _compute_hash(_TREE_ROOT, struct.pack(">I", leaf_count) + node)


def _compute_hash(tag: int, data: bytes) -> bytes:
    return hashlib.sha256(bytes([tag]) + data).digest()
