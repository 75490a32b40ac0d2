"""Recomputes each `remaining_kw` and `assured_kw` of rules version 4, so that none overstates."""

import bisect
from collections.abc import Iterator

import bundles
from clearing_checks import get_called_members
from client import UNKNOWN_RESULT_STATUSES
from dispatch_history import FAULT_RECOVERY_SECONDS
from history import ROUND_OPERATIONS, History, group_by
from identifiers import get_organization_id
from notice_checks import UNDELIVERED_RESPONSES
from oracle import get_total_kw, solve_conditions
from views import is_from_version_4, parse_millis

# Between the time of a block and the reads that show it, while no fault is injected.
MAX_BLOCK_DELAY_SECONDS = 2


class RoundFigures:
    """The figures that follow from the reports in one finalized round's log."""

    def __init__(self, history: History, outcome: dict) -> None:
        self.called = get_called_members(history, outcome)
        # The logged message and the recomputed kW.
        self.notices: list[tuple[dict, int]] = []
        self.warnings: list[tuple[dict, int]] = []
        # The recomputed kW of the Notice that names each pledge.
        self.loss_kw: dict[str, int] = {}
        # The acknowledgements that reached the home before the window's end, declined later or not.
        self.acknowledged_ids: set[str] = set()
        # Each set of owners that the home has logged as unreachable, after the time from which it applies.
        self.unreachable_sets: list[tuple[float, frozenset[str]]] = [(0, frozenset())]
        events, undelivered_ids = history.valid_bundles[outcome["id"]], set()
        pledge_ids = bundles.get_pledge_ids(events)
        for event in events:
            if report := event.get("effect_reported"):
                if report["response"] in UNDELIVERED_RESPONSES:
                    undelivered_ids.add(pledge_ids[report["number"]])
                elif event["time_millis"] < parse_millis(outcome["window"]["end"]):
                    self.acknowledged_ids.add(pledge_ids[report["number"]])
            if "notice_sent" in event:
                remaining_kw = self.solve_kw(self.called.keys() - undelivered_ids)
                self.notices.append((event["notice_sent"], remaining_kw))
                self.loss_kw |= {pledge_ids[each]: remaining_kw for each in event["notice_sent"].get("numbers", [])}
            if "owner_reachability_changed" in event:
                owner_ids = bundles.get_unreachable_owners(event, frozenset())
                self.unreachable_sets.append((event["time_millis"] / 1000, owner_ids))
            if "warning_sent" in event:
                _, owner_ids = self.unreachable_sets[-1]
                assured_kw = self.solve_assured_kw(self.acknowledged_ids - undelivered_ids, owner_ids)
                self.warnings.append((event["warning_sent"], assured_kw))

    def list_unreachable_sets(self, history: History, entry: dict) -> list[frozenset[str]]:
        """Returns the sets that the read `entry` can have seen. After a fault, any delay can follow a block's time."""
        first_time = entry["sent_at"] - MAX_BLOCK_DELAY_SECONDS
        for fault in reversed(history.get_entries("fault")):
            if fault["started_at"] < first_time < fault["time"] + FAULT_RECOVERY_SECONDS:
                first_time = fault["started_at"] - MAX_BLOCK_DELAY_SECONDS
        first_index = bisect.bisect_right(self.unreachable_sets, first_time, key=lambda each: each[0]) - 1
        last_time = entry["received_at"] + MAX_BLOCK_DELAY_SECONDS
        return [owner_ids for time, owner_ids in self.unreachable_sets[first_index:] if time <= last_time]

    def solve_assured_kw(self, acknowledged_ids: set[str], unreachable_ids: frozenset[str]) -> int:
        return self.solve_kw({each for each in acknowledged_ids if get_organization_id(each) not in unreachable_ids})

    def solve_kw(self, pledge_ids: set[str]) -> int:
        return get_total_kw(solve_conditions({key: each for key, each in self.called.items() if key in pledge_ids}))

    def compute_uncertain_kw(self, notices: list[dict]) -> int:
        """Returns the kW that have a condition, or that an owner's `notices` cancel."""
        cancelled_ids = {each["effect_id"] for each in notices if each["reason"] in UNDELIVERED_RESPONSES}
        return sum(each.counted_kw for key, each in self.called.items() if each.condition or key in cancelled_ids)


def create_figures(history: History) -> dict[str, RoundFigures]:
    return {
        round_id: RoundFigures(history, outcome)
        for round_id, outcome in history.outcomes.items()
        if is_from_version_4(outcome) and outcome["status"] == "FINALIZED" and round_id in history.valid_bundles
    }


def find_remaining_kw_errors(figures: RoundFigures, notices: list[dict]) -> Iterator[str]:
    """`notices` are one owner's, in order. The feed does not show every Notice that arrived, or where a block ends."""
    home_kw = {get_total_kw(figures.called), *(kw for _, kw in figures.notices)}
    for index, notice in enumerate(notices):
        reason, stated_kw = notice["reason"], notice["remaining_kw"]
        if reason == "TARGET_LOST":
            allowed_kw = {each for each in home_kw if each < notice["target_kw"]}
            home_kw = {each for each in home_kw if each <= stated_kw}
        else:
            # The notices of one message share their bound.
            end_indexes = [
                each + 1 for each in range(index, len(notices)) if notices[each]["remaining_kw"] == stated_kw
            ]
            allowed_kw = {
                max(0, kw - figures.compute_uncertain_kw(notices[:end])) for kw in home_kw for end in end_indexes
            }
            if reason == "CONDITION_LOST" and notice["effect_id"] in figures.loss_kw:
                allowed_kw.add(figures.loss_kw[notice["effect_id"]])
        if stated_kw not in allowed_kw:
            yield f"{reason} of {notice['effect_id']} has remaining_kw={stated_kw}, expected one of {sorted(allowed_kw)}"


def check_remaining_kw(history: History) -> Iterator[str]:
    """A notice has the home's exact figure, or the lower bound that leaves out every condition and own cancellation."""
    figures_by_round = create_figures(history)
    for round_id, figures in figures_by_round.items():
        for notice, expected_kw in figures.notices:
            if notice.get("remaining_kw", 0) != expected_kw:
                yield f"{round_id} sent the Notice {notice}, expected remaining_kw={expected_kw}"
    for feed in history.notice_feeds.values():
        for round_id, notices in group_by(feed, lambda each: each["round_id"]).items():
            if round_id in figures_by_round:
                yield from find_remaining_kw_errors(figures_by_round[round_id], notices)


def iterate_views(history: History) -> Iterator[tuple[dict, str, dict]]:
    """Yields (entry, round id, view) for each round and each warning in a response."""
    for entry in history.get_successes(*ROUND_OPERATIONS, "read_round_as_agent"):
        yield entry, entry["round"], entry["response"]
    for entry in history.get_successes("read_round_page"):
        yield from ((entry, each["id"], each) for each in entry["response"]["rounds"])
    for entry in history.get_successes("follow_feed", "read_feed", "filter_feed"):
        yield from ((entry, each["round_id"], each) for each in entry["response"].get("warnings", []))


def check_assured_kw(history: History) -> Iterator[str]:
    """`assured_kw` counts only undeclined effects that were acknowledged, and whose conditions hold among those."""
    figures_by_round = create_figures(history)
    for round_id, figures in figures_by_round.items():
        for warning, expected_kw in figures.warnings:
            if warning.get("assured_kw", 0) != expected_kw:
                yield f"{round_id} sent the Warning {warning}, expected assured_kw={expected_kw}"
    requests = group_by(history.get_entries("acknowledge_effect"), lambda each: each["round"])
    for entry, round_id, view in iterate_views(history):
        if "assured_kw" not in view:
            continue
        description = (
            f"{entry['operation']} at {entry['organization']} has assured_kw={view['assured_kw']} for {round_id}"
        )
        if not (figures := figures_by_round.get(round_id)):
            yield f"{description}, which has no finalization of version 4"
            continue
        requested_ids = {
            each["pledge"]
            for each in requests[round_id]
            if each["sent_at"] < entry["received_at"] and each["status"] in (200, *UNKNOWN_RESULT_STATUSES)
        }
        if view["assured_kw"] > (max_kw := figures.solve_kw(requested_ids)):
            yield f"{description}, expected at most {max_kw}"
        if entry["operation"] == "read_round" and entry["organization"] == get_organization_id(round_id):
            shown_ids = {each["id"] for each in view["pledges"] if each.get("effect_response") == "ACKNOWLEDGED"}
            allowed_kw = {
                figures.solve_assured_kw(shown_ids & figures.acknowledged_ids, each)
                for each in figures.list_unreachable_sets(history, entry)
            }
            if view["assured_kw"] not in allowed_kw:
                yield f"{description}, expected one of {sorted(allowed_kw)}"
