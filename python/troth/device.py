"""The callbacks of an `EffectRunner`."""

from abc import ABC, abstractmethod

from .feed import log_warning
from .models import Effect, EffectNotice, EffectWarning, Pledge


class Device(ABC):
    """No two calls of `on_start` and `on_stop` overlap.

    An exception stops no timer: `EffectRunner.run` logs it at once, and raises it when its schedule is empty.
    """

    @abstractmethod
    def on_start(self, effect: Effect) -> None:
        """The effect's window has begun. If three attempts raise, the runner declines the effect."""

    @abstractmethod
    def on_stop(self, effect_id: str) -> None:
        """The effect has ended or is cancelled. It may never have started. The call is repeated until it returns."""

    def on_resume(self, active_ids: set[str]) -> None:
        """Stop any effect that is not in `active_ids`. Each run calls it, possibly more than once."""
        return

    def check_effect(self, effect: Effect, pledge: Pledge) -> str | None:
        """Returns a reason to decline the effect, which is cut to 1,024 characters. An exception is retried."""
        return None

    def on_scheduled(self, effect: Effect) -> None:
        return

    def on_notice(self, notice: EffectNotice) -> None:
        return

    def on_warning(self, warning: EffectWarning) -> None:
        """Gets the feed's warnings, and HOME_UNREACHABLE while the runner cannot read the feed."""
        log_warning(warning)
