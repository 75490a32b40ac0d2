"""Sends an `EffectRunner`'s requests in batches. They only edit its schedule. Java's `EffectRequests` is the same."""

import logging
from collections.abc import Callable, Sequence
from enum import Enum, auto
from itertools import islice
from typing import TypeVar

from ._batch_size import BatchSize
from ._runner_host import RunnerHost
from ._schedule import CONDITION_LOST_REASON, NO_END_MILLIS, EffectSchedule
from ._schedule_state import PHASES_WITHOUT_TIMER, Entry, Phase, parse_millis
from .client import Client
from .device import Device
from .errors import ApiError, VerificationError
from .models import EffectResponseRequest, EffectResponseResult, Pledge, PledgeLookup

_FEED_WAIT_MILLIS = 10_000
_RETRY_INTERVAL_MILLIS = 1_000
_REFUSAL_RETRY_INTERVAL_MILLIS = 5_000
# A read of an old pledge can take a request's whole timeout, during which no notice is read.
_HISTORY_RETRY_INTERVAL_MILLIS = 60_000
# The feed is read again after this much time on entries.
_MAX_BATCH_MILLIS = 1_000
_MIN_LIVE_BATCH_SIZE = 500
# A late claim lets the other instance take over until then.
_CLAIM_LEAD_MILLIS = 5_000
# A claimant renews its acknowledgement at this part of the time since the start, within the next two bounds.
_RENEWAL_INTERVAL_DIVISOR = 16
_MIN_RENEWAL_INTERVAL_MILLIS = 5_000
_MAX_RENEWAL_INTERVAL_MILLIS = 30_000
# The interval is at least this long for each effect that is being delivered.
_RENEWAL_MILLIS_PER_EFFECT = 2
# An acknowledgement is valid for two intervals and this time, which lets a renewal outlast a failover.
_VALIDITY_MARGIN_MILLIS = 5_000
# Of a single runner's first acknowledgement, which its second request replaces.
_PROVISIONAL_VALIDITY_MILLIS = 5_000
# That request precedes the start by this time, and by _RENEWAL_MILLIS_PER_EFFECT for each other effect.
_CONFIRMATION_LEAD_MILLIS = 15_000
_CLAIM_RULES_VERSION = 4
_EXPIRY_RULES_VERSION = 5

T = TypeVar("T")
R = TypeVar("R")
logger = logging.getLogger(__name__)


class _Task(Enum):
    VERIFY = auto()
    RENEW = auto()
    DECLINE = auto()
    SETTLE = auto()


class EffectRequests:
    def __init__(
        self,
        client: Client,
        host: RunnerHost,
        schedule: EffectSchedule,
        resource_id: str,
        instance: str,
        device: Device,
    ) -> None:
        self._client = client
        self._host = host
        self._schedule = schedule
        self._resource_id = resource_id
        self._instance = instance
        self._device = device
        self._live_batch_size = BatchSize(_MIN_LIVE_BATCH_SIZE, _MAX_BATCH_MILLIS)
        self._history_batch_size = BatchSize(1, _MAX_BATCH_MILLIS)
        self._rules_version = 0
        self._next_history_millis = 0
        # The next two belong to one call of `send_due_requests`.
        self._cursor = ""
        self._organization_millis = 0
        # The next two belong to one batch.
        self._request_millis = 0
        self._failures: list[tuple[Entry, Exception]] = []

    def reset_rules_version(self) -> None:
        """A site recovery can restore an earlier version."""
        self._rules_version = 0
        if self._instance:
            self._read_rules_version()

    def compute_wait_millis(self, cursor: str) -> int:
        """Returns how long a poll at the feed's end may wait."""
        return min([_FEED_WAIT_MILLIS, *(delay for _, delay in self._list_delays(cursor, has_more=False))])

    def send_due_requests(self, cursor: str, has_more: bool) -> None:
        """`cursor` follows the feed's last page, and `has_more` is that page's."""
        self._cursor, self._organization_millis = cursor, 0
        deadline_millis = self._host.get_monotonic_millis() + _MAX_BATCH_MILLIS
        while self._host.get_monotonic_millis() < deadline_millis:
            entries = [entry for entry, delay in self._list_delays(cursor, has_more) if delay == 0]
            if not entries:
                break
            entries.sort(key=lambda due: (due.has_ended, due.next_request_millis, due.start_millis, due.is_verified))
            task = _get_task(entries[0])
            batch_size = self._history_batch_size if task is _Task.SETTLE else self._live_batch_size
            batch = list(islice((entry for entry in entries if _get_task(entry) is task), batch_size.value))
            self._run_task(task, batch)
            batch_size.record_batch(len(batch), self._request_millis)
            if task in (_Task.VERIFY, _Task.RENEW):
                self._schedule.save_state()
        if not has_more:
            self._schedule.save_state()

    def _list_delays(self, cursor: str, has_more: bool) -> list[tuple[Entry, int]]:
        """Returns the time until each entry needs a request. It omits those that need none."""
        monotonic_millis, wall_millis = self._host.get_monotonic_millis(), self._host.get_wall_millis()
        delays = []
        for entry in self._schedule.list_entries():
            if entry.phase in PHASES_WITHOUT_TIMER:
                if not cursor or (entry.has_ended and has_more):  # A decline needs a cursor.
                    continue
                remaining_millis = self._next_history_millis - monotonic_millis if entry.has_ended else 0
            elif not entry.is_verified:
                remaining_millis = 0
            elif entry.phase is Phase.SCHEDULED and entry.renewal_millis:
                remaining_millis = entry.renewal_millis - monotonic_millis
            elif entry.phase is Phase.SCHEDULED and entry.confirmation_millis:
                remaining_millis = entry.confirmation_millis - wall_millis
            elif entry.phase is Phase.UNCLAIMED:
                remaining_millis = entry.start_millis - _CLAIM_LEAD_MILLIS - wall_millis
            else:
                continue
            delays.append((entry, max(0, entry.next_request_millis - monotonic_millis, remaining_millis)))
        return delays

    def _run_task(self, task: _Task, entries: list[Entry]) -> None:
        """A failure concerns only its entry, and leaves that entry's timers as they are."""
        self._request_millis, self._failures = 0, []
        try:
            match task:
                case _Task.VERIFY:
                    self._verify_effects(entries)
                case _Task.RENEW:
                    self._renew_acknowledgements(entries)
                case _Task.DECLINE:
                    self._decline_effects(entries)
                case _Task.SETTLE:
                    self._settle_ended_effects(entries)
        except Exception as error:  # noqa: BLE001 (the entries are retried)
            self._failures += [(entry, error) for entry in entries]
        if self._failures:
            self._schedule_retries()
        self._schedule.apply_edits()

    def _schedule_retries(self) -> None:
        first_entry, first_error = self._failures[0]
        logger.warning(
            "a request for effect_id=%s failed, of failure_count=%d: %r",
            first_entry.id,
            len(self._failures),
            first_error,
        )
        now_millis = self._host.get_monotonic_millis()
        for entry, error in self._failures:
            entry.next_request_millis = now_millis + get_retry_interval_millis(error)
            if entry.has_ended and is_retryable(error):
                self._next_history_millis = now_millis + _HISTORY_RETRY_INTERVAL_MILLIS
            elif not entry.is_live and _is_unanswerable(error):
                self._schedule.remove_entry(entry)

    def _read_rules_version(self) -> None:
        """Raises in a pair if the version has no claims, because an effect that cannot be claimed is never delivered."""
        self._schedule.require_open()
        status = self._client.get_status()
        self._rules_version = status.get("rules_version", 0)
        if not self._instance or self._rules_version >= _CLAIM_RULES_VERSION:
            return
        if not status.get("ready"):
            raise ApiError("UNAVAILABLE", "the replica is not ready", retryable=True)
        raise ValueError(
            f"instance={self._instance} needs rules version {_CLAIM_RULES_VERSION},"
            f" but the organization has rules_version={self._rules_version}"
        )

    def _verify_effects(self, entries: list[Entry]) -> None:
        accepted: list[tuple[Entry, Pledge]] = []
        for entry, pledge in self._fetch_pledges(entries):
            try:
                if pledge is None:
                    self._schedule.reject_effect(entry.effect, "the agent cannot verify the pledge", entry.end_millis)
                elif self._check_pledge(entry, pledge):
                    accepted.append((entry, pledge))
            except Exception as error:  # noqa: BLE001 (the entry is retried)
                self._failures.append((entry, error))
        if not accepted:
            return
        self._schedule.apply_edits()
        if self._rules_version < _EXPIRY_RULES_VERSION:
            # The organization may have activated that version since the last read.
            self._read_rules_version()
        unanswered = [
            entry for entry, pledge in accepted if entry.phase is Phase.PENDING and "effect_response" not in pledge
        ]
        for entry in unanswered:
            self._schedule.set_phase(entry, Phase.ACKNOWLEDGING)
        if unanswered:
            self._schedule.save_state()
        self._acknowledge_effects(
            [
                (entry, self._instance if pledge.get("instance") or self._is_claim_due(entry) else "")
                for entry, pledge in accepted
                if self._schedule.has_entry(entry)  # Its window may have ended since the check.
            ]
        )

    def _check_pledge(self, entry: Entry, pledge: Pledge) -> bool:
        """Returns whether to acknowledge the effect."""
        end_millis = parse_millis(pledge["stand_down_at"]) if "stand_down_at" in pledge else NO_END_MILLIS
        if not self._apply_pledge(entry, pledge, end_millis):
            return False
        claimant = pledge.get("instance", "")
        # A site recovery can lose a claim, whose instance still delivers the effect and repeats the claim.
        is_claimed_elsewhere = claimant != self._instance if claimant else entry.phase is Phase.CLAIMED_ELSEWHERE
        if self._instance and is_claimed_elsewhere:
            self._schedule.set_phase(entry, Phase.CLAIMED_ELSEWHERE)
            return False
        if not entry.is_verified:
            self._schedule.require_open()
            if objection := self._device.check_effect(entry.effect, pledge):
                self._schedule.reject_effect(entry.effect, objection, NO_END_MILLIS)
                return False
        return True

    def _renew_acknowledgements(self, entries: list[Entry]) -> None:
        """A claim of rules version 4 does not expire, so its first renewal awaits the activation of version 5."""
        if self._instance and self._rules_version < _EXPIRY_RULES_VERSION:
            self._read_rules_version()
            if self._rules_version < _EXPIRY_RULES_VERSION:
                for entry in entries:
                    entry.renewal_millis = self._host.get_monotonic_millis() + _MAX_RENEWAL_INTERVAL_MILLIS
                return
        self._acknowledge_effects([(entry, self._instance) for entry in entries])

    def _is_claim_due(self, entry: Entry) -> bool:
        return entry.start_millis - _CLAIM_LEAD_MILLIS <= self._host.get_wall_millis()

    def _compute_confirmation_millis(self, entry: Entry, effect_count: int) -> int:
        """Returns the wall time of a single runner's final acknowledgement, or 0 if the next one is final."""
        if self._rules_version < _EXPIRY_RULES_VERSION or (entry.phase is Phase.SCHEDULED and entry.is_verified):
            return 0
        due_millis = entry.start_millis - _CONFIRMATION_LEAD_MILLIS - _RENEWAL_MILLIS_PER_EFFECT * (effect_count - 1)
        # In any other phase, the effect does not start if the response is lost.
        return 0 if entry.phase is Phase.SCHEDULED and due_millis <= self._host.get_wall_millis() else due_millis

    def _plan_acknowledgement(self, entry: Entry, claimant: str, effect_count: int) -> tuple[int, int, int]:
        """Returns its `valid_for`, and the entry's next `renewal_millis` and `confirmation_millis`."""
        if not self._instance:
            confirmation_millis = self._compute_confirmation_millis(entry, effect_count)
            return _PROVISIONAL_VALIDITY_MILLIS if confirmation_millis else 0, 0, confirmation_millis
        if self._rules_version < _EXPIRY_RULES_VERSION:
            return 0, self._host.get_monotonic_millis() + _MAX_RENEWAL_INTERVAL_MILLIS, 0
        if not claimant:
            # More than this time remains, so the acknowledgement expires at the start.
            return _CLAIM_LEAD_MILLIS, 0, 0
        backoff_millis = (self._host.get_wall_millis() - entry.start_millis) // _RENEWAL_INTERVAL_DIVISOR
        interval_millis = max(
            _RENEWAL_MILLIS_PER_EFFECT * effect_count,
            _MIN_RENEWAL_INTERVAL_MILLIS,
            min(backoff_millis, _MAX_RENEWAL_INTERVAL_MILLIS),
        )
        return 2 * interval_millis + _VALIDITY_MARGIN_MILLIS, self._host.get_monotonic_millis() + interval_millis, 0

    def _acknowledge_effects(self, claims: list[tuple[Entry, str]]) -> None:
        """Each element has the name that claims the entry, or an empty string."""
        effect_count = sum(
            other.is_live and (not self._instance or self._is_claim_due(other))
            for other in self._schedule.list_entries()
        )
        plans = [self._plan_acknowledgement(entry, claimant, effect_count) for entry, claimant in claims]
        requests: list[EffectResponseRequest] = []
        for (entry, claimant), (valid_for_millis, _, _) in zip(claims, plans, strict=True):
            requests.append({"effect_id": entry.id, "response": "ACKNOWLEDGED"})
            if claimant:
                requests[-1]["instance"] = claimant
            if valid_for_millis:
                requests[-1]["valid_for"] = f"PT{valid_for_millis / 1000:.3f}S"
        results = self._send_batch(self._client.respond_to_effects, requests)
        for (entry, claimant), plan, result in zip(claims, plans, results, strict=True):
            if not isinstance(result, ApiError):
                _, entry.renewal_millis, entry.confirmation_millis = plan
                if self._apply_pledge(entry, result, NO_END_MILLIS):
                    self._schedule.set_phase(entry, Phase.SCHEDULED if claimant == self._instance else Phase.UNCLAIMED)
            elif result.code != "INVALID_STATE":
                self._failures.append((entry, result))
            elif claimant:  # If the claim is refused for a decline, its notice removes the entry.
                self._schedule.set_phase(entry, Phase.CLAIMED_ELSEWHERE)
            else:
                self._schedule.remove_entry(entry)

    def _apply_pledge(self, entry: Entry, pledge: Pledge | EffectResponseResult, end_millis: int) -> bool:
        """Returns whether the effect is still to be delivered. An acknowledgement succeeds despite a lost condition."""
        if pledge.get("effect_response") in ("DECLINED", "EXPIRED"):
            self._schedule.remove_entry(entry)
            return False
        if pledge.get("condition_lost"):
            self._schedule.reject_effect(entry.effect, CONDITION_LOST_REASON, entry.end_millis)
            return False
        return self._schedule.limit_end(entry, end_millis)

    def _decline_effects(self, entries: list[Entry]) -> None:
        declines = []
        for entry in entries:
            if entry.end_millis == NO_END_MILLIS or self._fetch_organization_millis() < entry.end_millis:
                declines.append((entry, entry.reason))
            else:
                self._schedule.remove_entry(entry)
        self._send_declines(declines)

    def _settle_ended_effects(self, entries: list[Entry]) -> None:
        """Declines the effects that nothing delivered. A decline is final, so it never rests on the local clock."""
        organization_millis, now_millis = self._fetch_organization_millis(), self._host.get_wall_millis()
        ended, postponed = [], []
        for entry in entries:
            if entry.end_millis <= organization_millis:
                ended.append(entry)
            elif now_millis < entry.end_millis:
                self._schedule.set_phase(entry, Phase.PENDING)
            else:
                postponed.append(entry)
                entry.next_request_millis = self._host.get_monotonic_millis() + _FEED_WAIT_MILLIS
        if postponed:
            lead_millis = now_millis - organization_millis
            logger.warning("effect_id=%s has ended only by the local clock, %d ms ahead", postponed[0].id, lead_millis)
        declines = []
        for entry, pledge in self._fetch_pledges(ended):
            if pledge is not None and (reason := self._find_decline_reason(entry, pledge)):
                declines.append((entry, reason))
            else:
                self._schedule.remove_entry(entry)
        self._send_declines(declines)

    def _find_decline_reason(self, entry: Entry, pledge: Pledge) -> str | None:
        if "effect_response" not in pledge:
            is_unseen = entry.phase is Phase.MISSED or not self._schedule.may_have_lost_acknowledgement(entry)
            return "the window ended before the agent saw the effect" if is_unseen else None
        # An outdated file hides a claim that an earlier run made and delivered.
        is_own_unused_claim = entry.is_verified and pledge.get("instance") == self._instance
        is_unstarted = (
            entry.phase is Phase.MISSED
            and pledge["effect_response"] == "ACKNOWLEDGED"
            and (not pledge.get("instance") or is_own_unused_claim)
        )
        return "the window ended before the agent could start the effect" if is_unstarted else None

    def _send_declines(self, declines: list[tuple[Entry, str]]) -> None:
        """They fail if a site recovery has followed the cursor. The next read of the feed then discards the entries."""
        if not declines:
            return
        if self._rules_version < _EXPIRY_RULES_VERSION:
            self._read_rules_version()
        supports_if_cursor = self._rules_version >= _EXPIRY_RULES_VERSION
        if not supports_if_cursor:
            self._schedule.require_open()
            self._client.list_effects(self._resource_id, self._cursor)
        if_cursor = self._cursor if supports_if_cursor else ""
        requests: list[EffectResponseRequest] = [
            {"effect_id": entry.id, "response": "DECLINED", "reason": reason, "if_cursor": if_cursor}
            for entry, reason in declines
        ]
        for (entry, _), result in zip(
            declines, self._send_batch(self._client.respond_to_effects, requests), strict=True
        ):
            if isinstance(result, ApiError):
                self._failures.append((entry, result))
            else:
                self._schedule.remove_entry(entry)

    def _fetch_pledges(self, entries: list[Entry]) -> list[tuple[Entry, Pledge | None]]:
        """Omits the entries whose read has failed. A pledge that cannot be verified is None."""
        lookups: list[PledgeLookup] = [
            {"round_id": entry.effect["round_id"], "name": entry.id.partition(":")[2], "with_product": True}
            for entry in entries
        ]
        pledges: list[tuple[Entry, Pledge | None]] = []
        for entry, result in zip(entries, self._send_batch(self._client.get_pledges, lookups), strict=True):
            if isinstance(result, ApiError):
                self._failures.append((entry, result))
            elif isinstance(result, VerificationError):
                logger.error("the pledge of effect_id=%s cannot be verified: %s", entry.id, result)
                pledges.append((entry, None))
            else:
                pledges.append((entry, result))
        return pledges

    def _send_batch(self, send: Callable[[Sequence[T]], list[R]], items: Sequence[T]) -> list[R]:
        self._schedule.require_open()
        start_millis = self._host.get_monotonic_millis()
        results = send(items) if items else []
        self._request_millis += self._host.get_monotonic_millis() - start_millis
        return results

    def _fetch_organization_millis(self) -> int:
        if not self._organization_millis:
            self._schedule.require_open()
            status = self._client.get_status()
            if "clock_time" not in status:
                raise ApiError("UNAVAILABLE", "the replica's status has no clock_time", retryable=True)
            self._organization_millis = parse_millis(status["clock_time"])
        return self._organization_millis


def _get_task(entry: Entry) -> _Task:
    if entry.is_live:
        return _Task.RENEW if entry.phase is Phase.SCHEDULED and entry.is_verified else _Task.VERIFY
    return _Task.SETTLE if entry.has_ended else _Task.DECLINE


def is_retryable(error: Exception) -> bool:
    return isinstance(error, ApiError) and error.retryable


def _is_unanswerable(error: Exception) -> bool:
    """Returns whether the refusal is about the effect, so that neither time nor another token overcomes it."""
    return isinstance(error, ApiError) and error.code in ("NOT_FOUND", "UNKNOWN_ROUND", "INVALID_STATE")


def get_retry_interval_millis(error: Exception) -> int:
    return _RETRY_INTERVAL_MILLIS if is_retryable(error) else _REFUSAL_RETRY_INTERVAL_MILLIS
