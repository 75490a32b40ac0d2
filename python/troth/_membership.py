"""The check that a server is not a removed replica, before it gets a token (docs/formats.md, "Membership proofs")."""

import http.client
import json
import math
import os
import secrets
import ssl
import threading
import time
from collections.abc import Callable, Sequence
from contextlib import closing, suppress
from typing import Any, NamedTuple, cast
from urllib.parse import urlsplit

from ._ed25519 import is_valid_signature
from ._key_history_store import KeyHistoryStore
from ._proof_json import JsonObject, get_bytes, get_object, get_objects, get_uint, require
from .errors import ApiError, VerificationError
from .federation import Federation, KeyHistory

_VALIDITY_SECONDS = 30.0
# A replica waits this long, plus a round trip, for the other members' attestations.
_SERVER_WAIT_SECONDS = 0.5
# After the first majority, a new client waits this long for its other URLs, or a quarter of its timeout.
_OTHER_ADDRESSES_TIMEOUT_SECONDS = 0.3
_PROOF_ERRORS = (OSError, http.client.HTTPException, ValueError, RecursionError, VerificationError)
_MAX_RESPONSE_BYTES = 16 << 20

ConnectionFactory = Callable[[str, float], http.client.HTTPSConnection]


class _Answer(NamedTuple):
    known_epoch: int
    status: int
    body: bytes


class MembershipGuard:
    """Keeps the key history of the client's organization, and when a majority last attested its end. Thread-safe."""

    def __init__(
        self,
        federation: Federation,
        organization_id: str,
        state_directory: str | os.PathLike[str] | None,
        requires_store: bool,
        call_timeout: float,
        on_proof: Callable[[JsonObject], None],
        addresses: Sequence[str],
        create_connection: ConnectionFactory,
    ) -> None:
        self._history = KeyHistory(federation, organization_id)
        self._store = KeyHistoryStore(self._history, state_directory)
        self._requires_store = requires_store
        self._on_proof = on_proof
        self._addresses = addresses
        self._other_addresses_timeout = min(_OTHER_ADDRESSES_TIMEOUT_SECONDS, call_timeout / 4)
        self._last_shortfall: str | None = None
        self._create_connection = create_connection
        self._lock = threading.Lock()
        self._valid_until = -math.inf
        self._failure_times: dict[str, float] = {}

    def require_member(self, address: str, server: ssl.SSLSocket, deadline: float) -> None:
        """Raises `ConnectionError` unless `server`, which is connected to `address`, may get a token.

        Raises `ApiError` if the key history cannot be stored.
        """
        if not self._lock.acquire(timeout=max(0, min(deadline - time.monotonic(), threading.TIMEOUT_MAX))):
            raise ConnectionError("the token was not sent, because the membership proof is late")
        try:
            shortfall = self._renew_confirmation(address, deadline) if time.monotonic() >= self._valid_until else None
            self._last_shortfall = shortfall
            if self._requires_store and (failure := self._store.check_writable()):
                advice = "make that directory writable, set XDG_STATE_HOME or state_directory, or opt out with"
                message = f"the request was not sent: {failure}; {advice} allow_unwritable_state=True"
                raise ApiError("PERMISSION_DENIED", message, retryable=False)
            replica_id = _read_replica_id(server, self._history.organization_id)
            if replica_id in self._history.former_member_ids:
                raise ConnectionError(f"the token was not sent, because {replica_id} has been removed")
            if shortfall:
                raise ConnectionError(f"the token was not sent, because {shortfall}")
        finally:
            self._lock.release()

    def get_shortfall(self) -> str | None:
        """Returns why the last check found no majority, or None."""
        return self._last_shortfall

    def _renew_confirmation(self, first_address: str, deadline: float) -> str | None:
        """Asks one replica after another until a majority has answered. Returns None then, and otherwise the reason."""
        start_time = time.monotonic()
        self._store.extend_history()
        tally = _AttestationTally(self._history)
        descriptions: dict[str, str] = {}
        candidates = [first_address]
        asks_other_addresses = self._valid_until == -math.inf
        while candidates and (remaining := deadline - time.monotonic()) > 0:
            address = min(candidates, key=lambda candidate: self._failure_times.get(candidate, -math.inf))
            known_epoch = self._history.key_set.epoch
            try:
                answer = self._request_proof(address, tally.nonce, known_epoch, remaining)
                descriptions[address] = self._count_answer(answer, tally)
            except _PROOF_ERRORS as error:
                descriptions[address] = repr(error)
                self._failure_times[address] = time.monotonic()
            if tally.has_majority() and asks_other_addresses:
                asks_other_addresses = False
                self._ask_other_addresses(tally, descriptions, deadline)
            if tally.has_majority():
                self._valid_until = start_time + _VALIDITY_SECONDS
                return None
            known = [*self._addresses, *(urlsplit(url).netloc for url in self._history.key_set.urls)]
            candidates = [candidate for candidate in known if candidate and candidate not in descriptions]
        key_set = self._history.key_set
        advice = f"; if a site recovery has lost that epoch, delete {self._store.directory} and restart the client"
        return (
            f"only {tally.count_members()} of the {len(key_set.member_ids)} members of"
            f" {self._history.organization_id} confirmed key epoch {key_set.epoch}: {descriptions}"
            + (advice if key_set.epoch > 0 and tally.has_uncounted_attestation() else "")
        )

    def _ask_other_addresses(self, tally: "_AttestationTally", descriptions: dict[str, str], deadline: float) -> None:
        """Asks the addresses without a description together. One may know that the attested key set has ended."""
        timeout = max(0.001, min(self._other_addresses_timeout, deadline - time.monotonic()))
        end_time = time.monotonic() + timeout
        known_epoch = self._history.key_set.epoch
        answers: dict[str, _Answer] = {}

        def store_answer(address: str) -> None:
            with suppress(*_PROOF_ERRORS):
                answers[address] = self._request_proof(address, tally.nonce, known_epoch, timeout)

        threads = []
        for address in set(self._addresses) - descriptions.keys():
            thread = threading.Thread(target=store_answer, args=(address,), daemon=True)
            # Python 3.12 starts no thread during interpreter shutdown.
            with suppress(RuntimeError):
                thread.start()
                threads.append(thread)
        for thread in threads:
            thread.join(max(0, end_time - time.monotonic()))
        for address, answer in answers.copy().items():
            with suppress(*_PROOF_ERRORS):
                descriptions[address] = self._count_answer(answer, tally)

    def _request_proof(self, address: str, nonce: str, known_epoch: int, timeout: float) -> _Answer:
        """Changes no state, so it needs no lock."""
        with closing(self._create_connection(address, timeout)) as connection:
            connection.connect()
            connect_timeout = cast(float, connection.sock.gettimeout())
            connection.sock.settimeout(min(timeout, connect_timeout + _SERVER_WAIT_SECONDS))
            connection.request("GET", f"/v1/membership?nonce={nonce}&known_epoch={known_epoch}")
            response = connection.getresponse()
            return _Answer(known_epoch, response.status, response.read(_MAX_RESPONSE_BYTES))

    def _count_answer(self, answer: _Answer, tally: "_AttestationTally") -> str:
        """Adds `answer` to `tally` and to the key history, and returns its description."""
        require(answer.status != 404, "it serves no membership proof, as a replica before release 0.4.0")
        require(answer.status == 200, f"HTTP {answer.status}")
        proof = json.loads(answer.body)
        require(isinstance(proof, dict), "the response is not a JSON object")
        self._on_proof(proof)
        attestations = get_objects(proof, "attestations")
        # They come first, because beside an epoch end that does not verify they show that a stored epoch may be lost.
        tally.add_attestations(attestations)
        # Another answer may have extended the history since the request.
        for epoch_end in get_objects(proof, "key_history")[self._history.key_set.epoch - answer.known_epoch :]:
            self._store.append_epoch_end(epoch_end)
        return f"attestation_count={len(attestations)}"


class _AttestationTally:
    """Counts the members of the latest key set of `history` that have answered one nonce."""

    def __init__(self, history: KeyHistory) -> None:
        self.nonce = secrets.token_hex(16)
        self._history = history
        self._attestations: set[tuple[int, int, bytes]] = set()

    def add_attestations(self, attestations: Sequence[JsonObject]) -> None:
        require(len(attestations) <= 5, f"the response has {len(attestations)} attestations, expected at most 5")
        for attestation in attestations:
            signature = get_object(attestation, "signature")
            index = get_uint(signature, "member_index", 32)
            self._attestations.add((get_uint(attestation, "epoch", 64), index, get_bytes(signature, "signature")))

    def count_members(self) -> int:
        return len(self._find_signer_ids())

    def has_majority(self) -> bool:
        return self.count_members() > len(self._history.key_set.member_ids) // 2

    def has_uncounted_attestation(self) -> bool:
        return len(self._attestations) > len(self._find_signer_ids())

    def _find_signer_ids(self) -> set[str]:
        history, key_set = self._history, self._history.key_set
        fields = ["troth.v1.EpochAttestation", history.federation.id, history.organization_id, str(key_set.epoch)]
        message = "\0".join([*fields, self.nonce]).encode()
        return {
            key_set.member_ids[index]
            for epoch, index, signature in self._attestations
            if epoch == key_set.epoch
            and index < len(key_set.member_ids)
            and is_valid_signature(key_set.public_keys[index], signature, message)
        }


def _read_replica_id(server: ssl.SSLSocket, organization_id: str) -> str | None:
    """Returns None if the certificate of `server` names no replica of `organization_id`, as a proxy's."""
    certificate: Any = server.getpeercert()
    subject: dict[str, str] = dict(attribute for name in certificate.get("subject", ()) for attribute in name)
    return subject.get("commonName") if subject.get("organizationName") == organization_id else None
