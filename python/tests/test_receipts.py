"""The verifier against the committed test vectors, and against key histories that the test signs itself."""

import base64
import copy
import hashlib
import json
import unittest
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from troth import Federation, VerificationError, verify_outcome, verify_pledge
from troth.receipts import verify_abandonment, verify_admission

FIXTURE_DIRECTORY = Path(__file__).parents[2] / "audit/src/test/fixtures/rules-1"


def list_scalars(node: Any) -> Iterator[tuple[Any, Any]]:
    """Yields the container and the key of every scalar below `node`."""
    for key, child in list(node.items() if isinstance(node, dict) else enumerate(node)):
        if isinstance(child, dict | list):
            yield from list_scalars(child)
        else:
            yield node, key


def list_alterations(key: str, value: int | str) -> Iterator[Any]:
    yield from (None, [1], True, "\ud800")
    if isinstance(value, int):
        yield from (value + 1, -1, 2**64 - 1, 2**64)
    elif key == "receiver":
        yield "c"
    else:
        data = base64.b64decode(value)
        flipped = (data[:index] + bytes([data[index] ^ 1]) + data[index + 1 :] for index in range(len(data)))
        for altered in (*flipped, data[:-1], data + b"\0"):
            yield base64.b64encode(altered).decode()


class PledgeReceiptTest(unittest.TestCase):
    def setUp(self) -> None:
        self.federation = Federation.load(FIXTURE_DIRECTORY / "federation.json")
        self.pledge = json.loads((FIXTURE_DIRECTORY / "pledge.json").read_bytes())
        self.batch = self.pledge["receipt"]["batch"]

    def assert_rejected(self, expected_message: str) -> None:
        with self.assertRaisesRegex(VerificationError, expected_message):
            verify_pledge(self.federation, self.pledge)

    def test_accepts_receipt_after_key_rotation(self) -> None:
        self.assertEqual(len(self.batch["key_history"]), 1)
        self.assertGreater(verify_pledge(self.federation, self.pledge).year, 2020)

    def test_rejects_every_altered_byte_and_number(self) -> None:
        alteration_count = 0
        for container, key in list_scalars(self.pledge["receipt"]):
            original = container[key]
            for altered in list_alterations(key, original):
                container[key] = altered
                self.assert_rejected("")
                alteration_count += 1
            container[key] = original
        self.assertGreater(alteration_count, 1000)

    def test_rejects_receipt_for_other_terms(self) -> None:
        original = self.pledge
        for name, value in {
            "id": "b:first",
            "round_id": "b:evening-peak",
            "resource": "b:factory",
            "kw": 31,
            "escrow": "SHARED",
            "condition": {"total_at_least_kw": 99},
            "replaces": "",
            "min_kw": 1,
            "price_per_mwh": -1,
        }.items():
            self.pledge = {**original, name: value}
            self.assert_rejected(f"the receipt has {name}=")

    def test_rejects_minority_of_signatures(self) -> None:
        del self.batch["certificate"]["signatures"][2:]
        self.assert_rejected("2 signatures are not a majority of 5")

    def test_rejects_repeated_signer(self) -> None:
        signatures = self.batch["certificate"]["signatures"]
        signatures[2:] = [signatures[0]]
        self.assert_rejected("signs twice")

    def test_rejects_missing_key_history(self) -> None:
        del self.batch["key_history"]
        self.assert_rejected("key_history has 0 entries")

    def test_rejects_missing_receipt(self) -> None:
        del self.pledge["receipt"]
        self.assert_rejected("has no receipt")

    def test_rejects_other_federation(self) -> None:
        self.federation.id = "other"
        self.assert_rejected("federation_id")

    def test_rejects_pledge_receipt_as_abandonment_or_admission(self) -> None:
        receipt = self.pledge["receipt"]
        abandoned_round: Any = {"id": self.pledge["round_id"], "committed_kw": 0, "receipt": receipt}
        with self.assertRaisesRegex(VerificationError, "proves no abandonment"):
            verify_abandonment(self.federation, "a", abandoned_round)
        with self.assertRaisesRegex(VerificationError, "not about an admission"):
            verify_admission(self.federation, "a", receipt)
        with self.assertRaisesRegex(VerificationError, "sender"):
            verify_admission(self.federation, "b", receipt)

    def test_rejects_pledge_receipt_as_outcome(self) -> None:
        decided_round = copy.copy(self.pledge)
        decided_round.update(id=self.pledge["round_id"], status="FINALIZED")
        with self.assertRaisesRegex(VerificationError, "not about an outcome"):
            verify_outcome(self.federation, decided_round)


def encode_field(number: int, value: int | bytes) -> bytes:
    """Encodes an integer below 128, or fewer than 16,384 bytes."""
    if isinstance(value, int):
        return bytes([number << 3, value])
    return bytes([number << 3 | 2, len(value) & 0x7F | 0x80, len(value) >> 7]) + value


class KeyHistoryTest(unittest.TestCase):
    """The organization's own majority signs each of these rotations, so only the rules for key sets reject them."""

    def setUp(self) -> None:
        self.private_keys = [Ed25519PrivateKey.from_private_bytes(bytes([seed]) * 32) for seed in range(3)]
        self.public_keys = [key.public_key().public_bytes(Encoding.Raw, PublicFormat.Raw) for key in self.private_keys]
        members = [
            {"id": f"m{index}", "public_key": base64.b64encode(key).decode()}
            for index, key in enumerate(self.public_keys)
        ]
        self.federation = Federation({"id": "f", "organizations": [{"id": "a", "key_set": {"members": members}}]})

    def sign_header(self, epoch: int, height: int, next_key_set: bytes = b"") -> dict[str, Any]:
        fields: dict[int, int | bytes] = {1: b"f", 2: b"a", 3: epoch, 4: height, 12: next_key_set}
        return self.sign_bytes(b"".join(encode_field(number, value) for number, value in fields.items()))

    def sign_bytes(self, header: bytes) -> dict[str, Any]:
        signatures = [key.sign(b"troth.v1.BlockHeader\0" + header) for key in self.private_keys[:2]]
        return {
            "header": base64.b64encode(header).decode(),
            "signatures": [
                {"member_index": index, "signature": base64.b64encode(signature).decode()}
                for index, signature in enumerate(signatures)
            ],
        }

    def verify_rotation(self, third_key: bytes, height: int = 6) -> None:
        members = [
            encode_field(2, encode_field(1, b"m%d" % index) + encode_field(2, key))
            for index, key in enumerate([*self.public_keys[:2], third_key])
        ]
        epoch_end = self.sign_header(epoch=0, height=5, next_key_set=encode_field(1, 1) + b"".join(members))
        self.federation.verify_certificate(self.sign_header(epoch=1, height=height), [epoch_end])

    def verify_link(self, header_suffix: bytes, linked_suffix: bytes) -> None:
        header = encode_field(1, b"f") + encode_field(2, b"a") + encode_field(4, 1)
        later = header + encode_field(5, hashlib.sha256(b"\x09" + header + linked_suffix).digest())
        certificate = self.sign_bytes(later)
        certificate["later_headers"] = [certificate["header"]]
        certificate["header"] = base64.b64encode(header + header_suffix).decode()
        self.federation.verify_certificate(certificate, [])

    def test_accepts_only_unbroken_link_within_epoch(self) -> None:
        self.verify_link(b"", b"")
        epoch_end = encode_field(12, encode_field(1, 1))
        for suffixes in ((encode_field(6, 9), b""), (epoch_end, epoch_end)):
            with self.assertRaisesRegex(VerificationError, "no hash chain"):
                self.verify_link(*suffixes)

    def test_accepts_valid_rotation(self) -> None:
        self.verify_rotation(self.public_keys[2])

    def test_rejects_height_before_epoch(self) -> None:
        with self.assertRaisesRegex(VerificationError, "height=5 precedes epoch 1"):
            self.verify_rotation(self.public_keys[2], height=5)

    def test_rejects_repeated_key(self) -> None:
        with self.assertRaisesRegex(VerificationError, "repeats a public key"):
            self.verify_rotation(self.public_keys[0])

    def test_rejects_key_without_prime_order(self) -> None:
        field_prime = 2**255 - 19
        valid_y = int.from_bytes(self.public_keys[2], "little") % 2**255
        invalid_coordinates = {
            "identity": 1,
            "order 2": field_prime - 1,
            "order 4": 0,
            "a valid key plus the point of order 2": field_prime - valid_y,
            "not on the curve": 2,
            "not canonical": field_prime + 3,
        }
        for description, y in invalid_coordinates.items():
            with self.subTest(description), self.assertRaisesRegex(VerificationError, "prime order"):
                self.verify_rotation(y.to_bytes(32, "little"))
