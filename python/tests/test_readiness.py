"""Failover from a replica that is cut off from its group. The connections are mocks."""

import http.client
import socket
import threading
import unittest
from unittest import mock

from troth._readiness import ReadinessMonitor
from troth._transport import Request, Transport


class ReadinessTest(unittest.TestCase):
    def setUp(self) -> None:
        self.enterContext(mock.patch("time.monotonic", return_value=0))
        self.enterContext(mock.patch.object(http.client, "HTTPSConnection", self.create_connection))
        self.silent_socket, _ = map(self.enterContext, socket.socketpair())
        self.readiness_statuses = {"a.test:1": 503, "b.test:1": 200}
        self.was_interrupted = False
        self.running = threading.Event()
        self.running.set()
        self.addCleanup(self.running.set)

    def create_connection(self, address: str, **_: object) -> mock.Mock:
        """The replica a.test answers only probes."""
        connection = mock.Mock(sock=self.silent_socket if address == "a.test:1" else mock.Mock())

        def get_response() -> mock.Mock:
            if connection.request.call_args.args[1] == "/health/ready":
                if address == "a.test:1":
                    self.running.wait()
                return mock.Mock(status=self.readiness_statuses[address])
            if address == "a.test:1":
                self.silent_socket.settimeout(60)
                self.was_interrupted = self.silent_socket.recv(1) == b""
                raise http.client.RemoteDisconnected
            return mock.Mock(status=200, read=lambda: b'{"id": "b"}')

        connection.getresponse = get_response
        return connection

    def test_leaves_unready_replica_without_awaiting_its_response(self) -> None:
        transport = Transport(["https://a.test:1", "https://b.test:1"], "secret", mock.Mock(), 0.01, None)
        self.assertEqual(transport.send_request(Request("GET", "/v1/resources/r", "id"), deadline=1), {"id": "b"})
        self.assertTrue(self.was_interrupted)

    def test_leaves_replica_that_pauses_during_a_request(self) -> None:
        self.readiness_statuses["a.test:1"] = 200
        self.running.clear()
        self.test_leaves_unready_replica_without_awaiting_its_response()

    def test_stays_if_replica_is_ready_or_no_other_is(self) -> None:
        monitor = ReadinessMonitor(list(self.readiness_statuses), self.create_connection, 3600)
        for status in (200, 404, 503):
            self.readiness_statuses = dict.fromkeys(self.readiness_statuses, status)
            finished = mock.Mock(wait=mock.Mock(side_effect=[False, False, True]))
            self.assertFalse(monitor.wait_until_cut_off("a.test:1", finished))

    def test_returns_response_if_no_thread_can_start(self) -> None:
        transport = Transport(["https://b.test:1", "https://a.test:1"], "secret", mock.Mock(), 1, None)
        self.enterContext(mock.patch("threading.Thread.start", side_effect=RuntimeError))
        self.assertEqual(transport.send_request(Request("GET", "/v1/resources/r", "id"), deadline=1), {"id": "b"})
