"""The federation file, and the verification of certificates against it (docs/formats.md, "Keys and certificates")."""

import hashlib
import json
import os
import re
from dataclasses import dataclass
from pathlib import Path

from ._ed25519 import is_valid_public_key, is_valid_signature
from ._proof_json import JsonObject, get_byte_strings, get_bytes, get_object, get_objects, get_string, get_uint, require
from ._wire import WireMessage
from .errors import VerificationError

_SIGNATURE_CONTEXT = b"troth.v1.BlockHeader\0"
_HEADER_HASH_TAG = b"\x09"
_MEMBER_ID_PATTERN = re.compile(r"[A-Za-z0-9._-]{1,64}")


@dataclass(frozen=True)
class _KeySet:
    epoch: int
    member_ids: list[str]
    public_keys: list[bytes]
    urls: list[str]

    def validate(self, expected_epoch: int) -> None:
        member_count = len(self.member_ids)
        require(self.epoch == expected_epoch, f"a key set has epoch={self.epoch}, expected {expected_epoch}")
        require(3 <= member_count <= 5, f"a key set has {member_count} members, expected 3 to 5")
        require(len(set(self.member_ids)) == member_count, "a key set repeats a member id")
        require(len(set(self.public_keys)) == member_count, "a key set repeats a public key")
        for member_id, public_key in zip(self.member_ids, self.public_keys, strict=True):
            require(_MEMBER_ID_PATTERN.fullmatch(member_id) is not None, f"member id {member_id!r} is invalid")
            require(is_valid_public_key(public_key), f"the key of {member_id} is not a canonical point of prime order")


@dataclass(frozen=True)
class BlockHeader:
    """The fields of a header that a receipt depends on."""

    federation_id: str
    organization_id: str
    key_epoch: int
    height: int
    streams_root: bytes
    next_key_set: _KeySet


class Federation:
    """The federation file, which is the only trusted input of a verification."""

    def __init__(self, document: JsonObject) -> None:
        self.id = get_string(document, "id")
        self._organizations = {get_string(entry, "id"): entry for entry in get_objects(document, "organizations")}

    @classmethod
    def load(cls, path: str | os.PathLike[str]) -> "Federation":
        try:
            return cls(json.loads(Path(path).read_bytes()))
        except (ValueError, VerificationError) as error:
            raise VerificationError(f"{path} is not a federation file: {error}") from error

    def has_organization(self, organization_id: str) -> bool:
        return organization_id in self._organizations

    def add_organization(self, organization: JsonObject) -> None:
        """Trusts a member that the file lacks. The keys of a known member never change."""
        self._organizations.setdefault(get_string(organization, "id"), organization)

    def get_urls(self, organization_id: str) -> list[str]:
        """Returns the URLs of the organization's initial replicas."""
        return self._get_initial_key_set(organization_id).urls

    def get_ca_certificate(self, organization_id: str) -> str:
        return get_string(self._get_organization(organization_id), "ca_certificate")

    def verify_certificate(self, certificate: JsonObject, key_history: list[JsonObject]) -> BlockHeader:
        """Returns the header of `certificate` if a majority of its organization signed it."""
        header = _decode_header(certificate)
        require(
            len(key_history) == header.key_epoch,
            f"key_history has {len(key_history)} entries, but key_epoch={header.key_epoch}",
        )
        key_set = self._get_initial_key_set(header.organization_id)
        previous_height = 0
        for epoch, entry in enumerate([*key_history, certificate]):
            key_set.validate(epoch)
            entry_header = self._verify_signatures(entry, header.organization_id, key_set)
            require(entry_header.height > previous_height, f"height={entry_header.height} precedes epoch {epoch}")
            key_set, previous_height = entry_header.next_key_set, entry_header.height
        return header

    def _verify_signatures(self, certificate: JsonObject, organization_id: str, key_set: _KeySet) -> BlockHeader:
        header = _decode_header(certificate)
        actual = (header.federation_id, header.organization_id, header.key_epoch)
        expected = (self.id, organization_id, key_set.epoch)
        require(actual == expected, f"(federation_id, organization_id, key_epoch) is {actual}, expected {expected}")

        signed_message = _SIGNATURE_CONTEXT + _follow_link(certificate)
        member_count = len(key_set.public_keys)
        signer_indexes: set[int] = set()
        for signature in get_objects(certificate, "signatures"):
            index = get_uint(signature, "member_index", 32)
            require(index < member_count, f"member_index={index}, but the key set has {member_count} members")
            require(index not in signer_indexes, f"member_index={index} signs twice")
            require(
                is_valid_signature(key_set.public_keys[index], get_bytes(signature, "signature"), signed_message),
                f"the signature of member_index={index} of {organization_id} is invalid",
            )
            signer_indexes.add(index)
        require(
            len(signer_indexes) > member_count // 2,
            f"{len(signer_indexes)} signatures are not a majority of {member_count} members",
        )
        return header

    def _get_initial_key_set(self, organization_id: str) -> _KeySet:
        members = get_objects(get_object(self._get_organization(organization_id), "key_set"), "members")
        return _KeySet(
            epoch=0,
            member_ids=[get_string(member, "id") for member in members],
            public_keys=[get_bytes(member, "public_key") for member in members],
            urls=[get_string(member, "url") for member in members],
        )

    def _get_organization(self, organization_id: str) -> JsonObject:
        require(
            self.has_organization(organization_id), f"organization {organization_id!r} is not in the federation file"
        )
        return self._organizations[organization_id]


class KeyHistory:
    """The latest key set of one organization that certificates have proved, from the federation file's epoch 0."""

    def __init__(self, federation: Federation, organization_id: str) -> None:
        self.federation = federation
        self.organization_id = organization_id
        self.key_set = federation._get_initial_key_set(organization_id)
        self.former_member_ids: set[str] = set()

    def append_epoch_end(self, certificate: JsonObject) -> None:
        successor = self.federation._verify_signatures(certificate, self.organization_id, self.key_set).next_key_set
        successor.validate(self.key_set.epoch + 1)
        self.former_member_ids = self.former_member_ids.union(self.key_set.member_ids) - set(successor.member_ids)
        self.key_set = successor


def _follow_link(certificate: JsonObject) -> bytes:
    """Returns the header that the signatures must cover."""
    last_bytes = get_bytes(certificate, "header")
    for next_bytes in get_byte_strings(certificate, "later_headers"):
        last, following = WireMessage(last_bytes), WireMessage(next_bytes)
        is_same_epoch = not last.get_messages(12) and following.get_uint(3) == last.get_uint(3)
        require(
            is_same_epoch and following.get_bytes(5) == hashlib.sha256(_HEADER_HASH_TAG + last_bytes).digest(),
            "later_headers is no hash chain within its key epoch",
        )
        last_bytes = next_bytes
    return last_bytes


def _decode_header(certificate: JsonObject) -> BlockHeader:
    header = WireMessage(get_bytes(certificate, "header"))
    next_key_set = header.get_message(12)
    members = next_key_set.get_messages(2)
    return BlockHeader(
        federation_id=header.get_string(1),
        organization_id=header.get_string(2),
        key_epoch=header.get_uint(3),
        height=header.get_uint(4),
        streams_root=header.get_bytes(10),
        next_key_set=_KeySet(
            epoch=next_key_set.get_uint(1),
            member_ids=[member.get_string(1) for member in members],
            public_keys=[member.get_bytes(2) for member in members],
            urls=[member.get_string(4) for member in members],
        ),
    )
