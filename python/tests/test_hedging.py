"""When the client hedges, and how it combines the results of a request's copies."""

import http.client
import ssl
import threading
import time
import unittest
from unittest import mock

from test_results import UNAVAILABLE, Reply, create_error

from troth import ApiError, Client, Federation
from troth._failover import FailoverPolicy

CONFLICT = create_error(409, "INVALID_STATE")


def find_hedge_delay(healthy_millis: int, faulty_millis: list[int]) -> int | None:
    """Returns the simulated milliseconds from a change of the probes' latencies until replica 0 is left."""
    fault_millis, now_millis = 8_003, 0
    probe_ends: dict[int, int] = {}

    def start_probe(index: int) -> None:
        probe_ends[index] = now_millis + (healthy_millis if now_millis < fault_millis else faulty_millis[index])

    policy = FailoverPolicy(3, 1.0, start_probe, 0)
    for now_millis in range(16_000):
        for index in [index for index, end_millis in probe_ends.items() if end_millis == now_millis]:
            policy.record_probe(index, 0, now_millis / 1000)
        if policy.assess_replica(0, now_millis / 1000).faster_index is not None:
            return now_millis - fault_millis
    return None


class PolicyTest(unittest.TestCase):
    def test_leaves_slow_or_silent_replica(self) -> None:
        for latency_millis in (101, 1_000_000):
            self.assertIn(find_hedge_delay(1, [latency_millis, 1, 1]), range(140))

    def test_stays_while_all_replicas_are_equally_slow(self) -> None:
        for healthy_millis, latency_millis in ((1, 900), (200, 200)):
            self.assertIsNone(find_hedge_delay(healthy_millis, [latency_millis] * 3))

    def test_limits_hedges_to_tenth_of_requests(self) -> None:
        policy = FailoverPolicy(3, 1.0, lambda index: None, 0)
        hedge_count = 0
        for _ in range(1_005):
            policy.record_request()
            hedge_count += policy.acquire_hedge(0)
        self.assertEqual(hedge_count, 10 + 100)


class HedgedWriteTest(unittest.TestCase):
    def put_resource(self, original_reply: Reply) -> str:
        """The slow replica answers no probe, and holds `original_reply` until the hedge has been refused."""
        hedge_answered = threading.Event()

        def create_connection(address: str, **options: object) -> mock.Mock:
            def get_response() -> mock.Mock:
                is_probe = connection.request.call_args.args[0] == "GET"
                status, body = (200, b'{"ready": true}') if is_probe else CONFLICT
                if address.startswith("slow"):
                    hedge_answered.wait()
                    time.sleep(0.05)
                    status, body = original_reply
                elif not is_probe:
                    hedge_answered.set()
                return mock.Mock(status=status, read=lambda: body)

            connection = mock.Mock(getresponse=get_response)
            return connection

        federation = Federation({"organizations": [{"id": "org-01"}]})
        urls = ["https://slow.test:1", "https://fast.test:1"]
        with (
            mock.patch.object(ssl, "create_default_context"),
            mock.patch.object(http.client, "HTTPSConnection", create_connection),
        ):
            client = Client(federation, "org-01", "secret", urls=urls, failover_timeout=4)
            try:
                return client.put_resource("battery", {"capacity_kw": 1}, if_version=1)["id"]
            except ApiError as error:
                return type(error).__name__

    def test_reports_conflict_only_if_original_was_refused_too(self) -> None:
        self.assertEqual(self.put_resource((200, b'{"id": "org-01:battery"}')), "org-01:battery")
        self.assertEqual(self.put_resource(CONFLICT), "ApiError")
        self.assertEqual(self.put_resource(UNAVAILABLE), "UnknownResultError")
