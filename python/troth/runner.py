"""Delivers the effects of one resource through start and stop callbacks."""

import logging
import os
import re
import threading
import time
from abc import ABC, abstractmethod
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path

from .client import Client
from .errors import ApiError, VerificationError
from .feed import EffectFeed
from .models import Effect, EffectNotice, EffectWarning, Pledge

_RETRY_INTERVAL_SECONDS = 1.0
_FEED_WAIT_SECONDS = 10.0
_CLAIM_RULES_VERSION = 4
# A late claim lets the other instance take over until then.
_CLAIM_LEAD_SECONDS = 5.0

logger = logging.getLogger(__name__)


class Device(ABC):
    """No two calls of `on_start` and `on_stop` overlap. An exception ends `EffectRunner.run`."""

    @abstractmethod
    def on_start(self, effect: Effect) -> None:
        """The effect's window has begun."""

    @abstractmethod
    def on_stop(self, effect_id: str) -> None:
        """The effect has ended or is cancelled. It may never have started."""

    def on_resume(self, active_ids: set[str]) -> None:
        """Precedes the other callbacks of a run that has a cursor. Stop any effect that is not in `active_ids`."""
        return

    def check_effect(self, effect: Effect, pledge: Pledge) -> str | None:
        """Returns a reason to decline the effect."""
        return None

    def on_scheduled(self, effect: Effect) -> None:
        return

    def on_notice(self, notice: EffectNotice) -> None:
        return

    def on_warning(self, warning: EffectWarning) -> None:
        return


@dataclass
class _Entry:
    effect: Effect
    start_time: float
    end_time: float
    is_claimed: bool
    is_started: bool = False


class EffectRunner:
    """Verifies and acknowledges each effect of a resource, starts and stops it on time, and obeys notices.

    The process can be killed at any moment. The next run repeats callbacks, so they must be idempotent on the effect's
    id. `instance` is empty, or a name that differs between redundant processes and stays the same after a restart.
    """

    def __init__(self, client: Client, resource_id: str, cursor_file: Path, device: Device, instance: str = "") -> None:
        self._client = client
        self._resource_id = resource_id
        self._cursor_file = cursor_file
        self._device = device
        self._instance = instance
        self._stopped = threading.Event()
        self._condition = threading.Condition()  # Guards the next two.
        self._entries: dict[str, _Entry] = {}
        self._failure: BaseException | None = None

    def run(self) -> None:
        """Runs the timers on this thread, until an error that is not retryable. It stops no effect when it ends."""
        threading.Thread(target=self._run_reader, daemon=True).start()
        try:
            with self._condition:
                while self._failure is None:
                    self._condition.wait(self._run_due_timers())
                raise self._failure
        finally:
            self._stopped.set()

    def _run_due_timers(self) -> float:
        """Returns the seconds to wait: at most 1, because the clock can step. Stops precede starts."""
        now = time.time()
        for effect_id in [effect_id for effect_id, entry in self._entries.items() if entry.end_time <= now]:
            self._stop_effect(effect_id)
        next_time = now + 1
        for entry in self._entries.values():
            if entry.is_claimed and not entry.is_started and entry.start_time <= now:
                entry.is_started = True
                self._device.on_start(entry.effect)
            next_time = min(next_time, entry.start_time if entry.start_time > now else entry.end_time)
        return next_time - time.time()

    def _run_reader(self) -> None:
        try:
            self._follow_feed()
        except BaseException as error:  # noqa: BLE001 (run raises it)
            with self._condition:
                self._failure = error
                self._condition.notify()

    def _follow_feed(self) -> None:
        feed = EffectFeed(self._client, self._resource_id, self._read_cursor())
        is_resumed, max_wait = not feed.cursor, 0.0
        is_supported = not self._instance
        while not self._stopped.is_set():
            cursor = feed.cursor
            try:
                if not is_supported:
                    self._require_claims()
                    is_supported = True
                if cursor and not is_resumed:
                    self._resume_effects()
                is_resumed = True
                wait = min(max_wait, self._claim_due_effects())
                feed.poll(self._schedule_effect, self._handle_notice, wait, on_warning=self._handle_warning)
                max_wait = _FEED_WAIT_SECONDS
            except ApiError as error:
                if error.retryable:
                    logger.warning("retrying after %s", error)
                    self._stopped.wait(_RETRY_INTERVAL_SECONDS)
                elif error.code == "INVALID_ARGUMENT" and cursor:
                    # The cursor is foreign, or the replica runs release 0.3.0, which refuses the parameter active.
                    logger.warning("reading the feed from its start: %s", error)
                    feed.cursor = ""
                else:
                    raise
            if feed.cursor != cursor:
                self._write_cursor(feed.cursor)

    def _require_claims(self) -> None:
        """Precedes every acknowledgement, because an effect that cannot be claimed is never delivered."""
        status = self._client.get_status()
        if (version := status.get("rules_version", 0)) >= _CLAIM_RULES_VERSION:
            return
        if not status.get("ready"):
            raise ApiError("UNAVAILABLE", "the replica is not ready", retryable=True)
        raise ValueError(
            f"instance={self._instance} needs rules version {_CLAIM_RULES_VERSION},"
            f" but the organization has rules_version={version}"
        )

    def _resume_effects(self) -> None:
        page = self._client.list_effects(self._resource_id, active=True)
        effects = page["effects"]
        while page.get("has_more"):
            page = self._client.list_effects(self._resource_id, page["next_cursor"], active=True)
            effects += page["effects"]
        self._device.on_resume({effect["id"] for effect in effects})
        for effect in effects:
            self._schedule_effect(effect)

    def _claim_due_effects(self) -> float:
        """Returns the seconds until the next claim is due."""
        with self._condition:
            unclaimed = [entry for entry in self._entries.values() if not entry.is_claimed]
        for entry in sorted(unclaimed, key=lambda entry: entry.start_time):
            if (delay := entry.start_time - _CLAIM_LEAD_SECONDS - time.time()) > 0:
                return delay
            is_claimed = self._try_acknowledge(entry.effect["id"], self._instance)
            with self._condition:
                entry.is_claimed = is_claimed
                if not is_claimed:
                    self._entries.pop(entry.effect["id"], None)
                self._condition.notify()
        return _FEED_WAIT_SECONDS

    def _schedule_effect(self, effect: Effect) -> None:
        effect_id, has_ended = effect["id"], _parse_time(effect["window"]["end"]) <= time.time()
        try:
            pledge = self._client.get_pledge(effect["round_id"], effect_id.partition(":")[2], with_product=True)
        except VerificationError as error:
            logger.error("the pledge of effect_id=%s cannot be verified: %s", effect_id, error)
            if not has_ended:
                self._reject_effect(effect_id, "the agent cannot verify the pledge")
            return
        if has_ended:
            if "effect_response" not in pledge:  # An answered effect is a repeat from a lost cursor.
                self._client.respond_to_effect(
                    effect_id, "DECLINED", "the window ended before the agent saw the effect"
                )
        elif pledge.get("condition_lost"):
            return  # An acknowledgement would succeed. The notice follows, perhaps many pages later.
        elif objection := self._device.check_effect(effect, pledge):
            self._reject_effect(effect_id, objection)
        elif self._try_acknowledge(effect_id, ""):
            self._add_entry(effect, _parse_time(pledge.get("stand_down_at", effect["window"]["end"])))
        else:
            self._stop_effect(effect_id)

    def _add_entry(self, effect: Effect, end_time: float) -> None:
        with self._condition:
            if effect["id"] not in self._entries:
                start_time = _parse_time(effect["window"]["start"])
                self._entries[effect["id"]] = _Entry(effect, start_time, end_time, is_claimed=not self._instance)
                self._device.on_scheduled(effect)
                self._condition.notify()

    def _handle_notice(self, notice: EffectNotice) -> None:
        if notice["reason"] != "TARGET_LOST":
            self._stop_effect(notice["effect_id"])
        is_pending = notice["issued"] and _parse_time(notice["window"]["end"]) > time.time()
        if notice["reason"] == "CONDITION_LOST" and is_pending:
            self._client.respond_to_effect(notice["effect_id"], "DECLINED", "the pledge's condition no longer holds")
        self._device.on_notice(notice)

    def _handle_warning(self, warning: EffectWarning) -> None:
        with self._condition:
            if "stand_down_at" in warning and (entry := self._entries.get(warning["effect_id"])):
                entry.end_time = min(entry.end_time, _parse_time(warning["stand_down_at"]))
                self._condition.notify()
        self._device.on_warning(warning)

    def _stop_effect(self, effect_id: str) -> None:
        with self._condition:
            self._entries.pop(effect_id, None)
            self._device.on_stop(effect_id)

    def _reject_effect(self, effect_id: str, reason: str) -> None:
        self._stop_effect(effect_id)
        self._client.respond_to_effect(effect_id, "DECLINED", reason)

    def _try_acknowledge(self, effect_id: str, instance: str) -> bool:
        """Returns False if the effect is declined, or another instance has claimed it."""
        try:
            self._client.respond_to_effect(effect_id, "ACKNOWLEDGED", "", instance)
        except ApiError as error:
            if error.code != "INVALID_STATE":
                raise
            return False
        return True

    def _read_cursor(self) -> str:
        cursor = self._cursor_file.read_text(errors="replace").strip() if self._cursor_file.exists() else ""
        if re.fullmatch("[!-~]{0,256}", cursor):
            return cursor
        logger.warning("reading the feed from its start: cursor_file=%s is corrupt", self._cursor_file)
        return ""

    def _write_cursor(self, cursor: str) -> None:
        temporary_file = self._cursor_file.with_name(self._cursor_file.name + ".tmp")
        with temporary_file.open("w") as output:
            output.write(cursor)
            output.flush()
            os.fsync(output.fileno())
        temporary_file.replace(self._cursor_file)


def _parse_time(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()
