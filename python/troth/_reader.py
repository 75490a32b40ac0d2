"""Sends an `EffectRunner`'s requests, which only edit its schedule. Java's `EffectReader` is the same."""

import logging

from ._runner_host import RunnerHost
from ._schedule import CONDITION_LOST_REASON, NO_END_MILLIS, EffectSchedule
from ._schedule_state import Entry, Phase, parse_millis, parse_recovery_count
from .client import Client
from .device import Device
from .errors import ApiError, VerificationError
from .feed import EffectFeed
from .models import Effect, EffectNotice, EffectWarning, Pledge

_FEED_WAIT_MILLIS = 10_000
_RETRY_INTERVAL_MILLIS = 1_000
_REFUSAL_RETRY_INTERVAL_MILLIS = 5_000
# A read of an old pledge can take a request's whole timeout, during which no notice is read.
_HISTORY_RETRY_INTERVAL_MILLIS = 60_000
# The feed is read again after this much time on entries.
_MAX_BATCH_MILLIS = 1_000
# A late claim lets the other instance take over until then.
_CLAIM_LEAD_MILLIS = 5_000
# A claimant renews its acknowledgement at this part of the time since the start, within the next two bounds.
_RENEWAL_INTERVAL_DIVISOR = 16
_MIN_RENEWAL_INTERVAL_MILLIS = 5_000
_MAX_RENEWAL_INTERVAL_MILLIS = 30_000
# Requests are sequential, so the interval is at least this long for each effect that is being delivered.
_RENEWAL_MILLIS_PER_EFFECT = 100
# An acknowledgement is valid for two intervals and this time, which lets a renewal outlast a failover.
_VALIDITY_MARGIN_MILLIS = 5_000
# Of a single runner's first acknowledgement, which its second request replaces.
_PROVISIONAL_VALIDITY_MILLIS = 5_000
# That request precedes the start by this time, and by _RENEWAL_MILLIS_PER_EFFECT for each other effect.
_CONFIRMATION_LEAD_MILLIS = 15_000
_CLAIM_RULES_VERSION = 4
_EXPIRY_RULES_VERSION = 5

logger = logging.getLogger(__name__)


class EffectReader:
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
        self._feed = EffectFeed(client, resource_id, schedule.get_cursor())
        self._earlier_cursor = ""  # Reads the feed from its start, for the warnings that precede the stored cursor.
        self._rules_version = 0
        self._recovery_count = 0  # The number of site recoveries that precede the last list of active effects.
        self._is_resumed = False
        self._is_cursor_refused = False
        self._has_page = False
        self._has_more = False  # The last page did not reach the feed's end.
        self._next_history_millis = 0
        self._organization_millis = 0  # Read at most once in a batch.

    def run_step(self) -> None:
        """Handles the entries that are due, and reads one page."""
        try:
            if not self._is_resumed:
                self._resume_effects()
            self._handle_due_entries()
            if self._has_page and self._schedule.needs_earlier_warnings():
                self._read_earlier_page()
            self._read_page()
        except Exception as error:  # noqa: BLE001 (run raises it)
            self._has_page = False
            if _is_retryable(error):
                logger.warning("retrying after %s", error)
            else:
                logger.error("cannot read the feed; the run ends when its schedule is empty: %r", error)
                self._schedule.record_reader_failure(error)
            self._host.sleep(_get_retry_interval_millis(error))

    def _resume_effects(self) -> None:
        self._rules_version = 0  # A site recovery can restore an earlier version.
        if self._instance:
            self._read_rules_version()
        effects: list[Effect] = []
        cursor, has_more = "", True
        while has_more:
            self._schedule.require_open()
            page = self._client.list_effects(self._resource_id, cursor, active=True)
            effects += page["effects"]
            cursor, has_more = page["next_cursor"], page.get("has_more", False)
        self._recovery_count = parse_recovery_count(cursor)
        self._earlier_cursor = ""
        self._is_resumed = self._schedule.resume_effects(effects, self._is_cursor_refused)
        self._is_cursor_refused = False
        self._schedule.save_state()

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

    def _read_earlier_page(self) -> None:
        """One page a step, so that a long history delays no notice and no request."""
        self._schedule.require_open()
        self._has_page = False
        page = self._client.list_effects(self._resource_id, self._earlier_cursor, include_warnings=True)
        self._schedule.apply_earlier_warnings(page)
        self._earlier_cursor = page["next_cursor"]

    def _read_page(self) -> None:
        delays = [self._compute_delay_millis(entry) for entry in self._schedule.list_entries()]
        # After a failure, a long poll would delay the evidence that the feed is readable.
        wait_millis = min([_FEED_WAIT_MILLIS, *delays]) if self._has_page and not self._has_more else 0
        effects: list[Effect] = []
        notices: list[EffectNotice] = []
        warnings: list[EffectWarning] = []
        self._schedule.require_open()
        try:
            has_more = self._feed.poll(effects.append, notices.append, wait_millis / 1000, on_warning=warnings.append)
        except ApiError as error:
            if error.code != "INVALID_ARGUMENT" or not self._feed.cursor:
                raise
            self._restart_feed(str(error))
            return
        # An empty cursor is never refused.
        if parse_recovery_count(self._feed.cursor) != self._recovery_count:
            self._restart_feed("a site recovery has followed the list of active effects")
            return
        self._has_page, self._has_more = True, has_more
        live_ends = self._list_live_ends()
        restored_warnings = self._schedule.apply_page(effects, notices, warnings, has_more)
        for notice in notices:
            self._schedule.invoke_callback(self._device.on_notice, notice)
        for warning in warnings + restored_warnings:
            self._schedule.invoke_callback(self._device.on_warning, warning)
        self._schedule.set_cursor(self._feed.cursor)
        # The file grows with each page of a long history, which a restart can read again.
        if not has_more or self._list_live_ends() != live_ends:
            self._schedule.save_state()

    def _restart_feed(self, cause: str) -> None:
        """The cursor is foreign, or precedes a site recovery, which may have lost acknowledgements too."""
        logger.warning("reading the feed from its start: %s", cause)
        self._feed.cursor, self._is_resumed, self._is_cursor_refused = "", False, True

    def _list_live_ends(self) -> list[tuple[str, int]]:
        return [(entry.id, entry.end_millis) for entry in self._schedule.list_entries() if entry.is_live]

    def _compute_delay_millis(self, entry: Entry) -> int:
        """Returns the time until the entry needs a request, or at least the wait of a long poll if it needs none."""
        if not entry.is_live and not self._feed.cursor:  # A decline needs a cursor.
            return _FEED_WAIT_MILLIS
        due_millis = entry.next_request_millis
        if _has_ended(entry):
            if self._has_more:
                return _FEED_WAIT_MILLIS
            due_millis = max(due_millis, self._next_history_millis)
        delay_millis = max(0, due_millis - self._host.get_monotonic_millis())
        if not entry.is_live or not entry.is_verified:
            return delay_millis
        if entry.phase is Phase.SCHEDULED and entry.renewal_millis:
            return max(delay_millis, entry.renewal_millis - self._host.get_monotonic_millis())
        if entry.phase is Phase.SCHEDULED and entry.confirmation_millis:
            return max(delay_millis, entry.confirmation_millis - self._host.get_wall_millis())
        if entry.phase is Phase.UNCLAIMED:
            return max(delay_millis, entry.start_millis - _CLAIM_LEAD_MILLIS - self._host.get_wall_millis())
        return _FEED_WAIT_MILLIS

    def _handle_due_entries(self) -> None:
        self._organization_millis = 0
        deadline_millis = self._host.get_monotonic_millis() + _MAX_BATCH_MILLIS
        while self._host.get_monotonic_millis() < deadline_millis:
            entries = [entry for entry in self._schedule.list_entries() if self._compute_delay_millis(entry) == 0]
            if not entries:
                break
            entry = min(entries, key=lambda due: (_has_ended(due), due.next_request_millis, due.start_millis))
            is_live = entry.is_live
            self._handle_entry(entry)
            if is_live:
                self._schedule.save_state()
        if not self._has_more:
            self._schedule.save_state()

    def _handle_entry(self, entry: Entry) -> None:
        """A failure concerns only this entry, and leaves its timers as they are."""
        try:
            if entry.phase is Phase.SCHEDULED and entry.is_verified:
                self._renew_acknowledgement(entry)
            elif entry.is_live:
                self._verify_effect(entry)
            elif entry.phase is Phase.DECLINING:
                self._decline_effect(entry)
            else:
                self._settle_ended_effect(entry)
        except Exception as error:  # noqa: BLE001 (the entry is retried)
            logger.warning("a request for effect_id=%s failed: %r", entry.id, error)
            now_millis = self._host.get_monotonic_millis()
            entry.next_request_millis = now_millis + _get_retry_interval_millis(error)
            if _has_ended(entry) and _is_retryable(error):
                self._next_history_millis = now_millis + _HISTORY_RETRY_INTERVAL_MILLIS
            elif not entry.is_live and _is_unanswerable(error):
                self._schedule.remove_entry(entry)

    def _verify_effect(self, entry: Entry) -> None:
        pledge = self._fetch_pledge(entry)
        if pledge is None:
            self._schedule.reject_effect(entry.effect, "the agent cannot verify the pledge", entry.end_millis)
            return
        if not self._apply_pledge(entry, pledge):
            return
        claimant = pledge.get("instance", "")
        # A site recovery can lose a claim, whose instance still delivers the effect and repeats the claim.
        is_claimed_elsewhere = claimant != self._instance if claimant else entry.phase is Phase.CLAIMED_ELSEWHERE
        if self._instance and is_claimed_elsewhere:
            self._schedule.set_phase(entry, Phase.CLAIMED_ELSEWHERE)
            return
        if not entry.is_verified:
            self._schedule.require_open()
            if objection := self._device.check_effect(entry.effect, pledge):
                self._schedule.reject_effect(entry.effect, objection, NO_END_MILLIS)
                return
        if self._rules_version < _EXPIRY_RULES_VERSION:
            # The organization may have activated that version since the last read.
            self._read_rules_version()
        if entry.phase is Phase.PENDING and "effect_response" not in pledge:
            self._schedule.set_phase(entry, Phase.ACKNOWLEDGING)
            self._schedule.save_state()
        self._acknowledge_effect(entry, self._instance if claimant or self._is_claim_due(entry) else "")

    def _renew_acknowledgement(self, entry: Entry) -> None:
        """A claim of rules version 4 does not expire, so its first renewal awaits the activation of version 5."""
        if self._instance and self._rules_version < _EXPIRY_RULES_VERSION:
            self._read_rules_version()
            if self._rules_version < _EXPIRY_RULES_VERSION:
                entry.renewal_millis = self._host.get_monotonic_millis() + _MAX_RENEWAL_INTERVAL_MILLIS
                return
        self._acknowledge_effect(entry, self._instance)

    def _is_claim_due(self, entry: Entry) -> bool:
        return entry.start_millis - _CLAIM_LEAD_MILLIS <= self._host.get_wall_millis()

    def _compute_renewal_interval_millis(self, entry: Entry) -> int:
        effect_count = sum(other.is_live and self._is_claim_due(other) for other in self._schedule.list_entries())
        backoff_millis = (self._host.get_wall_millis() - entry.start_millis) // _RENEWAL_INTERVAL_DIVISOR
        return max(
            _RENEWAL_MILLIS_PER_EFFECT * effect_count,
            _MIN_RENEWAL_INTERVAL_MILLIS,
            min(backoff_millis, _MAX_RENEWAL_INTERVAL_MILLIS),
        )

    def _compute_confirmation_millis(self, entry: Entry) -> int:
        """Returns the wall time of a single runner's final acknowledgement, or 0 if the next one is final."""
        if self._rules_version < _EXPIRY_RULES_VERSION or (entry.phase is Phase.SCHEDULED and entry.is_verified):
            return 0
        effect_count = sum(other.is_live for other in self._schedule.list_entries())
        due_millis = entry.start_millis - _CONFIRMATION_LEAD_MILLIS - _RENEWAL_MILLIS_PER_EFFECT * (effect_count - 1)
        # In any other phase, the effect does not start if the response is lost.
        return 0 if entry.phase is Phase.SCHEDULED and due_millis <= self._host.get_wall_millis() else due_millis

    def _acknowledge_effect(self, entry: Entry, claimant: str) -> None:
        self._schedule.require_open()
        valid_for_millis = renewal_millis = confirmation_millis = 0
        if not self._instance:
            confirmation_millis = self._compute_confirmation_millis(entry)
            valid_for_millis = _PROVISIONAL_VALIDITY_MILLIS if confirmation_millis else 0
        elif self._rules_version >= _EXPIRY_RULES_VERSION and not claimant:
            # More than this time remains, so the acknowledgement expires at the start.
            valid_for_millis = _CLAIM_LEAD_MILLIS
        elif self._rules_version >= _EXPIRY_RULES_VERSION:
            interval_millis = self._compute_renewal_interval_millis(entry)
            valid_for_millis = 2 * interval_millis + _VALIDITY_MARGIN_MILLIS
            renewal_millis = self._host.get_monotonic_millis() + interval_millis
        else:
            renewal_millis = self._host.get_monotonic_millis() + _MAX_RENEWAL_INTERVAL_MILLIS
        try:
            pledge = self._client.respond_to_effect(entry.id, "ACKNOWLEDGED", "", claimant, valid_for_millis / 1000)
        except ApiError as error:
            if error.code != "INVALID_STATE":
                raise
            # If a claim is refused for a decline, its notice removes the entry.
            if claimant:
                self._schedule.set_phase(entry, Phase.CLAIMED_ELSEWHERE)
            else:
                self._schedule.remove_entry(entry)
            return
        entry.renewal_millis, entry.confirmation_millis = renewal_millis, confirmation_millis
        if self._apply_pledge(entry, pledge):
            self._schedule.set_phase(entry, Phase.SCHEDULED if claimant == self._instance else Phase.UNCLAIMED)

    def _apply_pledge(self, entry: Entry, pledge: Pledge) -> bool:
        """Returns whether the effect is still to be delivered. An acknowledgement succeeds despite a lost condition."""
        if pledge.get("effect_response") in ("DECLINED", "EXPIRED"):
            self._schedule.remove_entry(entry)
            return False
        if pledge.get("condition_lost"):
            self._schedule.reject_effect(entry.effect, CONDITION_LOST_REASON, entry.end_millis)
            return False
        end_millis = parse_millis(pledge["stand_down_at"]) if "stand_down_at" in pledge else NO_END_MILLIS
        return self._schedule.limit_end(entry, end_millis)

    def _decline_effect(self, entry: Entry) -> None:
        if entry.end_millis == NO_END_MILLIS or self._fetch_organization_millis() < entry.end_millis:
            self._send_decline(entry, entry.reason)
        self._schedule.remove_entry(entry)

    def _settle_ended_effect(self, entry: Entry) -> None:
        """Declines an effect that nothing delivered. A decline is final, so it never rests on the local clock."""
        if self._fetch_organization_millis() < entry.end_millis:
            now_millis = self._host.get_wall_millis()
            if now_millis < entry.end_millis:
                self._schedule.set_phase(entry, Phase.PENDING)
            else:
                lead_millis = now_millis - self._organization_millis
                logger.warning("effect_id=%s has ended only by the local clock, %d ms ahead", entry.id, lead_millis)
                entry.next_request_millis = self._host.get_monotonic_millis() + _FEED_WAIT_MILLIS
            return
        pledge = self._fetch_pledge(entry)
        if pledge is not None:
            # An outdated file hides a claim that an earlier run made and delivered.
            is_own_unused_claim = entry.is_verified and pledge.get("instance") == self._instance
            if "effect_response" not in pledge:
                if entry.phase is Phase.MISSED or not self._schedule.may_have_lost_acknowledgement(entry):
                    self._send_decline(entry, "the window ended before the agent saw the effect")
            elif (
                entry.phase is Phase.MISSED
                and pledge["effect_response"] == "ACKNOWLEDGED"
                and (not pledge.get("instance") or is_own_unused_claim)
            ):
                self._send_decline(entry, "the window ended before the agent could start the effect")
        self._schedule.remove_entry(entry)

    def _send_decline(self, entry: Entry, reason: str) -> None:
        """Raises if a site recovery has followed the cursor. The next read of the feed then discards the entry."""
        if self._rules_version < _EXPIRY_RULES_VERSION:
            self._read_rules_version()
        supports_if_cursor = self._rules_version >= _EXPIRY_RULES_VERSION
        if not supports_if_cursor:
            self._schedule.require_open()
            self._client.list_effects(self._resource_id, self._feed.cursor)
        self._schedule.require_open()
        if_cursor = self._feed.cursor if supports_if_cursor else ""
        self._client.respond_to_effect(entry.id, "DECLINED", reason, if_cursor=if_cursor)

    def _fetch_pledge(self, entry: Entry) -> Pledge | None:
        """Returns None if the pledge cannot be verified."""
        self._schedule.require_open()
        try:
            return self._client.get_pledge(entry.effect["round_id"], entry.id.partition(":")[2], with_product=True)
        except VerificationError as error:
            logger.error("the pledge of effect_id=%s cannot be verified: %s", entry.id, error)
            return None

    def _fetch_organization_millis(self) -> int:
        if not self._organization_millis:
            self._schedule.require_open()
            status = self._client.get_status()
            if "clock_time" not in status:
                raise ApiError("UNAVAILABLE", "the replica's status has no clock_time", retryable=True)
            self._organization_millis = parse_millis(status["clock_time"])
        return self._organization_millis


def _has_ended(entry: Entry) -> bool:
    return entry.phase in (Phase.ENDED, Phase.MISSED)


def _is_retryable(error: Exception) -> bool:
    return isinstance(error, ApiError) and error.retryable


def _is_unanswerable(error: Exception) -> bool:
    """Returns whether the refusal is about the effect, so that neither time nor another token overcomes it."""
    return isinstance(error, ApiError) and error.code in ("NOT_FOUND", "UNKNOWN_ROUND", "INVALID_STATE")


def _get_retry_interval_millis(error: Exception) -> int:
    return _RETRY_INTERVAL_MILLIS if _is_retryable(error) else _REFUSAL_RETRY_INTERVAL_MILLIS
