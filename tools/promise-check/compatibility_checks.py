"""Checks a rolling upgrade by docs/operations.md, and that gRPC and HTTP give the same answers."""

from collections.abc import Iterator

from history import ROUND_OPERATIONS, History, group_by
from identifiers import get_organization_id

GRPC_OPERATIONS = ("open_round", "read_round", "submit_pledge", "withdraw_pledge", "follow_feed", "decline_effect")


def check_rules_versions(history: History) -> Iterator[str]:
    """A round keeps the version that its log states, and opens with version 2 once its home knows that it can."""
    logged_versions = {
        key: events[0]["opened"].get("rules_version", 1) for key, events in history.valid_bundles.items()
    }
    for entry in history.get_successes(*ROUND_OPERATIONS):
        version = entry["response"].get("rules_version", 1)
        if version != logged_versions.get(entry["round"], version):
            yield f"{entry['organization']} reported rules_version={version} for {entry['round']}, unlike its log"
    openings = group_by(history.get_entries("open_round"), lambda each: each["round"])
    newer_openings = [
        each for each in history.get_successes("open_round") if each["response"].get("rules_version") == 2
    ]
    for round_id in filter(history.is_version_1, history.outcomes):
        if not history.upgrade_times or any(
            each["organization"] == get_organization_id(round_id)
            and each["received_at"] < openings[round_id][0]["sent_at"]
            and set(history.get_audience(round_id)) <= set(history.get_audience(each["round"]))
            for each in newer_openings
        ):
            yield f"{round_id} has version 1, although its home knew that its audience had version 2"
    for entry in history.get_successes("read_status"):
        if entry["response"].get("rules_version") != 2:
            yield f"{entry['organization']}:{entry['replica']} ended without rules version 2"


def check_upgrade(history: History) -> Iterator[str]:
    """No round has version 2 before every replica of its audience runs the new release."""
    for (organization_id, replica_id), upgraded_at in history.upgrade_times.items():
        if history.version_2_times[organization_id] < upgraded_at:
            yield f"{organization_id} was in a round of version 2 before the upgrade of {replica_id}"
    if len({history.is_version_1(each) for each in history.outcomes}) < 2:
        yield "all rounds have one version, so the upgrade tests too little"


def check_transports(history: History) -> Iterator[str]:
    """A settled round reads the same over gRPC and HTTP. Every other check treats both transports alike."""
    for operation in GRPC_OPERATIONS:
        if not any(each.get("grpc") for each in history.get_successes(operation)):
            yield f"no {operation} succeeded over gRPC"
    for round_id, entries in group_by(history.get_successes("compare_transports"), lambda each: each["round"]).items():
        views = {each["grpc"]: each["response"] for each in entries}
        if views.get(True) != views.get(False):
            yield f"{round_id} differs between gRPC and HTTP"
