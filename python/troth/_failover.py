"""Chooses a replica by the latency of probes, as the Java SDK's FailoverPolicy does."""

import math
import threading
from collections.abc import Callable
from dataclasses import dataclass

_AVOIDANCE_SECONDS = 5.0
_COMPARISON_INTERVAL_SECONDS = 5.0
_BASELINE_SMOOTHING_DIVISOR = 8
_HEDGES_PER_REQUEST, _HEDGES_PER_SECOND = 0.1, 1.0
_INITIAL_HEDGE_BALANCE, _MAX_HEDGE_BALANCE = 10.0, 100.0


@dataclass
class _ReplicaHealth:
    index: int
    is_probe_in_flight: bool = False
    probe_sent_at: float = -math.inf
    # When the first probe since the last answer was sent.
    unanswered_since: float | None = None
    latency: float = 0
    # Falls to a lower sample at once and rises slowly, so that one stall does not delay the detection of the next.
    baseline: float = 0
    avoided_until: float = -math.inf

    def get_latency(self, now: float) -> float:
        """Returns a lower bound while the replica has not answered."""
        return self.latency if self.unanswered_since is None else now - self.unanswered_since


@dataclass(frozen=True)
class Assessment:
    next_poll_at: float
    # A replica that is clearly faster at the same moment.
    faster_index: int | None = None
    # The replica has also answered no probe for the failover timeout.
    is_silent: bool = False


class FailoverPolicy:
    """Thread-safe, without a clock or I/O. Times are in seconds.

    A slow request proves nothing, because long polls and pledges to a distant home are slow by design. A probe depends
    on the replica and its group alone, so an overload or an unreachable home causes no hedges.

    `start_probe(index)` must not block, and must lead to one call of `record_probe`.
    """

    def __init__(
        self, replica_count: int, failover_timeout: float, start_probe: Callable[[int], None], now: float
    ) -> None:
        self.preferred_index = 0
        self.probe_interval = failover_timeout / 12
        self._margin = failover_timeout / 24
        self._failover_timeout = failover_timeout
        self._start_probe = start_probe
        self._healths = [_ReplicaHealth(index) for index in range(replica_count)]
        self._compared_at = now
        self._hedge_balance = _INITIAL_HEDGE_BALANCE
        self._refilled_at = now
        self._lock = threading.Lock()

    def assess_replica(self, index: int, now: float, is_long_poll: bool = False) -> Assessment:
        """Sends the probes that are due. Call it while a request is open at that replica."""
        if len(self._healths) == 1:
            return Assessment(math.inf)
        with self._lock:
            health = self._healths[index]
            latency = health.get_latency(now)
            is_silent = health.unanswered_since is not None and latency > self._failover_timeout
            fastest = self._find_fastest_alternative(health, now)
            # A hedged poll needs no trip to a round's home, so it can detect a fault later, unless its link is slow.
            relaxed_probe_at = health.probe_sent_at + 2 * (self.probe_interval - latency)
            if is_long_poll and health.unanswered_since is None and latency < self._margin and now < relaxed_probe_at:
                return Assessment(relaxed_probe_at)
            self._send_due_probes(health, now)
            if fastest is None or latency <= self._get_limit(fastest.latency):
                is_answered = health.unanswered_since is None
                return Assessment(health.probe_sent_at + self.probe_interval if is_answered else now + self._margin / 4)
            health.avoided_until = now + _AVOIDANCE_SECONDS
            if self.preferred_index == index:
                self.preferred_index = fastest.index
            return Assessment(now + self._margin, fastest.index, is_silent)

    def record_probe(self, index: int, read_latency: float | None, now: float) -> None:
        """`read_latency` is the replica's own figure, or None if it is unreachable or not ready."""
        with self._lock:
            health = self._healths[index]
            health.is_probe_in_flight = False
            if read_latency is not None:
                health.unanswered_since = None
                health.latency = max(read_latency, now - health.probe_sent_at)
                excess = min(health.latency, self._get_limit(health.baseline)) - health.baseline
                health.baseline += excess if excess < 0 else excess / _BASELINE_SMOOTHING_DIVISOR

    def record_failure(self, index: int, now: float) -> None:
        """Moves new attempts to another replica, unless an earlier failure has already moved them."""
        with self._lock:
            self._healths[index].avoided_until = now + _AVOIDANCE_SECONDS
            if index == self.preferred_index:
                successors = self._healths[index + 1 :] + self._healths[: index + 1]
                candidates = [health for health in successors if health.avoided_until < now] or successors
                self.preferred_index = candidates[0].index

    def record_request(self) -> None:
        with self._lock:
            self._hedge_balance = min(_MAX_HEDGE_BALANCE, self._hedge_balance + _HEDGES_PER_REQUEST)

    def acquire_hedge(self, now: float) -> bool:
        """Limits hedges to a tenth of the requests, plus one a second."""
        with self._lock:
            refill = (now - self._refilled_at) * _HEDGES_PER_SECOND
            self._hedge_balance = min(_MAX_HEDGE_BALANCE, self._hedge_balance + refill)
            self._refilled_at = now
            if self._hedge_balance < 1:
                return False
            self._hedge_balance -= 1
            return True

    def _send_due_probes(self, health: _ReplicaHealth, now: float) -> None:
        is_late = health.get_latency(now) > self._get_limit(health.baseline)
        is_sent = self._send_probe_if_due(health, now)
        is_comparison_due = is_sent and now - self._compared_at > _COMPARISON_INTERVAL_SECONDS
        if is_comparison_due or (is_late and health.unanswered_since is not None):
            self._compared_at = now
            for other in self._healths:
                self._send_probe_if_due(other, now)

    def _send_probe_if_due(self, health: _ReplicaHealth, now: float) -> bool:
        if health.is_probe_in_flight or now < health.probe_sent_at + self.probe_interval:
            return False
        if health.unanswered_since is None:
            health.unanswered_since = now
        health.is_probe_in_flight = True
        health.probe_sent_at = now
        self._start_probe(health.index)
        return True

    def _find_fastest_alternative(self, suspect: _ReplicaHealth, now: float) -> _ReplicaHealth | None:
        """Considers only probes that ran with the suspect's: a pause of the client or the group delays those alike."""

        def is_comparable(other: _ReplicaHealth) -> bool:
            age = now - other.probe_sent_at - other.latency
            if other is suspect or other.unanswered_since is not None or age > self._failover_timeout:
                return False
            if suspect.unanswered_since is None:
                return other.probe_sent_at == suspect.probe_sent_at
            return other.probe_sent_at >= suspect.unanswered_since

        return min(filter(is_comparable, self._healths), key=lambda health: health.latency, default=None)

    def _get_limit(self, reference: float) -> float:
        """Returns the highest latency that is not clearly worse than `reference`."""
        return 1.5 * reference + self._margin
