"""Drives a device from the stored schedule and the clock. It sends no request. Java's `EffectSchedule` is the same."""

import logging
import threading
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import TypeVar, cast

from ._runner_host import RunnerHost
from ._schedule_state import PHASES_WITHOUT_TIMER, Entry, Phase, ScheduleState, parse_millis, parse_recovery_count
from .device import Device
from .models import Effect, EffectNotice, EffectPage, EffectWarning

# The wall clock can step, so the timers are checked at least this often.
_TIMER_INTERVAL_MILLIS = 1_000
# A stored effect may have been cancelled, so after a restart its start waits this long for the organization.
_VERIFICATION_TIMEOUT_MILLIS = 5_000
# Exceeds the wait of a long poll by the time of a failover.
_FEED_TIMEOUT_MILLIS = 15_000
_MAX_START_ATTEMPTS = 3
# The server's limit, in UTF-16 code units.
_MAX_REASON_LENGTH = 1_024
# As the end of a DECLINING entry: no time makes the decline obsolete.
NO_END_MILLIS = 2**63 - 1
CONDITION_LOST_REASON = "the pledge's condition no longer holds"

T = TypeVar("T")
logger = logging.getLogger(__name__)


class RunEnded(BaseException):
    """Unwinds the reader after `EffectRunner.run` has ended."""


class EffectSchedule:
    """`lock` guards the state and its entries. No thread holds it during a request or a write.

    An edit of one entry takes constant time. `apply_edits` must follow each series of them, before any request.
    """

    def __init__(self, host: RunnerHost, resource_id: str, instance: str, device: Device) -> None:
        self.lock = threading.Condition()
        self._host = host
        self._device = device
        self._state = ScheduleState(instance)
        self._file_lock = threading.Lock()
        self._stored_text = ""
        try:
            self._stored_text = host.read_file()
        except OSError as error:
            logger.error("reading the feed from its start: cannot read cursor_file: %s", error)
        self._state.parse_text(self._stored_text, resource_id)
        for entry in list(self._state.entries.values()):
            # No cursor shows whether a site recovery has lost the cause of this decline. A cause that remains recurs.
            if entry.phase is Phase.DECLINING and not self._state.cursor and not self._has_device_failed(entry):
                del self._state.entries[entry.id]
            # The file may be outdated, and the device may have run since. This run would not stop it before its end.
            if entry.phase is Phase.ACKNOWLEDGING and entry.end_millis <= host.get_wall_millis() + _FEED_TIMEOUT_MILLIS:
                entry.phase = Phase.PENDING
        self._created_millis = self._last_page_millis = host.get_monotonic_millis()
        self._is_resumed = False
        self._is_closed = False
        self._reader_failure: Exception | None = None
        self._callback_failure: Exception | None = None

    def run_timers(self) -> int:
        """Returns the milliseconds until the next call is due. Stops precede starts."""
        with self.lock:
            self._run_stops()
            monotonic_millis = self._host.get_monotonic_millis()
            is_unreachable = bool(self._reader_failure) or (
                monotonic_millis - self._last_page_millis >= _FEED_TIMEOUT_MILLIS
            )
            # Nothing else stops an effect whose entry is lost. In a pair, the partner may be delivering it.
            if is_unreachable and not self._is_resumed and not self._state.instance:
                live_ids = {entry.id for entry in self._list_live_entries() if entry.phase is not Phase.ACKNOWLEDGING}
                self._is_resumed = self.invoke_callback(self._device.on_resume, live_ids)
            warned_count = len(self._state.warned_ids)
            has_new_decline = False
            for entry in self._list_live_entries() if is_unreachable else self._list_startable_entries():
                if is_unreachable and not entry.is_warned:
                    entry.is_warned = True
                    self._state.warned_ids.add(entry.id)
                    self.invoke_callback(self._device.on_warning, self._create_warning(entry, is_unreachable=True))
                if self._is_start_due(entry, monotonic_millis):
                    self._start_effect(entry, monotonic_millis)
                    has_new_decline |= not entry.is_started and entry.start_attempt_count >= _MAX_START_ATTEMPTS
            if has_new_decline:
                self._run_stops()
            # The reader may be blocked in a request, and no timer may wait for the disk.
            if has_new_decline or len(self._state.warned_ids) > warned_count:
                self._host.run_in_background(self._save_state_unless_closed)
            return self._compute_delay_millis(monotonic_millis)

    def _compute_delay_millis(self, monotonic_millis: int) -> int:
        now_millis = self._host.get_wall_millis()
        if any(self._is_start_due(entry, monotonic_millis) for entry in self._list_startable_entries()):
            return 1
        max_due_millis = now_millis + _TIMER_INTERVAL_MILLIS
        due_times = [
            entry.start_millis if now_millis < entry.start_millis < entry.end_millis else entry.end_millis
            for entry in self._state.entries.values()
            if (now_millis < entry.start_millis < max_due_millis or entry.end_millis < max_due_millis) and entry.is_live
        ]
        return max(1, min([max_due_millis, *due_times]) - now_millis)

    def _list_startable_entries(self) -> list[Entry]:
        """Selects the candidates of `_is_start_due` without a call for each entry, because a fleet has many."""
        now_millis, scheduled = self._host.get_wall_millis(), Phase.SCHEDULED
        return [
            entry
            for entry in self._state.entries.values()
            if entry.phase is scheduled and not entry.is_started and entry.start_millis <= now_millis
        ]

    def find_final_failure(self) -> Exception | None:
        """Returns the failure that ends the run, once no timer remains, and no decline that can be sent."""
        with self.lock:
            if self._state.stop_ids or any(entry.is_live for entry in self._state.entries.values()):
                return None
            is_declining = any(entry.phase is Phase.DECLINING for entry in self._state.entries.values())
            return self._reader_failure or (None if is_declining else self._callback_failure)

    def _is_start_due(self, entry: Entry, monotonic_millis: int) -> bool:
        return (
            entry.phase is Phase.SCHEDULED
            and not entry.is_started
            and entry.start_millis <= self._host.get_wall_millis() < entry.end_millis
            and monotonic_millis >= entry.next_start_millis
            and (entry.is_verified or monotonic_millis - self._created_millis >= _VERIFICATION_TIMEOUT_MILLIS)
        )

    def _start_effect(self, entry: Entry, monotonic_millis: int) -> None:
        self._announce_effect(entry)
        self._state.stop_ids.discard(entry.id)
        entry.start_attempt_count += 1
        entry.next_start_millis = monotonic_millis + _TIMER_INTERVAL_MILLIS
        entry.is_started = self.invoke_callback(self._device.on_start, entry.effect)
        if not entry.is_started and entry.start_attempt_count >= _MAX_START_ATTEMPTS:
            self.reject_effect(entry.effect, "the device did not start", NO_END_MILLIS)

    def _announce_effect(self, entry: Entry) -> None:
        if not entry.is_announced:
            entry.is_announced = True
            self.invoke_callback(self._device.on_scheduled, entry.effect)

    def _run_stops(self) -> None:
        now_millis = self._host.get_wall_millis()
        for entry in [entry for entry in self._state.entries.values() if entry.end_millis <= now_millis]:
            if entry.is_live:
                self._end_entry(entry)
        for effect_id in sorted(self._state.stop_ids):
            if self.invoke_callback(self._device.on_stop, effect_id):
                self._state.stop_ids.remove(effect_id)

    def _end_entry(self, entry: Entry) -> None:
        is_acknowledging = entry.phase is Phase.ACKNOWLEDGING
        phase = Phase.MISSED if is_acknowledging or entry.phase is Phase.UNCLAIMED else Phase.ENDED
        self._state.entries[entry.id] = Entry(
            entry.effect, phase, entry.end_millis, is_verified=entry.is_verified or is_acknowledging
        )
        self._state.stop_ids.add(entry.id)

    def _create_warning(self, entry: Entry, is_unreachable: bool) -> EffectWarning:
        """Returns the runner's own warning, or the one that replaces it."""
        effect = entry.effect
        warning = self._state.warnings.get(entry.id) or {
            "effect_id": entry.id,
            **{key: value for key, value in effect.items() if key in ("round_id", "resource", "kw", "window")},
            "reason": "CLEARED",
            "target_kw": 0,
            "unconfirmed_organizations": [],
        }
        if is_unreachable:
            warning = {key: value for key, value in warning.items() if key != "assured_kw"}
            warning.update(reason="HOME_UNREACHABLE", unconfirmed_organizations=[entry.id.partition(":")[0]])
        return cast(EffectWarning, warning)

    def _list_live_entries(self) -> list[Entry]:
        return [entry for entry in self._state.entries.values() if entry.phase not in PHASES_WITHOUT_TIMER]

    def list_entries(self) -> list[Entry]:
        with self.lock:
            return list(self._state.entries.values())

    def resume_effects(self, active_effects: Sequence[Effect], is_cursor_refused: bool) -> bool:
        """Marks each live entry for verification. Returns whether `on_resume` has returned."""
        with self.lock:
            self._run_stops()
            active_ids = {effect["id"] for effect in active_effects}
            if is_cursor_refused:
                self._discard_feed_state(active_effects)
            self._is_resumed = self.invoke_callback(self._device.on_resume, set(active_ids))
            for entry in self._list_live_entries():
                entry.is_verified = False
                # One replica's list does not cancel an effect. Its pledge decides whether it starts again.
                if entry.id not in active_ids:
                    phase = entry.phase if entry.phase is Phase.ACKNOWLEDGING else Phase.PENDING
                    self._state.entries[entry.id] = Entry(entry.effect, phase, entry.end_millis)
                    self._state.stop_ids.add(entry.id)
            if self._state.cursor and not is_cursor_refused:
                # A file of release 0.4.0 has a cursor, but neither the effects nor the warnings that precede it.
                self._state.unread_ids |= active_ids - self._state.entries.keys() - self._state.warnings.keys()
            for effect in active_effects:
                self._add_entry(self._create_entry(effect))
            self.apply_edits()
            return self._is_resumed

    def _discard_feed_state(self, active_effects: Sequence[Effect]) -> None:
        """A site recovery may have lost any effect, notice or warning. The replay of the feed restores the others."""
        end_millis_by_id = {
            effect["id"]: parse_millis(effect.get("stand_down_at", effect["window"]["end"]))
            for effect in active_effects
        }
        for entry in list(self._state.entries.values()):
            if entry.is_live and entry.id in end_millis_by_id:
                entry.end_millis = end_millis_by_id[entry.id]
            elif self._has_device_failed(entry):
                entry.next_request_millis = 0
            elif entry.phase is not Phase.MISSED or entry.id in end_millis_by_id:
                del self._state.entries[entry.id]
                if entry.is_live:
                    self._state.stop_ids.add(entry.id)
        self._state.warned_ids |= self._state.warnings.keys()
        self._state.warnings.clear()
        self._state.unread_ids.clear()

    def _has_device_failed(self, entry: Entry) -> bool:
        """Returns whether the device has refused, or failed to start, an effect that has begun. No recovery reverses that."""
        return entry.end_millis == NO_END_MILLIS and entry.start_millis <= self._host.get_wall_millis()

    def _add_entry(self, entry: Entry) -> None:
        """A round that is decided again after a site recovery can issue another effect with the same id."""
        stored = self._state.entries.setdefault(entry.id, entry)
        # The decline for a notice has no terms.
        has_terms = stored.phase is not Phase.DECLINING or stored.end_millis == NO_END_MILLIS
        if stored is not entry and has_terms and _list_terms(stored) != _list_terms(entry):
            self._state.entries[entry.id] = entry
            self._state.stop_ids.add(entry.id)

    def apply_page(
        self,
        effects: Sequence[Effect],
        notices: Sequence[EffectNotice],
        warnings: Sequence[EffectWarning],
        has_more: bool,
    ) -> list[EffectWarning]:
        """Applies all of a page before any timer runs. Returns the warnings that replace the runner's own."""
        with self.lock:
            now_millis = self._host.get_wall_millis()
            entries = self._state.entries
            for effect in effects:
                entry = self._create_entry(effect)
                # `on_resume` has covered it, and a replay of the history must not reach the device.
                if entry.end_millis <= now_millis:
                    entry.phase = Phase.ENDED
                self._add_entry(entry)
            for notice in notices:
                self._apply_notice(notice)
            for warning in warnings:
                self._state.warnings[warning["effect_id"]] = warning
                self._state.warned_ids.discard(warning["effect_id"])
                self._state.unread_ids.discard(warning["effect_id"])
            for effect_id, warning in list(self._state.warnings.items()):
                if "stand_down_at" in warning and effect_id in entries and entries[effect_id].is_live:
                    stand_down_millis = parse_millis(warning["stand_down_at"])
                    entries[effect_id].end_millis = min(entries[effect_id].end_millis, stand_down_millis)
                if effect_id not in entries and parse_millis(warning["window"]["end"]) <= now_millis:
                    del self._state.warnings[effect_id]
            self._reader_failure = None
            self.apply_edits()
            # A new notice follows the remaining pages, so only the last one shows that it would arrive.
            if has_more:
                return []
            self._last_page_millis = self._host.get_monotonic_millis()
            self._state.unread_ids &= entries.keys()
            restored_ids = self._state.warned_ids - self._state.unread_ids
            warned_entries = [entry for entry in self._list_live_entries() if entry.id in restored_ids]
            self._state.warned_ids -= restored_ids
            for entry in self._list_live_entries():
                entry.is_warned = False
            return [self._create_warning(entry, is_unreachable=False) for entry in warned_entries]

    def needs_earlier_warnings(self) -> bool:
        """Returns whether the runner's own warning of an effect awaits the feed's last, which may precede the cursor."""
        with self.lock:
            return bool(self._state.warned_ids & self._state.unread_ids)

    def apply_earlier_warnings(self, page: EffectPage) -> None:
        """Takes the pages of a second read of the feed from its start."""
        with self.lock:
            for warning in page.get("warnings", []):
                if warning["effect_id"] in self._state.unread_ids:
                    self._state.warnings[warning["effect_id"]] = warning
            if not page.get("has_more"):
                self._state.unread_ids.clear()

    def _apply_notice(self, notice: EffectNotice) -> None:
        if notice["reason"] == "TARGET_LOST":
            return
        effect_id = notice["effect_id"]
        self._state.entries.pop(effect_id, None)
        self._state.stop_ids.add(effect_id)
        if notice["reason"] == "CONDITION_LOST" and notice["issued"]:
            effect = cast(Effect, {"id": effect_id, "resource": notice["resource"], "window": notice["window"]})
            end_millis = parse_millis(notice["window"]["end"])
            self._state.entries[effect_id] = Entry(effect, Phase.DECLINING, end_millis, CONDITION_LOST_REASON)

    @staticmethod
    def _create_entry(effect: Effect) -> Entry:
        return Entry(effect, Phase.PENDING, parse_millis(effect["window"]["end"]))

    def has_entry(self, entry: Entry) -> bool:
        """Returns False once a timer or an edit has replaced or removed the entry."""
        with self.lock:
            return self._state.entries.get(entry.id) is entry

    def limit_end(self, entry: Entry, end_millis: int) -> bool:
        """Returns whether the entry is still in the schedule."""
        with self.lock:
            entry.end_millis = min(entry.end_millis, end_millis)
            is_current = self.has_entry(entry)
            if is_current and entry.end_millis <= self._host.get_wall_millis():
                self._end_entry(entry)
                return False
            return is_current

    def set_phase(self, entry: Entry, phase: Phase) -> None:
        """Has no effect if a timer has replaced the entry during the request."""
        with self.lock:
            if self.has_entry(entry):
                is_verified = phase not in (Phase.PENDING, Phase.ACKNOWLEDGING)
                entry.phase, entry.is_verified, entry.next_request_millis = phase, is_verified, 0
                if phase in (Phase.UNCLAIMED, Phase.SCHEDULED):
                    self._announce_effect(entry)

    def remove_entry(self, entry: Entry) -> None:
        with self.lock:
            if self.has_entry(entry):
                del self._state.entries[entry.id]
                if entry.is_live:
                    self._state.stop_ids.add(entry.id)

    def reject_effect(self, effect: Effect, reason: str, end_millis: int) -> None:
        """Stops the effect, and queues its decline."""
        reason = reason.encode("utf-16-le", "replace")[: 2 * _MAX_REASON_LENGTH].decode("utf-16-le", "ignore")
        with self.lock:
            self._state.entries[effect["id"]] = Entry(effect, Phase.DECLINING, end_millis, reason)
            self._state.stop_ids.add(effect["id"])

    def apply_edits(self) -> None:
        """Runs the stops that the edits have caused, and wakes the timers."""
        with self.lock:
            self._run_stops()
            self.lock.notify_all()

    def record_reader_failure(self, error: Exception) -> None:
        with self.lock:
            self._reader_failure = error
            self.lock.notify_all()

    def invoke_callback(self, callback: Callable[[T], object], argument: T) -> bool:
        """Returns whether the callback has returned."""
        self.require_open()
        try:
            callback(argument)
        except Exception as error:
            logger.exception("a callback of the device failed for %s", argument)
            with self.lock:
                self._callback_failure = self._callback_failure or error
            return False
        return True

    def require_open(self) -> None:
        if self._is_closed:
            raise RunEnded

    def get_cursor(self) -> str:
        with self.lock:
            return self._state.cursor

    def set_cursor(self, cursor: str) -> None:
        with self.lock:
            if parse_recovery_count(cursor) != parse_recovery_count(self._state.cursor):
                self._state.recovery_millis = self._host.get_wall_millis()
            self._state.cursor = cursor

    def may_have_lost_acknowledgement(self, entry: Entry) -> bool:
        """Returns whether the effect may have started under an acknowledgement that a site recovery has lost."""
        with self.lock:
            return entry.start_millis <= self._state.recovery_millis

    def save_state(self) -> None:
        with self._file_lock:
            self.require_open()
            self._write_state()

    def _save_state_unless_closed(self) -> None:
        with suppress(RunEnded):
            self.save_state()

    def close(self) -> None:
        """No callback, request or write begins after this returns."""
        with self._file_lock:
            with self.lock:
                self._is_closed = True
            self._write_state()

    def _write_state(self) -> None:
        with self.lock:
            text = self._state.format_text()
        if text == self._stored_text:
            return
        try:
            self._host.write_file(text)
            self._stored_text = text
        except OSError as error:
            logger.error("cannot write cursor_file, so a restart needs the organization: %s", error)
            # An outdated schedule could start a cancelled effect.
            with suppress(OSError):
                self._host.delete_file()
                self._stored_text = ""


def _list_terms(entry: Entry) -> list[object]:
    terms = [entry.effect.get(name) for name in ("round_id", "resource", "kw", "price_per_mwh")]
    return [*terms, entry.start_millis, parse_millis(entry.effect["window"]["end"])]
