"""HTTPS requests to one organization, with failover between its replicas."""

import http.client
import json
import random
import ssl
import time
from collections.abc import Mapping, Sequence
from contextlib import closing
from typing import Any
from urllib.parse import urlsplit

from .errors import ApiError

# The server holds a request for up to 5 s beyond its `wait` parameter.
_SERVER_TIMEOUT_SECONDS = 5.0
_MIN_BACKOFF_SECONDS, _MAX_BACKOFF_SECONDS = 0.02, 0.5
# These refusals are not logged, so they say nothing about an earlier attempt that may still execute.
_UNLOGGED_REFUSAL_STATUSES = (401, 403, 404)


class Transport:
    """Sends each attempt on a new connection.

    A paused or partitioned replica then fails the TLS handshake within `failover_timeout`, before it receives the
    request. Only an attempt that is interrupted after the handshake waits for the response timeout.
    """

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
        self._addresses = [urlsplit(url).netloc for url in urls]
        self._headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self._ssl_context = ssl_context
        self._failover_timeout = failover_timeout
        self._preferred_index = 0

    def send_request(
        self, method: str, target: str, body: Mapping[str, Any] | None, deadline: float, wait: float = 0
    ) -> Any:
        """Repeats the same request until it has a definite result, or `time.monotonic()` reaches `deadline`.

        `wait` is how many seconds the server may hold the request. A retry asks only for the remainder.
        """
        payload = None if body is None else json.dumps(body).encode()
        wait_deadline = time.monotonic() + wait
        may_have_executed = False
        backoff = _MIN_BACKOFF_SECONDS
        index = self._preferred_index
        last_failure = "no attempt was made"
        while (remaining := deadline - time.monotonic()) > 0:
            address = self._addresses[index]
            connection = http.client.HTTPSConnection(
                address, timeout=min(remaining, self._failover_timeout), context=self._ssl_context
            )
            has_earlier_attempt = may_have_executed
            try:
                with closing(connection):
                    connection.connect()
                    remaining_wait = max(0, wait_deadline - time.monotonic())
                    response_timeout = remaining_wait + _SERVER_TIMEOUT_SECONDS + self._failover_timeout
                    connection.sock.settimeout(min(remaining, response_timeout))
                    may_have_executed = method != "GET"
                    connection.request(method, _append_wait(target, remaining_wait), payload, self._headers)
                    response = connection.getresponse()
                    status, document = response.status, json.loads(response.read())
            except (OSError, http.client.HTTPException, json.JSONDecodeError) as error:
                last_failure = f"{address}: {error!r}"
            else:
                if status < 429:
                    self._preferred_index = index
                    return _get_result(status, document, has_earlier_attempt)
                last_failure = f"{address}: HTTP {status} {document}"
            index = (index + 1) % len(self._addresses)
            time.sleep(max(0, min(random.uniform(backoff / 2, backoff), deadline - time.monotonic())))
            backoff = min(2 * backoff, _MAX_BACKOFF_SECONDS)
        raise ApiError("UNAVAILABLE", f"{method} {target} timed out; last failure: {last_failure}", retryable=True)


def _append_wait(target: str, wait: float) -> str:
    separator = "&" if "?" in target else "?"
    return f"{target}{separator}wait=PT{wait:.3f}S" if wait else target


def _get_result(status: int, document: Any, has_earlier_attempt: bool) -> Any:
    if status < 300:
        return document
    code, message = document["code"], document["message"]
    if has_earlier_attempt and status in _UNLOGGED_REFUSAL_STATUSES:
        raise ApiError(code, f"{message}; an earlier attempt may still execute", retryable=True)
    raise ApiError(code, message, document["retryable"])
