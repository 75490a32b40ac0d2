"""What an `EffectRunner` stores, and its format. Java's `ScheduleState` reads and writes the same text."""

import json
import logging
import re
from dataclasses import dataclass, field
from datetime import datetime
from enum import Enum, auto
from functools import lru_cache
from urllib.parse import quote_plus, unquote_plus

from .models import Effect, EffectWarning

_LEAP_SECOND = re.compile(r"(?<=[T ]\d\d:\d\d:)60(\.\d+)?(?!\d)")

logger = logging.getLogger(__name__)


class Phase(Enum):
    PENDING = auto()  # Not known to be acknowledged, so it never starts.
    ACKNOWLEDGING = auto()  # As PENDING, and its pledge had no response, so no earlier run has started it.
    UNCLAIMED = auto()  # Acknowledged, and awaits this instance's claim.
    SCHEDULED = auto()  # Runs in its window.
    CLAIMED_ELSEWHERE = auto()  # Only stopped at its end, in case the claimant has failed.
    ENDED = auto()  # Ended by the local clock. The organization's clock has yet to confirm that.
    MISSED = auto()  # As ENDED, after ACKNOWLEDGING or UNCLAIMED.
    DECLINING = auto()  # To be declined, unless the organization's clock has reached `end_millis`.


_ENDED_PHASES = (Phase.ENDED, Phase.MISSED)
PHASES_WITHOUT_TIMER = (*_ENDED_PHASES, Phase.DECLINING)


@dataclass(slots=True)
class Entry:
    effect: Effect
    phase: Phase
    end_millis: int
    reason: str = ""
    # The remaining fields are not stored. Their times are monotonic.
    is_verified: bool = False
    is_announced: bool = False
    is_started: bool = False
    is_warned: bool = False
    start_attempt_count: int = 0
    next_start_millis: int = 0
    next_request_millis: int = 0
    renewal_millis: int = 0  # When a claim's acknowledgement is to be renewed, or 0 in a single runner.
    confirmation_millis: int = 0  # The wall time of a single runner's final acknowledgement, or 0 if none is due.
    id: str = field(init=False)
    start_millis: int = field(init=False)
    effect_json: str = ""  # Filled by the first write.

    def __post_init__(self) -> None:
        self.id = self.effect["id"]
        self.start_millis = parse_millis(self.effect["window"]["start"])

    @property
    def is_live(self) -> bool:
        """Whether the entry has a timer."""
        return self.phase not in PHASES_WITHOUT_TIMER

    @property
    def has_ended(self) -> bool:
        return self.phase in _ENDED_PHASES


@dataclass
class ScheduleState:
    """The first line is the cursor, which is all that release 0.4.0 wrote. The collections are keyed by effect id."""

    instance: str
    cursor: str = ""
    # When a cursor first showed the last site recovery, which may have lost any earlier acknowledgement.
    recovery_millis: int = 0
    entries: dict[str, Entry] = field(default_factory=dict)
    # The effects for which `on_stop` has yet to return.
    stop_ids: set[str] = field(default_factory=set)
    # The effects whose last warning is the runner's own, from this run or an earlier one.
    warned_ids: set[str] = field(default_factory=set)
    # The effects whose last warning may precede the cursor without being in `warnings`.
    unread_ids: set[str] = field(default_factory=set)
    # The feed's last warning of each effect.
    warnings: dict[str, EffectWarning] = field(default_factory=dict)
    # The warnings of the last `format_text`, with their lines. Each effect of a fleet can have a warning.
    _warning_lines: dict[str, tuple[EffectWarning, str]] = field(default_factory=dict, compare=False)

    def format_text(self) -> str:
        lines = [self.cursor]
        for entry in self.entries.values():
            entry.effect_json = entry.effect_json or json.dumps(entry.effect)
            # `_name_` is the documented attribute behind `name`, and five times as fast.
            lines.append(
                f"effect {entry.phase._name_} {entry.end_millis} instance={self.instance}"
                f" reason={entry.reason and quote_plus(entry.reason)} {entry.effect_json}"
            )
        if self.recovery_millis:
            lines.append(f"recovered {self.recovery_millis}")
        lines += [f"stop {effect_id}" for effect_id in sorted(self.stop_ids)]
        lines += [f"warned {effect_id}" for effect_id in sorted(self.warned_ids)]
        lines += [f"unread {effect_id}" for effect_id in sorted(self.unread_ids)]
        earlier_lines, self._warning_lines = self._warning_lines, {}
        for effect_id, warning in self.warnings.items():
            cached = earlier_lines.get(effect_id)
            if cached is None or cached[0] is not warning:
                cached = warning, f"warning {json.dumps(warning)}"
            self._warning_lines[effect_id] = cached
            lines.append(cached[1])
        return "\n".join(lines)

    def parse_text(self, text: str, resource_id: str) -> None:
        """Keeps the valid lines of a corrupt text, but not its cursor."""
        cursor, *lines = [line.strip() for line in text.rstrip().split("\n")]
        is_valid = re.fullmatch("[!-~]{0,256}", cursor) is not None
        for line in lines:
            try:
                self._parse_line(line, resource_id)
            except (KeyError, TypeError, ValueError):
                is_valid = False
        if is_valid:
            self.cursor = cursor
        else:
            logger.warning("reading the feed from its start: cursor_file is corrupt, or is that of another resource")

    def _parse_line(self, line: str, resource_id: str) -> None:
        if match := re.fullmatch(r"effect (\w+) (\d+) instance=(\S*) reason=(\S*) (.+)", line):
            entry = Entry(json.loads(match[5]), Phase[match[1]], int(match[2]), unquote_plus(match[4]))
            if resource_id not in ("", entry.effect["resource"]):
                raise ValueError(line)
            # A claim is valid only under its name.
            if entry.is_live and match[3] != self.instance:
                entry.phase = Phase.PENDING
            self.entries[entry.id] = entry
        elif line.startswith("recovered "):
            self.recovery_millis = int(line.removeprefix("recovered "))
        elif line.startswith("stop "):
            self.stop_ids.add(line.removeprefix("stop "))
        elif line.startswith("warned "):
            self.warned_ids.add(line.removeprefix("warned "))
        elif line.startswith("unread "):
            self.unread_ids.add(line.removeprefix("unread "))
        else:
            warning = json.loads(line.removeprefix("warning "))
            parse_millis(warning["window"]["end"])
            self.warnings[warning["effect_id"]] = warning


def parse_recovery_count(cursor: str) -> int:
    """Returns the number of site recoveries that precede a feed cursor."""
    match = re.match("([1-9][0-9]{0,8})~", cursor)
    return int(match[1]) if match else 0


@lru_cache(maxsize=1024)
def parse_millis(text: str) -> int:
    """Reads a time as the server does: in either case, truncated to milliseconds, and a leap second as 59.999."""
    instant = datetime.fromisoformat(_LEAP_SECOND.sub("59.999", text.upper()))
    return int(instant.replace(microsecond=0).timestamp()) * 1000 + instant.microsecond // 1000
