"""Reads the feed into an `EffectRunner`'s schedule, and has its due requests sent. Java's `EffectReader` is the same."""

import logging

from ._effect_requests import EffectRequests, get_retry_interval_millis, is_retryable
from ._runner_host import RunnerHost
from ._schedule import EffectSchedule
from ._schedule_state import parse_recovery_count
from .client import Client
from .device import Device
from .errors import ApiError
from .feed import EffectFeed
from .models import Effect, EffectNotice, EffectWarning

# A fleet reads the largest pages, because each page causes a write of the whole schedule.
_FLEET_PAGE_SIZE = 10_000
# A notice can follow many pages of effects, so a fleet reads on for this long before it sends their requests.
_MAX_FLEET_READ_MILLIS = 5_000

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
        self._device = device
        self._feed = EffectFeed(
            client, resource_id, schedule.get_cursor(), limit=0 if resource_id else _FLEET_PAGE_SIZE
        )
        self._requests = EffectRequests(client, host, schedule, resource_id, instance, device)
        self._earlier_cursor = ""  # Reads the feed from its start, for the warnings that precede the stored cursor.
        self._recovery_count = 0  # The number of site recoveries that precede the last list of active effects.
        self._is_resumed = False
        self._is_cursor_refused = False
        self._has_page = False
        self._has_more = False  # The last page did not reach the feed's end.

    def run_step(self) -> None:
        """Handles the entries that are due, and reads one page, or several for a fleet."""
        try:
            if not self._is_resumed:
                self._resume_effects()
            self._requests.send_due_requests(self._feed.cursor, self._has_more)
            if self._has_page and self._schedule.needs_earlier_warnings():
                self._read_earlier_page()
            deadline_millis = self._host.get_monotonic_millis() + (0 if self._resource_id else _MAX_FLEET_READ_MILLIS)
            self._read_page()
            while self._has_more and self._is_resumed and self._host.get_monotonic_millis() < deadline_millis:
                self._read_page()
        except Exception as error:  # noqa: BLE001 (run raises it)
            self._has_page = False
            if is_retryable(error):
                logger.warning("retrying after %s", error)
            else:
                logger.error("cannot read the feed; the run ends when its schedule is empty: %r", error)
                self._schedule.record_reader_failure(error)
            self._host.sleep(get_retry_interval_millis(error))

    def _resume_effects(self) -> None:
        self._requests.reset_rules_version()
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

    def _read_earlier_page(self) -> None:
        """One page a step, so that a long history delays no notice and no request."""
        self._schedule.require_open()
        self._has_page = False
        page = self._client.list_effects(self._resource_id, self._earlier_cursor, include_warnings=True)
        self._schedule.apply_earlier_warnings(page)
        self._earlier_cursor = page["next_cursor"]

    def _read_page(self) -> None:
        # After a failure, a long poll would delay the evidence that the feed is readable.
        wait_millis = (
            self._requests.compute_wait_millis(self._feed.cursor) if self._has_page and not self._has_more else 0
        )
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
