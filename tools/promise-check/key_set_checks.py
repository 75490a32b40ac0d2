"""Checks what docs/operations.md promises of key rotations and member changes."""

import math
from collections.abc import Iterator

from history import History, group_by
from identifiers import get_organization_id
from views import CLOCK_TOLERANCE_SECONDS


def get_public_keys(key_set: dict) -> dict[str, str]:
    return {member["id"]: member["public_key"] for member in key_set["members"]}


def find_change_errors(change: dict, earlier_key_sets: list[dict]) -> Iterator[str]:
    public_keys, replica_id = get_public_keys(change["key_set"]), change["replica"].split(":")[1]
    earlier_keys = {get_public_keys(each).get(replica_id) for each in earlier_key_sets}
    if change.get("removed_id") in public_keys:
        yield f"{change['removed_id']} is still a member"
    if change["command"] != "remove" and public_keys.get(replica_id) in {None, *earlier_keys}:
        yield f"it has no new key, but public_key={public_keys.get(replica_id)}"


def check_key_sets(history: History) -> Iterator[str]:
    """An epoch has one key set. A change that succeeded is durable, and retired keys certify no later block."""
    changes = [each for each in history.get_entries("change_key_set") if each["exit_status"] == 0]
    changes_by_organization = group_by(
        sorted(changes, key=lambda each: each["time"]), lambda each: get_organization_id(each["replica"])
    )
    reports = [(get_organization_id(each["replica"]), each["key_set"]) for each in changes]
    for organization_id, group in changes_by_organization.items():
        initial_key_set = history.receipt_verifier.initial_key_sets[organization_id]
        for index, change in enumerate(group):
            earlier_key_sets = [each["key_set"] for each in group[:index] if each["replica"] == change["replica"]]
            for error in find_change_errors(change, [initial_key_set, *earlier_key_sets]):
                yield f"{change['command']} of {change['replica']} succeeded, but {error}"

    def find_minimum_epoch(organization_id: str, epoch_seconds: float) -> int:
        group = changes_by_organization[organization_id]
        return max((each["key_set"]["epoch"] for each in group if each["time"] < epoch_seconds), default=0)

    for _, certified in history.get_certified_messages():
        reports.append((certified.sender, certified.key_set))
        epoch = certified.key_set["epoch"]
        if epoch < find_minimum_epoch(certified.sender, certified.block_time - CLOCK_TOLERANCE_SECONDS):
            yield f"{certified.sender} certified height={certified.height} with the retired keys of epoch={epoch}"
    for (organization_id, replica_id), entries in group_by(
        history.get_entries("read_status"), lambda each: (each["organization"], each["replica"])
    ).items():
        status = entries[-1]["response"]
        if not status.get("ready") or status["key_set"]["epoch"] < find_minimum_epoch(organization_id, math.inf):
            yield f"{organization_id}:{replica_id} is not ready in the last epoch: {status}"
            continue
        reports.append((organization_id, status["key_set"]))
        if set(status["voter_ids"]) != get_public_keys(status["key_set"]).keys():
            yield f"{organization_id}:{replica_id} has voter_ids={status['voter_ids']}, which are not its members"
    key_sets: dict[tuple[str, int], dict] = {}
    for organization_id, key_set in reports:
        if key_sets.setdefault((organization_id, key_set["epoch"]), key_set) != key_set:
            yield f"{organization_id} has two key sets in epoch={key_set['epoch']}"
