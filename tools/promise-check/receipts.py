"""A receipt verifier, written from docs/formats.md alone. It calls OpenSSL for Ed25519."""

import functools
import hashlib
import json
from base64 import b64decode
from ctypes import CDLL, c_size_t, c_void_p
from ctypes.util import find_library
from dataclasses import dataclass
from pathlib import Path

from wire import decode_key_set, decode_protobuf

NID_ED25519 = 1087
SALT_SIZE = 16
LIBCRYPTO = CDLL(find_library("crypto"))
LIBCRYPTO.EVP_PKEY_new_raw_public_key.restype = LIBCRYPTO.EVP_MD_CTX_new.restype = c_void_p


class InvalidReceipt(Exception):
    pass


@dataclass(frozen=True)
class CertifiedMessage:
    sender: str
    receiver: str
    sequence: int
    key_set: dict
    height: int
    header: bytes
    block_time: float
    message: bytes


def require(is_true, message):
    if not is_true:
        raise InvalidReceipt(message)


def compute_hash(tag, *parts):
    return hashlib.sha256(bytes([tag]) + b"".join(parts)).digest()


def compute_root(node, proof):
    index, last, path = proof.get("leaf_index", 0), proof["leaf_count"] - 1, b64decode(proof.get("path", ""))
    require(index <= last, f"leaf_index={index} is not below leaf_count={last + 1}")
    while last > 0:
        left, size = 32 * (index % 4), 32 * min(3, last - index // 4 * 4)
        if size:
            require(len(path) >= size, f"the path has {len(path)} bytes, expected at least {size}")
            node, path = compute_hash(1, path[:left], node, path[left:size]), path[size:]
        index, last = index // 4, last // 4
    require(not path, f"the path has {len(path)} unused bytes")
    return compute_hash(2, proof["leaf_count"].to_bytes(4), node)


def compute_leaf_root(message_proof):
    salt = b64decode(message_proof["salt"])
    # With a salt of any length, bytes could move between it and the message under the same hash.
    require(len(salt) == SALT_SIZE, f"the salt has {len(salt)} bytes, expected {SALT_SIZE}")
    return compute_root(compute_hash(0, salt, b64decode(message_proof["message"])), message_proof["proof"])


@functools.cache
def is_signature_valid(public_key, message, signature):
    key = c_void_p(LIBCRYPTO.EVP_PKEY_new_raw_public_key(NID_ED25519, None, public_key, c_size_t(len(public_key))))
    context = c_void_p(LIBCRYPTO.EVP_MD_CTX_new())
    try:
        require(
            LIBCRYPTO.EVP_DigestVerifyInit(context, None, None, None, key) == 1, f"public_key={public_key} is invalid"
        )
        return (
            LIBCRYPTO.EVP_DigestVerify(context, signature, c_size_t(len(signature)), message, c_size_t(len(message)))
            == 1
        )
    finally:
        LIBCRYPTO.EVP_MD_CTX_free(context)
        LIBCRYPTO.EVP_PKEY_free(key)


class ReceiptVerifier:
    def __init__(self, federation_file):
        federation = json.loads(Path(federation_file).read_text())
        self.federation_id = federation["id"]
        self.initial_key_sets = {each["id"]: each["key_set"] for each in federation["organizations"]}
        # (key history, its result) by (organization id, epoch). Every receipt of an epoch repeats the same history.
        self._verified_histories: dict[tuple[str, int], tuple[list[dict], tuple[dict, int]]] = {}

    def verify_key_history(self, organization_id: str, key_history: list[dict]) -> tuple[dict, int]:
        """Returns the key set that follows `key_history`, and the last height of the epoch before it."""
        if not key_history:
            return self.initial_key_sets[organization_id], 0
        epoch = len(key_history)
        cached = self._verified_histories.get((organization_id, epoch))
        if cached and cached[0] == key_history:
            return cached[1]
        _, header = self.verify_certificate(key_history[-1], key_history[:-1])
        require(header[2].decode() == organization_id, f"organization_id={header[2]}, expected {organization_id}")
        key_set = decode_key_set(header[12])
        members = key_set["members"]
        require(key_set["epoch"] == epoch, f"next_key_set has epoch={key_set['epoch']}, expected {epoch}")
        require(3 <= len(members) <= 5, f"next_key_set has {len(members)} members")
        for field in ("id", "public_key"):
            require(len({each[field] for each in members}) == len(members), f"next_key_set repeats a member's {field}")
        self._verified_histories[organization_id, epoch] = key_history, (key_set, header[4])
        return key_set, header[4]

    def verify_certificate(self, certificate, key_history):
        header_bytes = b64decode(certificate["header"])
        header = decode_protobuf(header_bytes)
        require(header[1].decode() == self.federation_id, f"federation_id={header[1]}")
        require(header.get(3, 0) == len(key_history), f"key_epoch={header.get(3, 0)}, expected {len(key_history)}")
        key_set, previous_height = self.verify_key_history(header[2].decode(), key_history)
        require(header[4] > previous_height, f"height={header[4]}, but the epoch begins after {previous_height}")
        public_keys = [b64decode(member["public_key"]) for member in key_set["members"]]
        signatures = {each.get("member_index", 0): b64decode(each["signature"]) for each in certificate["signatures"]}
        require(len(signatures) == len(certificate["signatures"]), "a member_index is repeated")
        require(2 * len(signatures) > len(public_keys), f"{len(signatures)} distinct signers of {len(public_keys)}")
        for index, signature in signatures.items():
            is_valid = is_signature_valid(public_keys[index], b"troth.v1.BlockHeader\0" + header_bytes, signature)
            require(is_valid, f"the signature of member_index={index} is invalid")
        return header_bytes, header

    def verify_receipt(self, receipt):
        batch, proof = receipt["batch"], receipt["message"]
        header_bytes, header = self.verify_certificate(batch["certificate"], batch.get("key_history", []))
        first_sequence = sequence = batch.get("first_sequence", 0)
        chain_hash = b64decode(batch["previous_hash"])
        for digest in batch["batches"]:
            counters = sequence.to_bytes(8) + digest["message_count"].to_bytes(4)
            counters += digest.get("acknowledged_count", 0).to_bytes(8)
            root = b64decode(digest["messages_root"])
            chain_hash = compute_hash(6, len(chain_hash).to_bytes(4), chain_hash, counters, root)
            sequence += digest["message_count"]
        head = compute_hash(7, sequence.to_bytes(8), chain_hash, batch["receiver"].encode())
        require(compute_root(head, batch["head_proof"]) == header[10], "streams_root does not match")
        first_digest, leaf_count = batch["batches"][0], proof["proof"]["leaf_count"]
        require(
            leaf_count == first_digest["message_count"], f"leaf_count={leaf_count} is not the batch's message_count"
        )
        require(compute_leaf_root(proof) == b64decode(first_digest["messages_root"]), "messages_root does not match")
        return CertifiedMessage(
            sender=header[2].decode(),
            receiver=batch["receiver"],
            sequence=first_sequence + proof["proof"].get("leaf_index", 0),
            key_set=self.verify_key_history(header[2].decode(), batch.get("key_history", []))[0],
            height=header[4],
            header=header_bytes,
            block_time=header[6] / 1000,
            message=b64decode(proof["message"]),
        )
