"""Hedged connection attempts. A connection carries no request until one has won, so no write is repeated."""

import http.client
import threading
from collections.abc import Callable
from concurrent.futures import Future, as_completed, wait

Connector = Callable[[], http.client.HTTPSConnection]


def connect_with_hedge(
    connect_first: Connector, connect_second: Connector, hedge_delay: float
) -> tuple[http.client.HTTPSConnection, bool]:
    """Also calls `connect_second` after `hedge_delay` seconds. Returns the earlier connection, and whether it is that."""
    try:
        first = _start_attempt(connect_first)
    except RuntimeError:  # No thread can start.
        return connect_first(), False
    if wait([first], hedge_delay).done:
        return first.result(), False
    try:
        second = _start_attempt(connect_second)
    except RuntimeError:
        return first.result(), False
    winner = next((attempt for attempt in as_completed([first, second]) if not attempt.exception()), first)
    (first if winner is second else second).add_done_callback(_close_connection)
    return winner.result(), winner is second


def _start_attempt(connect: Connector) -> Future[http.client.HTTPSConnection]:
    attempt: Future[http.client.HTTPSConnection] = Future()

    def run_attempt() -> None:
        try:
            attempt.set_result(connect())
        except BaseException as error:  # noqa: BLE001 - the caller raises it
            attempt.set_exception(error)

    threading.Thread(target=run_attempt, daemon=True).start()
    return attempt


def _close_connection(attempt: Future[http.client.HTTPSConnection]) -> None:
    if not attempt.exception():
        attempt.result().close()
