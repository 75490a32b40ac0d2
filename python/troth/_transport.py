"""HTTPS requests to one organization, with failover between its replicas."""

import http.client
import json
import math
import random
import ssl
import time
from collections.abc import Callable, Collection, Mapping, Sequence
from contextlib import closing
from dataclasses import dataclass
from typing import Any
from urllib.parse import urlsplit

from ._membership import ConnectionFactory, MembershipGuard
from ._readiness import ReadinessMonitor
from .errors import ApiError, UnknownResultError

# The server holds a request for up to 5 s beyond its `wait` parameter.
_SERVER_TIMEOUT_SECONDS = 5.0
_MIN_BACKOFF_SECONDS, _MAX_BACKOFF_SECONDS = 0.02, 0.5
_MAX_QUOTED_BYTES = 500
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
    body: Mapping[str, Any] | None = None
    # The refusals which prove that no earlier attempt has executed or ever will. Others are about one attempt only.
    final_refusals: Collection[str] = ()


class Transport:
    """Sends each attempt on a new connection.

    A paused or partitioned replica then fails the TLS handshake within `failover_timeout`, before it receives the
    request. A `ReadinessMonitor` detects one that is cut off only from its group. Only an attempt that is interrupted
    after the handshake waits for the response timeout.
    """

    def __init__(
        self,
        urls: Sequence[str],
        token: str,
        ssl_context: ssl.SSLContext,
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
        self._ssl_context = ssl_context
        self._failover_timeout = failover_timeout
        self._preferred_index = 0
        self._guard = create_guard and create_guard(self._addresses, self._create_connection)
        self._monitor = ReadinessMonitor(self._addresses, self._create_connection, failover_timeout)

    def _create_connection(self, address: str, timeout: float = math.inf) -> http.client.HTTPSConnection:
        timeout = min(timeout, self._failover_timeout)
        return http.client.HTTPSConnection(address, timeout=timeout, context=self._ssl_context)

    def send_request(self, request: Request, deadline: float, wait: float = 0, may_have_executed: bool = False) -> Any:
        """Repeats the same request until it has a definite result, or `time.monotonic()` reaches `deadline`.

        `wait` is how many seconds the server may hold the request. A retry asks only for the remainder.
        """
        payload = None if request.body is None else json.dumps(request.body).encode()
        is_write = request.method != "GET"
        wait_deadline = time.monotonic() + wait
        backoff = _MIN_BACKOFF_SECONDS
        index = self._preferred_index
        last_failure = "no attempt was made"
        while (remaining := deadline - time.monotonic()) > 0:
            address = self._addresses[index]
            connection = self._create_connection(address, remaining)
            has_earlier_attempt = may_have_executed
            try:
                with closing(connection):
                    connection.connect()
                    if self._guard:
                        self._guard.require_member(address, connection.sock, deadline)
                    remaining_wait = max(0, wait_deadline - time.monotonic())
                    response_timeout = remaining_wait + _SERVER_TIMEOUT_SECONDS + self._failover_timeout
                    connection.sock.settimeout(min(max(deadline - time.monotonic(), 0.001), response_timeout))
                    may_have_executed = is_write
                    target = _append_wait(request.target, remaining_wait)
                    connection.request(request.method, target, payload, self._headers)
                    with self._monitor.watch_request(address, connection.sock):
                        response = connection.getresponse()
                    status, body = response.status, response.read()
            except (OSError, http.client.HTTPException) as error:
                last_failure = f"{address}: {error!r}"
            except ApiError as error:
                if has_earlier_attempt:
                    raise UnknownResultError(f"an earlier attempt may execute, but the last got {error}") from error
                raise
            else:
                document = _parse_object(body)
                if status in (200, 202) and request.result_key in document:
                    self._preferred_index = index
                    return document
                refusal = _parse_refusal(status, document)
                # The round's announcement may be late. A write or a long poll waits for it.
                if refusal and refusal.code == "UNKNOWN_ROUND" and (is_write or wait):
                    may_have_executed = has_earlier_attempt
                    if refusal.retryable or has_earlier_attempt:
                        refusal = None
                if refusal:
                    self._preferred_index = index
                    if has_earlier_attempt and refusal.code not in request.final_refusals:
                        raise UnknownResultError(f"an earlier attempt may execute, but the last got {refusal}")
                    raise refusal
                last_failure = f"{address}: HTTP {status} {body[:_MAX_QUOTED_BYTES]!r}"
            # The next call starts there too, in case this one's timeout allows no further attempt.
            self._preferred_index = index = (index + 1) % len(self._addresses)
            time.sleep(max(0, min(random.uniform(backoff / 2, backoff), deadline - time.monotonic())))
            backoff = min(2 * backoff, _MAX_BACKOFF_SECONDS)
        message = f"{request.method} {request.target} timed out; last failure: {last_failure}"
        if self._guard and (shortfall := self._guard.get_shortfall()) and "the token was not sent" not in last_failure:
            message += f"; no majority confirms the members: {shortfall}"
        raise UnknownResultError(message) if is_write else ApiError("UNAVAILABLE", message, retryable=True)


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
