"""One HTTPS exchange on a thread of its own, and the interpretation of its reply."""

import http.client
import json
import socket
import threading
from collections.abc import Callable, Mapping
from contextlib import suppress
from typing import Any

from .errors import ApiError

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


class Reply:
    """A response of a replica or of a proxy. `document` is empty unless the body is a JSON object."""

    def __init__(self, response: http.client.HTTPResponse) -> None:
        self.status = response.status
        self.body = response.read()
        try:
            document = json.loads(self.body)
        except ValueError:
            document = None
        self.document: dict[str, Any] = document if isinstance(document, dict) else {}

    def parse_refusal(self) -> ApiError | None:
        match self.document:
            case {"code": str(code), "message": str(message), "retryable": bool(retryable)}:
                if self.status in _REFUSAL_STATUSES.get(code, ()) and (not retryable or code == "UNKNOWN_ROUND"):
                    return ApiError(code, message, retryable)
        return None


class Attempt:
    """Uses a new connection, so an attempt that ends during the TLS handshake is known not to have been sent."""

    def __init__(
        self, index: int, connection: http.client.HTTPSConnection, started_at: float, poll_delay: float
    ) -> None:
        self.index = index
        self.started_at = started_at
        self.next_poll_at = started_at + poll_delay
        self.may_have_been_sent = False
        self._connection = connection
        self._socket: socket.socket | None = None
        self._is_cancelled = False
        self._lock = threading.Lock()

    def start(
        self,
        method: str,
        get_target: Callable[[], str],
        payload: bytes | None,
        headers: Mapping[str, str],
        response_timeout: float,
        on_result: Callable[[Reply | Exception], None],
    ) -> None:
        def run_exchange() -> None:
            try:
                self._connection.connect()
                with self._lock:
                    if self._is_cancelled:
                        return
                    self.may_have_been_sent = True
                    self._socket = self._connection.sock
                    self._connection.sock.settimeout(response_timeout)
                self._connection.request(method, get_target(), payload, headers)
                on_result(Reply(self._connection.getresponse()))
            except Exception as error:  # noqa: BLE001 - The caller's thread raises those that are not I/O errors.
                on_result(error)
            finally:
                with self._lock:
                    self._socket = None
                    self._connection.close()

        threading.Thread(target=run_exchange, name="troth-attempt", daemon=True).start()

    def cancel_if_unsent(self) -> bool:
        with self._lock:
            self._is_cancelled = not self.may_have_been_sent
            return self._is_cancelled

    def cancel(self) -> None:
        with self._lock, suppress(OSError):
            self._is_cancelled = True
            if isinstance(self._socket, socket.socket):
                # SSLSocket.shutdown removes the TLS layer, after which a concurrent send would write plain text.
                socket.socket.shutdown(self._socket, socket.SHUT_RDWR)
