"""The durable feeds: of effects with their notices and warnings, and of rounds' openings and outcomes."""

import logging
from collections.abc import Callable

from .client import Client
from .models import Effect, EffectNotice, EffectWarning, RoundFilter, RoundUpdate, RoundUpdatePage

logger = logging.getLogger(__name__)


def log_warning(warning: EffectWarning) -> None:
    """Handles the warnings of an agent that has no callback for them."""
    logger.warning("warning for effect_id=%s: reason=%s", warning["effect_id"], warning["reason"])


class EffectFeed:
    """A position in the effect feed, valid at every replica and after any restart.

    Store `cursor` after each `poll`: a crash then repeats callbacks and never skips one. A cursor belongs to one
    `resource` filter. `limit` is the most effects in a page: 1,000 by default, and at most 10,000.
    """

    def __init__(self, client: Client, resource: str = "", cursor: str = "", *, limit: int = 0) -> None:
        self._client = client
        self._limit = limit
        self._resource = resource
        self.cursor = cursor

    def poll(
        self,
        on_effect: Callable[[Effect], object],
        on_notice: Callable[[EffectNotice], object],
        wait: float = 0,
        *,
        on_warning: Callable[[EffectWarning], object] | None = None,
    ) -> bool:
        """Waits up to `wait` seconds for an entry, and passes one page to the callbacks, in their order.

        An effect whose decline is in the same page is left out. Acknowledge any other before delivering it: that raises
        INVALID_STATE if it has been declined since. If the request or a callback raises, `cursor` is unchanged.
        Without `on_warning`, each warning is logged. Returns whether more entries are ready.
        """
        page = self._client.list_effects(self._resource, self.cursor, wait, include_warnings=True, limit=self._limit)
        declined_ids = {notice["effect_id"] for notice in page["notices"] if notice["reason"] == "DECLINED"}
        for effect in page["effects"]:
            if effect["id"] not in declined_ids:
                on_effect(effect)
        for notice in page["notices"]:
            on_notice(notice)
        for warning in page.get("warnings", []):
            (on_warning or log_warning)(warning)
        self.cursor = page["next_cursor"]
        return page.get("has_more", False)


class RoundFeed:
    """A position in the round feed, valid at every replica and after any restart.

    Without `cursor`, the feed starts with the open rounds. "now" omits them, and "0" starts with the whole history. A
    cursor belongs to one `round_filter`. An update has no receipt, so act on effects and not on outcomes.
    """

    def __init__(self, client: Client, round_filter: RoundFilter | None = None, cursor: str = "") -> None:
        self._client = client
        self._round_filter = round_filter
        self.cursor = cursor

    def poll(self, on_update: Callable[[RoundUpdate], object], wait: float = 0) -> bool:
        """Waits up to `wait` seconds for an update, passes one page to `on_update`, and returns whether more are ready.

        If the request or the callback raises, `cursor` stays before that page.
        """
        # Each replica resolves these starts to its own present, so a long poll that fails over would skip updates.
        if self.cursor in ("", "now") and wait > 0:
            page = self._read_page(on_update, 0)
            if page["updates"] or page.get("has_more"):
                return page.get("has_more", False)
        return self._read_page(on_update, wait).get("has_more", False)

    def _read_page(self, on_update: Callable[[RoundUpdate], object], wait: float) -> RoundUpdatePage:
        page = self._client.list_round_updates(self._round_filter, self.cursor, wait)
        for update in page["updates"]:
            on_update(update)
        self.cursor = page["next_cursor"]
        return page
