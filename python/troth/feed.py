"""The durable feed of effects, and of the notices about them."""

from collections.abc import Callable

from .client import Client
from .models import Effect, EffectNotice


class EffectFeed:
    """A position in the effect feed, valid at every replica and after any restart.

    Store `cursor` after each `poll`: a crash then repeats callbacks and never skips one. A cursor belongs to one
    `resource` filter.
    """

    def __init__(self, client: Client, resource: str = "", cursor: str = "") -> None:
        self._client = client
        self._resource = resource
        self.cursor = cursor

    def poll(
        self, on_effect: Callable[[Effect], object], on_notice: Callable[[EffectNotice], object], wait: float = 0
    ) -> None:
        """Waits up to `wait` seconds for an effect or a notice, and passes one page to the callbacks, effects first.

        An effect whose decline is in the same page is left out. Acknowledge any other before delivering it: that raises
        INVALID_STATE if it has been declined since. If the request or a callback raises, `cursor` is unchanged.
        """
        page = self._client.list_effects(self._resource, self.cursor, wait)
        declined_ids = {notice["effect_id"] for notice in page["notices"] if notice["reason"] == "DECLINED"}
        for effect in page["effects"]:
            if effect["id"] not in declined_ids:
                on_effect(effect)
        for notice in page["notices"]:
            on_notice(notice)
        self.cursor = page["next_cursor"]
