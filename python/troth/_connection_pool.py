"""The idle HTTPS connections of one client."""

import http.client
import os
import ssl
import threading
import time
from dataclasses import dataclass

# A firewall can drop an idle connection silently, which would cost a request its response timeout.
_MAX_IDLE_SECONDS = 10.0
_MAX_IDLE_COUNT = 32


@dataclass(frozen=True)
class _IdleConnection:
    address: str
    connection: http.client.HTTPSConnection
    expiry_time: float
    # A forked process must not continue its parent's TLS session.
    process_id: int


class ConnectionPool:
    """Thread-safe."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._idle: list[_IdleConnection] = []

    def take_connection(self, address: str) -> http.client.HTTPSConnection | None:
        """Returns the latest open connection to `address`. Closes those that have expired or go to another address."""
        while True:
            with self._lock:
                if not self._idle:
                    return None
                idle = self._idle.pop()
            is_current = idle.process_id == os.getpid() and time.monotonic() < idle.expiry_time
            if is_current and idle.address == address and _is_open(idle.connection.sock):
                return idle.connection
            idle.connection.close()

    def return_connection(self, address: str, connection: http.client.HTTPSConnection) -> None:
        """Takes a connection whose response has been read to its end."""
        with self._lock:
            self._idle.append(_IdleConnection(address, connection, time.monotonic() + _MAX_IDLE_SECONDS, os.getpid()))
            if len(self._idle) > _MAX_IDLE_COUNT:
                self._idle.pop(0).connection.close()

    def close(self) -> None:
        with self._lock:
            while self._idle:
                self._idle.pop().connection.close()


def _is_open(tls_socket: ssl.SSLSocket) -> bool:
    """A request on a connection that the server has closed would have an unknown result."""
    try:
        tls_socket.setblocking(False)
        tls_socket.recv(1)
    except OSError as error:
        return isinstance(error, ssl.SSLWantReadError)
    return False
