"""HTTPS requests to one organization, with failover between its replicas."""

import http.client
import json
import math
import random
import ssl
import time
import weakref
from collections.abc import Callable, Collection, Mapping, Sequence
from contextlib import ExitStack
from dataclasses import dataclass
from typing import Any
from urllib.parse import quote, urlencode, urlsplit

from ._ca_trust import CaTrust
from ._connection_pool import ConnectionPool
from ._hedging import connect_with_hedge
from ._membership import ConnectionFactory, MembershipGuard
from ._readiness import HEDGE_DELAY, ReadinessMonitor
from .errors import ApiError, UnknownResultError

# The server holds a request for up to 5 s beyond its `wait` parameter.
_SERVER_TIMEOUT_SECONDS = 5.0
_MIN_BACKOFF_SECONDS, _MAX_BACKOFF_SECONDS = 0.02, 0.5
_MAX_QUOTED_BYTES = 500
_MAX_HANDSHAKE_TIMEOUT_FACTOR = 8
# For each kind of write, the refusals that cover its earlier attempts too: its name is bound, or its round is closed.
CREATION_REFUSALS = ("ID_CONFLICT",)
CLOSED_ROUND_REFUSALS = ("DEADLINE_PASSED", "ROUND_DECIDED")
PLEDGE_REFUSALS = (*CREATION_REFUSALS, *CLOSED_ROUND_REFUSALS, "ROUND_FULL", "INSUFFICIENT_CAPACITY", "INVALID_STATE")
# A replica's refusals, with their HTTP statuses. Any other error is a failed attempt, whoever sent it.
_REFUSAL_STATUSES = {
    "INVALID_ARGUMENT": (400, 405),
    "UNAUTHENTICATED": (401,),
    "PERMISSION_DENIED": (403,),
    "NOT_FOUND": (404,),
    "UNKNOWN_ROUND": (404,),
    "ID_CONFLICT": (409,),
    "DEADLINE_PASSED": (409,),
    "INSUFFICIENT_CAPACITY": (409,),
    "ROUND_DECIDED": (409,),
    "ROUND_FULL": (409,),
    "CAPACITY_IN_USE": (409,),
    "INVALID_STATE": (409,),
    "TOO_LARGE": (413,),
}


@dataclass(frozen=True)
class Request:
    method: str
    target: str
    # A key that every successful response has, unlike a proxy's.
    result_key: str
    body: Mapping[str, Any] | bytes | None = None
    # The refusals which prove that no earlier attempt has executed or ever will. Others are about one attempt only.
    final_refusals: Collection[str] = ()
    is_read_only_post: bool = False

    @property
    def is_write(self) -> bool:
        return self.method != "GET" and not self.is_read_only_post


@dataclass(frozen=True)
class Reply:
    """The last attempt of a request: a refusal, or else a response."""

    document: dict[str, Any]
    refusal: ApiError | None
    has_earlier_attempt: bool


class Transport:
    """Sends each attempt on an idle connection, or on a new one.

    A late TLS handshake is hedged by one with the next replica, and fails after `failover_timeout`. A `ReadinessMonitor`
    detects a paused or partitioned replica during a request, and one that is cut off only from its group.
    """

    def __init__(
        self,
        urls: Sequence[str],
        token: str,
        trust: CaTrust,
        failover_timeout: float,
        create_guard: Callable[[Sequence[str], ConnectionFactory], MembershipGuard] | None,
    ) -> None:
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
        self._addresses = [urlsplit(url).netloc for url in urls]
        self._headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self._trust = trust
        self._failover_timeout = failover_timeout
        self._handshake_timeout = failover_timeout
        self._handshake_duration = 0.0
        self._preferred_index = 0
        self._pool = ConnectionPool()
        weakref.finalize(self, self._pool.close)
        self._guard = create_guard and create_guard(self._addresses, self._create_connection)
        self._monitor = ReadinessMonitor(self._addresses, self._create_connection, failover_timeout)

    def _create_connection(self, address: str, timeout: float = math.inf) -> http.client.HTTPSConnection:
        timeout = min(timeout, self._handshake_timeout)
        return http.client.HTTPSConnection(address, timeout=timeout, context=self._trust.ssl_context)

    def close(self) -> None:
        self._pool.close()
        self._monitor.close()

    def skip_replica(self) -> None:
        """Starts the next request at another replica."""
        self._preferred_index = (self._preferred_index + 1) % len(self._addresses)

    def send_request(self, request: Request, deadline: float, wait: float = 0, may_have_executed: bool = False) -> Any:
        """Repeats the same request until it has a definite result, or `time.monotonic()` reaches `deadline`.

        `wait` is how many seconds the server may hold the request. A retry asks only for the remainder.
        """
        reply = self.fetch_reply(request, deadline, wait, may_have_executed)
        if reply.refusal:
            raise qualify_refusal(reply.refusal, reply.has_earlier_attempt, request.final_refusals)
        return reply.document

    def fetch_reply(self, request: Request, deadline: float, wait: float = 0, may_have_executed: bool = False) -> Reply:
        """As `send_request`, but it raises only at `deadline`."""
        payload = json.dumps(request.body).encode() if isinstance(request.body, Mapping) else request.body
        wait_deadline = time.monotonic() + wait
        backoff = Backoff()
        index = self._preferred_index
        failed_addresses: set[str] = set()
        last_failure = "no attempt was made"
        while time.monotonic() < deadline:
            address = self._addresses[index]
            has_earlier_attempt = may_have_executed
            try:
                with ExitStack() as cleanup:
                    connection = self._pool.take_connection(address)
                    if not connection:
                        connection, index = self._connect_with_hedge(index, deadline, failed_addresses)
                        address = self._addresses[index]
                    cleanup.callback(connection.close)
                    if self._guard:
                        self._guard.require_member(address, connection.sock, deadline)
                    remaining_wait = max(0, wait_deadline - time.monotonic())
                    response_timeout = remaining_wait + _SERVER_TIMEOUT_SECONDS + self._handshake_timeout
                    connection.sock.settimeout(min(max(deadline - time.monotonic(), 0.001), response_timeout))
                    may_have_executed = request.is_write
                    target = _append_wait(request.target, remaining_wait)
                    with self._monitor.watch_request(address, connection.sock):
                        connection.request(request.method, target, payload, self._headers)
                        response = connection.getresponse()
                    status, body = response.status, response.read()
                    if not response.will_close:
                        cleanup.pop_all()
                        self._pool.return_connection(address, connection)
            except (OSError, http.client.HTTPException) as error:
                last_failure = f"{address}: {error!r}"
            except ApiError as error:  # The guard has refused to send the request.
                return Reply({}, error, has_earlier_attempt)
            else:
                document = _parse_object(body)
                if status in (200, 202) and request.result_key in document:
                    self._preferred_index = index
                    return Reply(document, None, has_earlier_attempt)
                refusal = _parse_refusal(status, document)
                # The round's announcement may be late. A write or a long poll waits for it.
                if refusal and refusal.code == "UNKNOWN_ROUND" and (request.is_write or wait):
                    may_have_executed = has_earlier_attempt
                    if refusal.retryable or has_earlier_attempt:
                        refusal = None
                if refusal:
                    self._preferred_index = index
                    return Reply({}, refusal, has_earlier_attempt)
                last_failure = f"{address}: HTTP {status} {body[:_MAX_QUOTED_BYTES]!r}"
            # The next call starts there too, in case this one's timeout allows no further attempt.
            self._preferred_index = index = (index + 1) % len(self._addresses)
            backoff.sleep(deadline)
        message = f"{request.method} {request.target} timed out; last failure: {last_failure}"
        if self._guard and (shortfall := self._guard.get_shortfall()) and "the token was not sent" not in last_failure:
            message += f"; no majority confirms the members: {shortfall}"
        raise create_timeout_error(message, request.is_write)

    def _connect_with_hedge(
        self, index: int, deadline: float, failed_addresses: set[str]
    ) -> tuple[http.client.HTTPSConnection, int]:
        """Returns a connection to the replica at `index` or to the next, and its index."""
        next_index = (index + 1) % len(self._addresses)
        if next_index == index:
            return self._connect(self._addresses[index], deadline, failed_addresses), index
        connection, is_next = connect_with_hedge(
            lambda: self._connect(self._addresses[index], deadline, failed_addresses),
            lambda: self._connect(self._addresses[next_index], deadline, failed_addresses),
            max(HEDGE_DELAY * self._failover_timeout, 2 * self._handshake_duration),
        )
        return connection, next_index if is_next else index

    def _connect(self, address: str, deadline: float, failed_addresses: set[str]) -> http.client.HTTPSConnection:
        """Doubles the handshake's timeout once it has elapsed at every replica, because then no failover can help."""
        start_time = time.monotonic()
        connection = self._create_connection(address, max(deadline - start_time, 0.001))
        max_timeout = _MAX_HANDSHAKE_TIMEOUT_FACTOR * self._failover_timeout
        try:
            connection.connect()
        except BaseException as error:
            connection.close()
            if isinstance(error, ssl.SSLCertVerificationError):
                self._trust.fetch_proof(address, min(max(deadline - time.monotonic(), 0.001), self._handshake_timeout))
            # A replica that refuses connections is no alternative either.
            failed_addresses.add(address)
            if isinstance(error, TimeoutError) and failed_addresses.issuperset(self._addresses):
                self._handshake_timeout = min(2 * self._handshake_timeout, max_timeout)
            raise
        self._handshake_duration = time.monotonic() - start_time
        self._handshake_timeout = min(max(2 * self._handshake_duration, self._failover_timeout), max_timeout)
        return connection


class Backoff:
    """The delays between the attempts of one call."""

    def __init__(self) -> None:
        self._max_delay = _MIN_BACKOFF_SECONDS

    def sleep(self, deadline: float) -> None:
        time.sleep(max(0, min(random.uniform(self._max_delay / 2, self._max_delay), deadline - time.monotonic())))
        self._max_delay = min(2 * self._max_delay, _MAX_BACKOFF_SECONDS)


def qualify_refusal(refusal: ApiError, has_earlier_attempt: bool, final_refusals: Collection[str]) -> ApiError:
    """Returns the error of a call whose last attempt got `refusal`."""
    if has_earlier_attempt and refusal.code not in final_refusals:
        return UnknownResultError(f"an earlier attempt may execute, but the last got {refusal}")
    return refusal


def create_timeout_error(message: str, is_write: bool) -> ApiError:
    return UnknownResultError(message) if is_write else ApiError("UNAVAILABLE", message, retryable=True)


def is_refusal(error: ApiError) -> bool:
    """Returns whether a replica's error shows that its attempt has no effect, and that no repetition will."""
    return error.code in _REFUSAL_STATUSES and not error.retryable


def build_target(*segments: str, **query: str) -> str:
    # The server normalizes a path, so these would address the parent collection.
    if invalid_segments := {"", ".", ".."}.intersection(segments):
        raise ValueError(f"{invalid_segments.pop()!r} is not a valid name or id")
    path = "/v1/" + "/".join(quote(segment, safe=":") for segment in segments)
    encoded_query = urlencode({name: value for name, value in query.items() if value})
    return f"{path}?{encoded_query}" if encoded_query else path


def _append_wait(target: str, wait: float) -> str:
    separator = "&" if "?" in target else "?"
    return f"{target}{separator}wait=PT{wait:.3f}S" if wait else target


def _parse_object(body: bytes) -> dict[str, Any]:
    """Returns an empty object for a body that is not a JSON object."""
    try:
        document = json.loads(body)
    except ValueError:
        return {}
    return document if isinstance(document, dict) else {}


def _parse_refusal(status: int, document: Mapping[str, Any]) -> ApiError | None:
    match document:
        case {"code": str(code), "message": str(message), "retryable": bool(retryable)}:
            if status in _REFUSAL_STATUSES.get(code, ()) and (not retryable or code == "UNKNOWN_ROUND"):
                return ApiError(code, message, retryable)
    return None
