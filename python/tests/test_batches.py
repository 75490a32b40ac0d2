"""Which results of a batch are definite, and what the client sends again. The connection is a scripted mock."""

import http.client
import json
import ssl
import unittest
from unittest import mock

from troth import ApiError, Client, Federation, UnknownResultError, VerificationError

PLEDGE = {"round_id": "own:round", "name": "p", "resource": "own:battery", "kw": 1}


def create_error(code, retryable=False):
    return {"code": code, "message": "scripted", "retryable": retryable}


def describe_result(result):
    if isinstance(result, ApiError):
        return "unknown" if isinstance(result, UnknownResultError) else result.code
    return result["effect_id"]


class BatchTest(unittest.TestCase):
    def setUp(self):
        self.clock = self.enterContext(mock.patch("time.monotonic", return_value=0))
        self.enterContext(mock.patch("time.sleep", self.advance_time))
        self.enterContext(mock.patch.object(ssl, "create_default_context"))
        self.enterContext(
            mock.patch("troth._transport.ReadinessMonitor")
        ).return_value.watch_request.return_value.__exit__.return_value = False
        self.enterContext(mock.patch.object(http.client, "HTTPSConnection", self.create_connection))
        self.requests, self.connections, self.handshake_seconds = [], [], 0
        federation = Federation({"organizations": [{"id": "own"}]})
        self.client = Client(
            federation, "own", "secret", urls=["https://a.test:1", "https://b.test:1"], check_membership=False
        )
        self.serve_batches(lambda effect_id: {"effect_id": effect_id})

    def advance_time(self, seconds):
        self.clock.return_value += seconds

    def create_connection(self, address, timeout, context):
        connection = mock.Mock()
        connection.sock.recv.side_effect = ssl.SSLWantReadError

        def connect():
            self.advance_time(min(timeout, self.handshake_seconds))
            if timeout < self.handshake_seconds:
                raise TimeoutError

        def send_request(method, target, payload, headers):
            body = payload and json.loads(payload)
            self.requests.append((address, target, body))
            status, document = self.handle_request(target, body)
            connection.getresponse.return_value = mock.Mock(
                status=status, will_close=False, read=lambda: json.dumps(document)
            )

        connection.connect, connection.request = connect, send_request
        self.connections.append(connection)
        return connection

    def serve_batches(self, create_result):
        self.handle_request = lambda _, body: (
            200,
            {"results": [create_result(item["effect_id"]) for item in body["responses"]]},
        )

    def send_responses(self, *effect_ids):
        results = self.client.respond_to_effects({"effect_id": each, "response": "ACKNOWLEDGED"} for each in effect_ids)
        return [describe_result(result) for result in results]

    def test_splits_long_list_and_keeps_its_order_even_without_threads(self):
        effect_ids = [f"own:{index}" for index in range(2_500)]
        self.assertEqual(self.send_responses(*effect_ids), effect_ids)
        self.assertEqual(sorted(len(body["responses"]) for _, _, body in self.requests), [500, 1_000, 1_000])
        with mock.patch("threading.Thread.start", side_effect=RuntimeError("can't start new thread")):
            self.assertEqual(self.send_responses(*effect_ids), effect_ids)
        self.assertEqual(self.send_responses(), [])

    def test_repeats_only_items_without_definite_result(self):
        busy, refused = create_error("OVERLOADED", retryable=True), create_error("INVALID_STATE")
        errors = {("busy", 1): busy, ("uncertain", 1): busy, ("refused", 1): refused, ("uncertain", 2): refused}
        self.serve_batches(
            lambda name: {
                "effect_id": name,
                **({"error": error} if (error := errors.get((name, len(self.requests)))) else {}),
            }
        )
        self.assertEqual(
            self.send_responses("a", "busy", "refused", "uncertain"), ["a", "busy", "INVALID_STATE", "unknown"]
        )
        self.assertEqual([item["effect_id"] for item in self.requests[-1][2]["responses"]], ["busy", "uncertain"])

    def test_reports_refusal_after_lost_response_as_unknown(self):
        results = [{"effect_id": "a"}, {"error": create_error("INVALID_STATE")}]
        self.handle_request = mock.Mock(side_effect=[ConnectionResetError, (200, {"results": results})])
        self.assertEqual(self.send_responses("a", "refused"), ["a", "unknown"])

    def test_takes_no_result_that_does_not_match_its_item(self):
        for results in ([{"effect_id": "other"}], [], [None], [{"effect_id": "a", "error": "text"}], "a"):
            with self.subTest(results):
                self.handle_request = lambda *_, results=results: (200, {"results": results})
                self.assertEqual(self.send_responses("a"), ["unknown"])

    def test_makes_single_calls_at_replica_without_batches(self):
        replies = {
            "/v1/effect-responses": (404, create_error("NOT_FOUND")),
            "/v1/effects/a/response": (200, {"id": "a", "effect_response": "ACKNOWLEDGED"}),
            "/v1/effects/refused/response": (409, create_error("INVALID_STATE")),
        }
        self.handle_request = lambda target, _: replies[target]
        self.assertEqual(self.send_responses("a", "refused", ".."), ["a", "INVALID_STATE", "INVALID_ARGUMENT"])

    def test_leaves_replica_that_answers_each_pledge_with_unavailable_and_returns_pending_at_timeout(self):
        results = {
            "a.test:1": {"error": create_error("UNAVAILABLE", retryable=True)},
            "b.test:1": {"status": "PENDING"},
        }
        self.handle_request = lambda *_: (200, {"results": [results[self.requests[-1][0]]]})
        self.assertEqual([pledge["status"] for pledge in self.client.submit_pledges([PLEDGE])], ["PENDING"])

    def test_takes_no_acceptance_without_receipt(self):
        pledge = {**PLEDGE, "id": "own:p", "status": "ACCEPTED"}
        self.handle_request = lambda *_: (200, {"results": [{"status": "ACCEPTED", "pledge": pledge}]})
        self.assertIsInstance(self.client.submit_pledges([PLEDGE])[0], UnknownResultError)
        self.assertIsInstance(self.client.get_pledges([{"round_id": "own:round", "name": "p"}])[0], VerificationError)

    def test_reuses_connection_until_it_is_closed_expired_or_inherited(self):
        def count_connections():
            self.assertEqual(self.send_responses("a"), ["a"])
            return len(self.connections)

        self.assertEqual([count_connections(), count_connections()], [1, 1])
        self.connections[0].sock.recv.side_effect = [b""]
        self.assertEqual(count_connections(), 2)
        self.advance_time(10)
        self.assertEqual(count_connections(), 3)
        with mock.patch("os.getpid", return_value=-1):
            self.assertEqual(count_connections(), 4)
        self.client.close()
        self.assertTrue(all(connection.close.called for connection in self.connections))

    def test_waits_longer_for_handshake_if_every_replica_is_slow(self):
        self.handshake_seconds = 1.2
        self.assertEqual(self.send_responses("a"), ["a"])
        self.assertEqual(len(self.connections), 3)
