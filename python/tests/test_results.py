"""Which replies the client takes for a definite result. The connection is a mock that returns scripted replies."""

import http.client
import json
import pickle
import ssl
import unittest
from collections.abc import Callable
from typing import cast
from unittest import mock

from troth import ApiError, Client, Federation, RoundFeed, UnknownResultError, VerificationError
from troth.models import PledgeTerms

Reply = tuple[int, bytes]
TERMS: PledgeTerms = {"resource": "org-01:battery", "kw": 1}
PROXY_REPLIES: list[Reply] = [
    (200, b"<html>Sign in</html>"),
    (200, b"{}"),
    (200, b"[]"),
    (204, b""),
    (302, b"{}"),
    (400, b'{"code": 400, "message": "upstream reset"}'),
    (403, b"\xff\xfe\xfd"),
    (404, b'{"code": "NOT_FOUND", "message": "no upstream"}'),
    (408, b'{"code": "TIMEOUT", "message": "upstream timeout", "retryable": false}'),
    (502, b"Bad Gateway"),
    (504, b'{"code": "DEADLINE_PASSED", "message": "upstream timeout", "retryable": false}'),
]


def create_error(status: int, code: str, retryable: bool = False) -> Reply:
    return status, json.dumps({"code": code, "message": "scripted", "retryable": retryable}).encode()


def create_pledge(status: str) -> Reply:
    pledge = {"id": "org-01:p", "round_id": "org-01:r", "status": status, **TERMS}
    return 202 if status == "PENDING" else 200, json.dumps(pledge).encode()


UNAVAILABLE = create_error(503, "UNAVAILABLE", retryable=True)


class ResultTest(unittest.TestCase):
    def setUp(self) -> None:
        self.enterContext(mock.patch.object(ssl, "create_default_context"))
        self.enterContext(mock.patch("troth.client.MembershipGuard"))
        self.connection = self.enterContext(mock.patch.object(http.client, "HTTPSConnection")).return_value
        self.client = self.create_client(timeout=60)

    def create_client(self, timeout: float) -> Client:
        federation = Federation({"organizations": [{"id": "org-01"}]})
        return Client(federation, "org-01", "secret", urls=["https://replica.test:1"], timeout=timeout)

    def set_replies(self, *replies: Reply) -> None:
        """The last reply repeats."""
        remaining = list(replies)

        def get_response() -> mock.Mock:
            status, body = remaining.pop(0) if len(remaining) > 1 else remaining[0]
            return mock.Mock(status=status, read=lambda: body)

        self.connection.getresponse = get_response

    def submit_pledge(self) -> object:
        return self.client.submit_pledge("org-01:r", "p", TERMS)["status"]

    def get_error_type(self, call: Callable[[], object], *replies: Reply) -> type[ApiError]:
        self.set_replies(*replies)
        with self.assertRaises(ApiError) as raised:
            call()
        self.assertEqual(raised.exception.retryable, isinstance(raised.exception, UnknownResultError))
        return type(raised.exception)

    def test_repeat_leaves_replica_that_used_whole_timeout(self) -> None:
        clock = self.enterContext(mock.patch("time.monotonic", return_value=0))

        def exceed_timeout() -> None:
            clock.return_value += 1
            raise TimeoutError

        self.connection.connect.side_effect = exceed_timeout
        federation = Federation({"organizations": [{"id": "org-01"}]})
        client = Client(federation, "org-01", "secret", urls=["https://a.test:1", "https://b.test:1"], timeout=1)
        with mock.patch.object(http.client, "HTTPSConnection", return_value=self.connection) as constructor:
            for _ in range(2):
                self.assertRaises(UnknownResultError, client.submit_pledge, "org-01:r", "p", TERMS)
        self.assertEqual([call.args[0] for call in constructor.call_args_list], ["a.test:1", "b.test:1"])

    def test_verifies_outcome_of_repeated_open(self) -> None:
        self.set_replies((200, b'{"id": "org-01:r", "status": "ABORTED"}'))
        self.assertRaisesRegex(UnknownResultError, "no receipt", self.client.open_round, "r", {})

    def test_reports_unknown_result_if_keys_cannot_be_read_after_write(self) -> None:
        self.set_replies((200, b'{"id": "org-01:p", "round_id": "org-02:r", "status": "WITHDRAWN"}'))
        failure = ApiError("UNAVAILABLE", "the admission timed out", retryable=True)
        self.enterContext(mock.patch.object(self.client, "_fetch_keys", side_effect=failure))
        self.assertRaisesRegex(UnknownResultError, "admission", self.client.withdraw_pledge, "org-02:r", "p")
        self.set_replies((200, b'{"id": "org-02:r", "status": "ABORTED"}'))
        self.assertRaisesRegex(UnknownResultError, "admission", self.client.cancel_round, "org-02:r")

    def test_rejects_effect_response_about_another_pledge(self) -> None:
        self.set_replies(create_pledge("ACCEPTED"))
        self.client.respond_to_effect("org-01:p", "DECLINED")
        self.assertRaises(UnknownResultError, self.client.respond_to_effect, "org-01:other", "DECLINED")

    def test_verifies_receipt_of_refused_pledge(self) -> None:
        status, body = create_pledge("REFUSED")
        self.set_replies((status, body), (status, json.dumps({**json.loads(body), "receipt": {"batch": {}}}).encode()))
        self.assertEqual(self.client.get_pledge("org-01:r", "p")["status"], "REFUSED")
        self.assertRaises(VerificationError, self.client.get_pledge, "org-01:r", "p")

    def test_refuses_secret_of_revoked_token(self) -> None:
        self.set_replies((200, b'{"name": "t", "revoked": true}'))
        self.assertRaisesRegex(ApiError, "ID_CONFLICT.*revoked", self.client.create_token, "t", "AGENT")

    def test_accepts_tuple_of_conditions(self) -> None:
        terms = {**TERMS, "condition": {"all_of": {"conditions": ({"total_at_least_kw": 1},)}}}
        pledge = {"id": "org-01:p", "round_id": "org-01:r", "status": "ACCEPTED", **terms}
        self.set_replies((200, json.dumps(pledge).encode()))
        with mock.patch("troth.client.verify_pledge"):
            self.assertEqual(self.client.submit_pledge("org-01:r", "p", cast(PledgeTerms, terms))["status"], "ACCEPTED")

    def test_round_feed_waits_only_at_absolute_cursor(self) -> None:
        self.set_replies((200, b'{"updates": [], "next_cursor": "end"}'))
        for start in ("", "now"):
            with self.subTest(start=start):
                self.connection.request.reset_mock()
                RoundFeed(self.client, cursor=start).poll(print, wait=60)
                targets = [call.args[1] for call in self.connection.request.call_args_list]
                self.assertNotIn("wait=", targets[0])
                self.assertIn("after=end&wait=", targets[1])

    def test_never_takes_reply_of_proxy_for_result(self) -> None:
        client = self.create_client(timeout=0.05)
        for reply in [*PROXY_REPLIES, create_error(500, "INTERNAL")]:
            with self.subTest(reply):
                self.assertIs(self.get_error_type(lambda: client.revoke_token("t"), reply), UnknownResultError)

    def test_reports_refusal_of_only_attempt_as_definite(self) -> None:
        self.assertIs(self.get_error_type(self.submit_pledge, create_error(403, "PERMISSION_DENIED")), ApiError)

    def test_reports_refusal_after_unknown_attempt_as_definite_only_if_it_is_final(self) -> None:
        def withdraw_pledge() -> object:
            return self.client.withdraw_pledge("org-01:r", "p")

        def put_resource() -> object:
            return self.client.put_resource("battery", {"capacity_kw": 1}, if_version=1)

        for call, status, code, expected_type in [
            (self.submit_pledge, 400, "INVALID_ARGUMENT", UnknownResultError),
            (self.submit_pledge, 401, "UNAUTHENTICATED", UnknownResultError),
            (self.submit_pledge, 404, "NOT_FOUND", UnknownResultError),
            (self.submit_pledge, 413, "TOO_LARGE", UnknownResultError),
            (self.submit_pledge, 409, "INSUFFICIENT_CAPACITY", ApiError),
            (withdraw_pledge, 409, "INVALID_STATE", UnknownResultError),
            (withdraw_pledge, 409, "DEADLINE_PASSED", ApiError),
            (put_resource, 409, "INVALID_STATE", UnknownResultError),
            (put_resource, 409, "CAPACITY_IN_USE", UnknownResultError),
        ]:
            with self.subTest(call=call.__name__, code=code):
                self.assertIs(self.get_error_type(call, UNAVAILABLE, create_error(status, code)), expected_type)

    def test_retries_round_that_is_unknown_after_outage(self) -> None:
        self.set_replies(UNAVAILABLE, create_error(404, "UNKNOWN_ROUND"), create_error(409, "ROUND_FULL"))
        with self.assertRaisesRegex(ApiError, "^ROUND_FULL"):
            self.submit_pledge()

    def test_awaits_late_announcement_unless_read_asks_for_no_wait(self) -> None:
        unknown_round = create_error(404, "UNKNOWN_ROUND", retryable=True)
        self.assertIs(self.get_error_type(self.submit_pledge, unknown_round, create_error(404, "NOT_FOUND")), ApiError)

        self.set_replies(unknown_round, unknown_round, (200, b'{"id": "org-01:r", "status": "OPEN"}'))
        with self.assertRaisesRegex(ApiError, "^UNKNOWN_ROUND"):
            self.client.get_round("org-01:r")
        self.assertEqual(self.client.get_round("org-01:r", wait=1)["status"], "OPEN")

    def test_keeps_pending_pledge_when_repeat_is_refused(self) -> None:
        self.set_replies(create_pledge("PENDING"), create_error(400, "INVALID_ARGUMENT"))
        self.assertEqual(self.submit_pledge(), "PENDING")

    def test_reports_acceptance_without_receipt_as_unknown(self) -> None:
        self.assertIs(self.get_error_type(self.submit_pledge, create_pledge("ACCEPTED")), UnknownResultError)

    def test_returns_outcome_without_receipt_only_if_it_is_withheld(self) -> None:
        outcome = {"id": "org-01:r", "status": "FINALIZED"}
        self.set_replies(*((200, json.dumps({**outcome, "receipt_withheld": flag}).encode()) for flag in (True, False)))
        self.assertEqual(self.client.get_round("org-01:r")["status"], "FINALIZED")
        with self.assertRaisesRegex(VerificationError, "has no receipt"):
            self.client.get_round("org-01:r")

    def test_never_returns_abandonment_without_receipt(self) -> None:
        abandoned = {"id": "org-02:r", "status": "ABANDONED", "committed_kw": 0, "receipt_withheld": True}
        self.set_replies((200, json.dumps(abandoned).encode()))
        with self.assertRaises(VerificationError):
            self.client.get_round("org-02:r")

    def test_pickles_unknown_result(self) -> None:
        error = UnknownResultError("timeout")
        self.assertEqual(str(pickle.loads(pickle.dumps(error))), str(error))
