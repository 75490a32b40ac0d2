"""HTTPS requests to one organization, with failover and hedging between its replicas."""

import http.client
import json
import queue
import random
import ssl
import threading
import time
import weakref
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass
from typing import Any
from urllib.parse import urlsplit

from ._attempt import Attempt, Reply
from ._failover import FailoverPolicy
from .errors import ApiError, UnknownResultError

# The server holds a request for up to 5 s beyond its `wait` parameter.
_SERVER_TIMEOUT_SECONDS = 5.0
_MIN_BACKOFF_SECONDS, _MAX_BACKOFF_SECONDS = 0.02, 0.5
_MAX_QUOTED_BYTES = 500


@dataclass(frozen=True)
class Request:
    method: str
    target: str
    # A key that every successful response has, unlike a proxy's.
    result_key: str
    body: Mapping[str, Any] | None = None
    # The refusals which prove that no earlier attempt has executed or ever will. Others are about one attempt only.
    final_refusals: Collection[str] = ()


class Transport:
    """Sends each attempt on a new connection, and keeps one to each replica for the probes."""

    def __init__(self, urls: Sequence[str], token: str, ssl_context: ssl.SSLContext, failover_timeout: float) -> None:
        if not urls or isinstance(urls, str):
            raise ValueError("urls must be a list of at least one URL")
        for url in urls:
            if urlsplit(url).scheme != "https" or not urlsplit(url).hostname:
                raise ValueError(f"urls must have the form https://host:port, but one is {url!r}")
        if not isinstance(token, str):
            raise TypeError(f"token must be a str, but is a {type(token).__name__}")
        token = token.removeprefix("\ufeff").strip()
        # http.client would put the rejected value in its own error message.
        if not (token and token.isascii() and token.isprintable()):
            raise ValueError("token must be one line of printable ASCII characters")
        self.addresses = [urlsplit(url).netloc for url in urls]
        self.headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self.failover_timeout = failover_timeout
        self.policy = FailoverPolicy(len(urls), failover_timeout, self._start_probe, time.monotonic())
        self._ssl_context = ssl_context
        # The policy sends one probe at a time to each replica. A closed connection opens again on its next request.
        self._probe_connections = [self.create_connection(index) for index in range(len(urls))]
        for connection in self._probe_connections:
            weakref.finalize(self, connection.close).atexit = False

    def create_connection(self, index: int) -> http.client.HTTPSConnection:
        return http.client.HTTPSConnection(
            self.addresses[index], timeout=self.failover_timeout, context=self._ssl_context
        )

    def send_request(self, request: Request, deadline: float, wait: float = 0, may_have_executed: bool = False) -> Any:
        """Repeats the same request until it has a definite result, or `time.monotonic()` reaches `deadline`.

        `wait` is how many seconds the server may hold the request. A retry asks only for the remainder.
        """
        self.policy.record_request()
        return _Call(self, request, deadline, wait, may_have_executed).await_result()

    def _start_probe(self, index: int) -> None:
        threading.Thread(target=self._run_probe, args=(index,), name="troth-probe", daemon=True).start()

    def _run_probe(self, index: int) -> None:
        connection = self._probe_connections[index]
        read_latency = None
        try:
            connection.request("GET", "/v1/status?probe=true", None, self.headers)
            reply = Reply(connection.getresponse())
            # A refusal, such as release 0.1.0's of the parameter, also shows that the replica is serving.
            if reply.document.get("ready") or reply.parse_refusal():
                read_latency = reply.document.get("read_latency_millis", 0) / 1000
        except (OSError, http.client.HTTPException):
            connection.close()
        finally:
            self.policy.record_probe(index, read_latency, time.monotonic())


class _Call:
    """The attempts of one request: at most one at each replica, and several only after a hedge."""

    def __init__(
        self, transport: Transport, request: Request, deadline: float, wait: float, may_have_executed: bool
    ) -> None:
        self._transport = transport
        self._policy = transport.policy
        self._request = request
        self._payload = None if request.body is None else json.dumps(request.body).encode()
        self._is_write = request.method != "GET"
        self._awaits_announcement = self._is_write or wait > 0
        self._deadline = deadline
        self._wait_deadline = time.monotonic() + wait
        # Whether an attempt has ended with an unknown result.
        self._may_have_executed = may_have_executed
        self._open_attempts: dict[int, Attempt] = {}
        self._results: queue.SimpleQueue[tuple[Attempt, Reply | Exception]] = queue.SimpleQueue()
        self._retry_at: float | None = time.monotonic()
        self._backoff = _MIN_BACKOFF_SECONDS
        # A refusal of one attempt that says nothing about the open ones.
        self._held_refusal: ApiError | None = None
        self._last_failure = "no attempt was answered"

    def await_result(self) -> Any:
        try:
            while (now := time.monotonic()) < self._deadline:
                self._start_due_attempts(now)
                if self._held_refusal:
                    self._resolve_refusal(self._held_refusal)
                poll_times = [attempt.next_poll_at for attempt in self._open_attempts.values()]
                wake_at = min(self._deadline, self._retry_at or self._deadline, *poll_times)
                try:
                    attempt, result = self._results.get(timeout=max(0, wake_at - now))
                except queue.Empty:
                    continue
                if isinstance(result, Reply) and self._is_success(result):
                    return result.document
                if self._open_attempts.get(attempt.index) is attempt:
                    self._handle_failure(attempt, result)
        finally:
            for attempt in self._open_attempts.values():
                attempt.cancel()
        message = f"{self._request.method} {self._request.target} timed out; last failure: {self._last_failure}"
        raise UnknownResultError(message) if self._is_write else ApiError("UNAVAILABLE", message, retryable=True)

    def _is_success(self, reply: Reply) -> bool:
        return reply.status in (200, 202) and self._request.result_key in reply.document

    def _start_due_attempts(self, now: float) -> None:
        if self._retry_at is not None and now >= self._retry_at:
            self._retry_at = None
            if self._needs_attempt(index := self._policy.preferred_index):
                self._start_attempt(index, now)
        for attempt in [attempt for attempt in self._open_attempts.values() if now >= attempt.next_poll_at]:
            assessment = self._policy.assess_replica(attempt.index, now, is_long_poll=now < self._wait_deadline)
            attempt.next_poll_at = assessment.next_poll_at
            if assessment.faster_index is not None and self._needs_attempt(assessment.faster_index):
                if attempt.cancel_if_unsent():
                    del self._open_attempts[attempt.index]
                    self._start_attempt(assessment.faster_index, now)
                elif self._policy.acquire_hedge(now):
                    self._start_attempt(assessment.faster_index, now)
            is_overdue = now - attempt.started_at > self._transport.failover_timeout
            if assessment.is_silent and is_overdue and attempt.index in self._open_attempts:
                attempt.cancel()
                self._handle_failure(attempt, TimeoutError("the replica answers no probe"))

    def _needs_attempt(self, index: int) -> bool:
        return index not in self._open_attempts and not self._held_refusal

    def _start_attempt(self, index: int, now: float) -> None:
        transport = self._transport
        attempt = Attempt(index, transport.create_connection(index), now, self._policy.probe_interval)
        self._open_attempts[index] = attempt
        attempt.start(
            self._request.method,
            lambda: _append_wait(self._request.target, max(0, self._wait_deadline - time.monotonic())),
            self._payload,
            transport.headers,
            max(0, self._wait_deadline - now) + _SERVER_TIMEOUT_SECONDS + transport.failover_timeout,
            lambda result: self._results.put((attempt, result)),
        )

    def _handle_failure(self, attempt: Attempt, result: Reply | Exception) -> None:
        del self._open_attempts[attempt.index]
        address = self._transport.addresses[attempt.index]
        if isinstance(result, Reply):
            self._last_failure = f"{address}: HTTP {result.status} {result.body[:_MAX_QUOTED_BYTES]!r}"
            if refusal := result.parse_refusal():
                self._held_refusal = refusal
                return
        elif isinstance(result, OSError | http.client.HTTPException):
            self._last_failure = f"{address}: {result!r}"
        else:
            raise result
        self._may_have_executed |= self._is_write and attempt.may_have_been_sent
        self._policy.record_failure(attempt.index, time.monotonic())
        self._schedule_retry()

    def _resolve_refusal(self, refusal: ApiError) -> None:
        # The round's announcement may be late. A write or a long poll waits for it.
        may_be_late = refusal.code == "UNKNOWN_ROUND" and (refusal.retryable or self._may_have_executed)
        if may_be_late and self._awaits_announcement:
            self._held_refusal = None
            self._schedule_retry()
        elif not self._is_write or refusal.code in self._request.final_refusals:
            raise refusal
        elif not self._open_attempts:
            if self._may_have_executed:
                raise UnknownResultError(f"an earlier attempt may execute, but the last got {refusal}")
            raise refusal

    def _schedule_retry(self) -> None:
        if self._retry_at is None:
            self._retry_at = time.monotonic() + random.uniform(self._backoff / 2, self._backoff)
            self._backoff = min(2 * self._backoff, _MAX_BACKOFF_SECONDS)


def _append_wait(target: str, wait: float) -> str:
    separator = "&" if "?" in target else "?"
    return f"{target}{separator}wait=PT{wait:.3f}S" if wait else target
