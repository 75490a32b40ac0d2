"""Which servers get the token. Epoch 0 has the replicas 0, 1 and 2. In epoch 1, replica 3 has replaced replica 0."""

import base64
import http.client
import json
import os
import ssl
import tempfile
import threading
import unittest
from collections.abc import Callable
from pathlib import Path
from typing import Any
from unittest import mock
from urllib.parse import parse_qs, urlsplit

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from troth import ApiError, Client, Federation

KEYS = [Ed25519PrivateKey.from_private_bytes(bytes([index]) * 32) for index in range(4)]
PUBLIC_KEYS = [key.public_key().public_bytes(Encoding.Raw, PublicFormat.Raw) for key in KEYS]
URLS = [f"https://replica-{index}:1" for index in range(4)]
# Takes the nonce and `known_epoch`. None stands for a release without proofs.
ProofHandler = Callable[[str, int], Any] | None


def encode_base64(data: bytes) -> str:
    return base64.b64encode(data).decode()


def encode_field(number: int, value: bytes) -> bytes:
    return bytes([number << 3 | 2, len(value) & 0x7F | 0x80, len(value) >> 7]) + value


def sign_message(index: int, epoch: int, message: bytes) -> dict[str, Any]:
    return {"member_index": index - epoch, "signature": encode_base64(KEYS[index].sign(message))}


def certify_replacement() -> dict[str, Any]:
    members = [encode_field(1, b"replica-%d" % index) + encode_field(2, PUBLIC_KEYS[index]) for index in (1, 2, 3)]
    key_set = b"\x08\x01" + b"".join(encode_field(2, member) for member in members)
    header = encode_field(1, b"grid") + encode_field(2, b"org-01") + encode_field(12, key_set)
    signatures = [sign_message(index, 0, b"troth.v1.BlockHeader\0" + header) for index in (1, 2)]
    return {"header": encode_base64(header), "signatures": signatures}


def serve_proof(epoch: int, *signer_indexes: int) -> Callable[[str, int], Any]:
    def create_proof(nonce: str, known_epoch: int) -> dict[str, Any]:
        message = "\0".join(["troth.v1.EpochAttestation", "grid", "org-01", str(epoch), nonce]).encode()
        attestations = [{"epoch": epoch, "signature": sign_message(index, epoch, message)} for index in signer_indexes]
        return {"key_history": [certify_replacement()][known_epoch:epoch], "attestations": attestations}

    return create_proof


class MembershipTest(unittest.TestCase):
    def setUp(self) -> None:
        self.clock = self.enterContext(mock.patch("time.monotonic", return_value=0))
        self.enterContext(mock.patch("time.sleep", self.advance_time))
        self.enterContext(mock.patch.object(ssl, "create_default_context"))
        self.enterContext(mock.patch.object(http.client, "HTTPSConnection", self.create_connection))
        self.handlers: list[ProofHandler] = [serve_proof(1, 1, 2)] * 4
        self.token_receivers: list[int] = []
        self.down_indexes: set[int] = set()
        self.reset_state_home()

    def reset_state_home(self) -> None:
        self.state_home = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.enterContext(mock.patch.dict(os.environ, XDG_STATE_HOME=str(self.state_home)))

    def advance_time(self, seconds: float) -> None:
        self.clock.return_value += seconds

    def create_connection(self, address: str, **_: object) -> mock.Mock:
        index = URLS.index(f"https://{address}")
        subject = [[("organizationName", "org-01")], [("commonName", f"replica-{index}")]]
        connection = mock.Mock(sock=mock.Mock(getpeercert=lambda: {"subject": subject}, gettimeout=lambda: 1))

        def send_request(_method: str, target: str, _body: object = None, headers: Any = ()) -> None:
            status, document = 200, {"id": "org-01:battery"}
            if "Authorization" in headers:
                self.token_receivers.append(index)
            elif handler := self.handlers[index]:
                query = parse_qs(urlsplit(target).query)
                document = handler(query["nonce"][0], int(query["known_epoch"][0]))
            else:
                status = 404
            connection.getresponse.return_value = mock.Mock(status=status, read=lambda *_: json.dumps(document))

        connection.request = send_request
        if index in self.down_indexes:
            connection.connect.side_effect = ConnectionRefusedError
        return connection

    def create_client(self, *indexes: int, timeout: float = 30, **options: Any) -> Client:
        members = [
            {"id": f"replica-{index}", "public_key": encode_base64(PUBLIC_KEYS[index]), "url": URLS[index]}
            for index in range(3)
        ]
        organization = {"id": "org-01", "key_set": {"members": members}}
        federation = Federation({"id": "grid", "rules_version": 3, "organizations": [organization]})
        urls = [URLS[index] for index in indexes]
        return Client(federation, "org-01", "secret", urls=urls, timeout=timeout, failover_timeout=3600, **options)

    def test_sends_no_token_to_removed_replica(self) -> None:
        behaviors: dict[str, ProofHandler] = {
            "relays the current proof": serve_proof(1, 1, 2),
            "attests its epoch twice": serve_proof(0, 0, 0),
            "replays a proof": lambda *_: serve_proof(0, 0, 1, 2)("earlier-nonce", 0),
            "claims an earlier release": None,
            "returns no object": lambda *_: [],
            "returns a malformed certificate": lambda *_: {"key_history": [{"header": "/w=="}]},
        }
        for behavior, handler in behaviors.items():
            with self.subTest(behavior):
                self.handlers[0] = handler
                self.reset_state_home()
                self.assertRaisesRegex(ApiError, "replica-0 has been removed", self.create_client(0).get_resource, "b")
                self.reset_state_home()
                self.create_client(0, 1).get_resource("battery")
                self.assertEqual(set(self.token_receivers), {1})

    def test_prefers_later_key_set_of_another_url_to_majority_of_old_epoch(self) -> None:
        self.handlers[0] = serve_proof(0, 0, 1)
        self.enterContext(mock.patch("troth._membership._OTHER_ADDRESSES_TIMEOUT_SECONDS", 3600))
        self.create_client(0, 2, 3, timeout=4 * 3600).get_resource("battery")
        self.assertEqual(self.token_receivers, [2])

    def test_stops_waiting_for_silent_url_and_asks_it_only_in_first_check(self) -> None:
        requested, released = threading.Semaphore(0), threading.Event()
        self.addCleanup(released.set)

        def await_release(*_: object) -> None:
            requested.release()
            released.wait()

        self.handlers[2] = await_release
        client = self.create_client(1, 2)
        client.get_resource("battery")
        self.assertTrue(requested.acquire(timeout=60))
        self.advance_time(30)
        client.get_resource("battery")
        self.assertFalse(requested.acquire(blocking=False))
        self.assertEqual(self.token_receivers, [1, 1])

    def test_waits_for_silent_url_for_fraction_of_short_call_timeout(self) -> None:
        silent_thread = mock.Mock(join=self.advance_time)
        self.enterContext(mock.patch("troth._membership.threading", wraps=threading, TIMEOUT_MAX=3600))
        self.enterContext(mock.patch("troth._membership.threading.Thread", return_value=silent_thread))
        for timeout, expected_wait in ((0.25, 0.0625), (30, 0.3)):
            with self.subTest(timeout=timeout):
                self.clock.return_value = 0
                self.create_client(1, 2, timeout=timeout).get_resource("battery")
                self.assertAlmostEqual(self.clock.return_value, expected_wait)

    def test_sends_no_token_while_only_minority_answers(self) -> None:
        self.handlers = [serve_proof(0, 0), *[mock.Mock(side_effect=ConnectionRefusedError)] * 3]
        self.assertRaisesRegex(ApiError, "only 1 of the 3 members", self.create_client(0).get_resource, "battery")
        self.assertEqual(self.token_receivers, [])

    def test_names_missing_majority_if_last_attempt_finds_replica_down(self) -> None:
        self.handlers[0] = serve_proof(0, 0)
        self.down_indexes = {1, 2}
        with mock.patch("time.sleep", lambda _: self.advance_time(15)):
            client = self.create_client(0, 1)
            self.assertRaisesRegex(ApiError, "no majority confirms the members: only 1 of", client.get_resource, "b")

    def test_remembers_removal_in_next_process(self) -> None:
        self.create_client(1).get_resource("battery")
        self.handlers = [serve_proof(0, 0, 1)] * 4
        self.assertRaisesRegex(ApiError, "replica-0 has been removed", self.create_client(0).get_resource, "battery")
        self.assertRaisesRegex(ApiError, f"delete {self.state_home}", self.create_client(1).get_resource, "battery")
        self.assertEqual(self.token_receivers, [1])

    def test_names_stored_history_if_organization_has_passed_lost_epoch(self) -> None:
        self.create_client(1).get_resource("battery")
        create_proof = serve_proof(2, 2, 3)
        # It does not verify as the end of the stored epoch 1.
        key_history = [certify_replacement()]
        self.handlers = [lambda nonce, epoch: {**create_proof(nonce, epoch), "key_history": key_history}] * 4
        self.assertRaisesRegex(ApiError, f"delete {self.state_home}", self.create_client(1).get_resource, "battery")

    def test_replaces_damaged_stored_epoch(self) -> None:
        self.create_client(1).get_resource("battery")
        [path] = self.state_home.rglob("0.json")
        path.write_text("{")
        with self.assertLogs("troth", "WARNING"):
            self.create_client(1).get_resource("battery")
        self.assertEqual(json.loads(path.read_text()), certify_replacement())

    def test_sends_no_token_without_writable_state_directory_unless_opted_out(self) -> None:
        (self.state_home / "troth").touch()
        self.handlers = [serve_proof(0, 0, 1)] * 3
        with self.assertRaisesRegex(ApiError, "PERMISSION_DENIED.*cannot store the key history.*allow_unwritable"):
            self.create_client(1).put_resource("battery", {})
        self.assertEqual(self.token_receivers, [])
        self.create_client(1, allow_unwritable_state=True).get_resource("battery")
        self.assertEqual(self.token_receivers, [1])

    def test_sends_no_token_until_epoch_end_is_stored(self) -> None:
        client = self.create_client(1)
        with mock.patch("os.fsync", side_effect=OSError("no space left on device")), self.assertLogs("troth"):
            self.assertRaisesRegex(ApiError, "no space left", client.get_resource, "battery")
        self.assertEqual(self.token_receivers, [])
        client.get_resource("battery")
        self.assertEqual([path.name for path in self.state_home.rglob("*.*")], ["0.json"])

    def test_learns_of_removal_after_30_seconds_and_never_forgets_it(self) -> None:
        client = self.create_client(0)
        self.handlers[0] = serve_proof(0, 0, 1)
        client.get_resource("battery")
        for handler in (serve_proof(0, 0), serve_proof(0, 0, 1)):
            self.handlers[0] = handler
            self.advance_time(30)
            self.assertRaisesRegex(ApiError, "has been removed", client.get_resource, "battery")
        self.assertEqual(self.token_receivers, [0])

    def test_counts_no_replica_that_serves_no_proof(self) -> None:
        self.handlers = [None, serve_proof(0, 1), mock.Mock(side_effect=ConnectionRefusedError)]
        self.assertRaisesRegex(ApiError, "only 1 of.*no membership proof", self.create_client(0).get_resource, "b")
        self.assertEqual(self.token_receivers, [])
