"""Builds the terms of rounds with intervals and of their pledges, and converts their costs. Intervals count from 0."""

from collections.abc import Sequence
from datetime import UTC, date, datetime, time, timedelta, tzinfo
from decimal import Decimal

from .models import DayResult, PledgeTerms, RoundTerms, Window

_KW_MILLIS_PER_MWH = 3_600_000_000


def create_day_terms(
    day: date, zone: tzinfo, interval: timedelta, targets_kw: Sequence[int], deadline: datetime
) -> RoundTerms:
    """Returns terms for one local day.

    Raises ValueError unless there is one target for each interval. A clock change makes 92 or 100 quarters.
    """
    if deadline.utcoffset() is None:
        raise ValueError(f"deadline={deadline} has no time zone")
    start, end = (datetime.combine(day + timedelta(days), time(), zone).astimezone(UTC) for days in (0, 1))
    if interval * len(targets_kw) != end - start:
        raise ValueError(
            f"targets_kw has {len(targets_kw)} elements for intervals of {interval},"
            f" but {day} lasts {(end - start) / timedelta(hours=1):g} hours in {zone}"
        )
    return {
        "deadline": _format_time(deadline),
        "window": {"start": _format_time(start), "end": _format_time(end)},
        "intervals": {"duration": f"PT{interval.total_seconds():.3f}S", "target_kw": list(targets_kw)},
    }


def get_interval_window(terms: RoundTerms, first_index: int, interval_count: int = 1) -> Window:
    """Raises ValueError unless the round has these intervals."""
    start, duration, total_count = _read_intervals(terms)
    if first_index < 0 or not 1 <= interval_count <= total_count - first_index:
        raise ValueError(
            f"first_index={first_index} and interval_count={interval_count}"
            f" are not within the round's {total_count} intervals"
        )
    return {
        "start": _format_time(start + first_index * duration),
        "end": _format_time(start + (first_index + interval_count) * duration),
    }


def create_runs(terms: RoundTerms, pledge: PledgeTerms, run_length: int, step: int = 1) -> list[PledgeTerms]:
    """Returns a copy of `pledge` for each run of `run_length` intervals within its window, or else the round's.

    A run starts every `step` intervals. Runs that overlap need a group. Raises ValueError if no run fits.
    """
    if run_length < 1 or step < 1:
        raise ValueError(f"run_length={run_length} and step={step} must be at least 1")
    span = pledge.get("window") or terms["window"]
    first_index, end_index = _find_boundary_index(terms, span["start"]), _find_boundary_index(terms, span["end"])
    if run_length > end_index - first_index:
        raise ValueError(f"a run of {run_length} intervals does not fit a window of {end_index - first_index}")
    indexes = range(first_index, end_index - run_length + 1, step)
    return [{**pledge, "window": get_interval_window(terms, index, run_length)} for index in indexes]


def convert_to_minor_units(terms: RoundTerms, cost: str) -> Decimal:
    """Converts a cost, a bound or a share of a `DayResult` to minor currency units."""
    return Decimal(int(cost) * (_read_intervals(terms)[1] // timedelta(milliseconds=1))) / _KW_MILLIS_PER_MWH


def compute_gap(result: DayResult) -> float | None:
    """Returns the most by which the cost can exceed the optimum, or None for a result without a bound.

    It is a fraction of the larger magnitude of the cost and the bound.
    """
    if "lower_bound" not in result:
        return None
    cost, bound = int(result["cost"]), int(result["lower_bound"])
    return (cost - bound) / max(abs(cost), abs(bound), 1)


def _read_intervals(terms: RoundTerms) -> tuple[datetime, timedelta, int]:
    """Returns the start of the first interval, the duration of each, and their number."""
    if "intervals" not in terms:
        raise ValueError("the round has no intervals")
    start, end = datetime.fromisoformat(terms["window"]["start"]), datetime.fromisoformat(terms["window"]["end"])
    count = len(terms["intervals"]["target_kw"])
    return start, (end - start) / count, count


def _find_boundary_index(terms: RoundTerms, boundary: str) -> int:
    start, duration, count = _read_intervals(terms)
    index, remainder = divmod(datetime.fromisoformat(boundary) - start, duration)
    if remainder or not 0 <= index <= count:
        raise ValueError(f"the pledge's window has {boundary}, which is no boundary of the round's intervals")
    return index


def _format_time(instant: datetime) -> str:
    return instant.astimezone(UTC).isoformat().replace("+00:00", "Z")
