"""Detection of a replica that accepts a request but is paused, or cut off from its group."""

import http.client
import socket
import threading
import time
import weakref
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, wait
from contextlib import ExitStack, closing, contextmanager, suppress

from ._connection_pool import ConnectionPool

# In units of `failover_timeout`. A prompt response needs no probe, and a long poll needs few.
HEDGE_DELAY, _PROBE_INTERVAL, _PROBE_TIMEOUT = 0.1, 0.16, 0.04
# With it, a replica that its group suspects is not ready either. Release 0.5.0 ignores it.
_PROBE_HEADERS = {"Troth-Readiness-Only": "true"}

ConnectionFactory = Callable[[str], http.client.HTTPSConnection]


class ReadinessMonitor:
    """Interrupts a request once its replica is silent or not ready, and another replica is ready."""

    def __init__(self, addresses: Sequence[str], create_connection: ConnectionFactory, failover_timeout: float) -> None:
        self._addresses = addresses
        self._create_connection = create_connection
        self._failover_timeout = failover_timeout
        self._probe_timeout = _PROBE_TIMEOUT * failover_timeout
        # A pledge to a distant home outlasts the first probe's delay, which must not cost a handshake each time.
        self._pool = ConnectionPool()
        weakref.finalize(self, self._pool.close)

    def close(self) -> None:
        self._pool.close()

    @contextmanager
    def watch_request(self, address: str, request_socket: socket.socket) -> Iterator[None]:
        lock, finished = threading.Lock(), threading.Event()

        def interrupt_if_cut_off() -> None:
            with suppress(OSError, RuntimeError):
                if self.wait_until_cut_off(address, finished):
                    with lock:
                        if not finished.is_set():
                            # SSLSocket.shutdown would also discard the TLS state that the reading thread uses.
                            socket.socket.shutdown(request_socket, socket.SHUT_RDWR)

        if len(self._addresses) > 1:
            # Python 3.12 starts no thread during interpreter shutdown. The request then relies on its timeout.
            with suppress(RuntimeError):
                threading.Thread(target=interrupt_if_cut_off, daemon=True).start()
        try:
            yield
        finally:
            with lock:
                finished.set()

    def wait_until_cut_off(self, address: str, finished: threading.Event) -> bool:
        """Returns False if `finished` is set first."""
        other_addresses = [other for other in self._addresses if other != address]
        min_timeout = _PROBE_TIMEOUT * self._failover_timeout
        if finished.wait(HEDGE_DELAY * self._failover_timeout):
            return False
        with ExitStack() as cleanup:
            connection = self._pool.take_connection(address) or self._create_connection(address)
            cleanup.callback(connection.close)
            while True:
                start_time = time.monotonic()
                probe = _start_probe(connection)
                wait([probe], self._probe_timeout)
                if not _has_passed(probe) and self._has_ready_alternative(other_addresses, probe, min_timeout):
                    return True
                wait([probe])
                if _has_passed(probe):
                    latency = time.monotonic() - start_time
                    self._probe_timeout = max(min_timeout, 2 * latency, 0.75 * self._probe_timeout)
                if finished.wait(_PROBE_INTERVAL * self._failover_timeout):
                    if connection.sock:
                        cleanup.pop_all()
                        self._pool.return_connection(address, connection)
                    return False

    def _has_ready_alternative(self, addresses: Sequence[str], probe: Future[int | None], min_timeout: float) -> bool:
        """`probe` gets as long again as the alternative took, so equally slow replicas cause no failover."""
        for address in addresses:
            start_time = time.monotonic()
            with closing(self._create_connection(address)) as connection:
                if _fetch_readiness_status(connection) == 200:
                    wait([probe], max(min_timeout, time.monotonic() - start_time))
                    return not _has_passed(probe)
        return False


def _start_probe(connection: http.client.HTTPSConnection) -> Future[int | None]:
    probe: Future[int | None] = Future()
    threading.Thread(target=lambda: probe.set_result(_fetch_readiness_status(connection)), daemon=True).start()
    return probe


def _has_passed(probe: Future[int | None]) -> bool:
    return probe.done() and probe.result() not in (None, 503)


def _fetch_readiness_status(connection: http.client.HTTPSConnection) -> int | None:
    try:
        connection.request("GET", "/health/ready", headers=_PROBE_HEADERS)
        response = connection.getresponse()
        response.read()
    except (OSError, http.client.HTTPException):
        connection.close()
        return None
    return response.status
