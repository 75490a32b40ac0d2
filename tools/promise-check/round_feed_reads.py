"""Reads the round feed, during the run and after it."""

import json
from collections.abc import Callable
from threading import Event
from urllib.parse import quote


def read_page(
    workload, call: Callable[..., dict], operation: str, organization_id: str, cursor: str, **options
) -> dict:
    def parse_page(content: bytes) -> dict:
        """Drops the rounds of other clients, such as a benchmark."""
        page = json.loads(content)
        return {**page, "updates": [each for each in page["updates"] if f":{workload.prefix}-" in each["id"]]}

    path = f"/v1/round-updates?after={quote(cursor)}"
    return call(operation, organization_id, "GET", path, parse_content=parse_page, **options)["response"]


def follow_round_feed(workload, organization_id: str, is_finished: Event) -> None:
    """Carries one cursor from replica to replica."""
    cursor = "0"
    while not is_finished.wait(0.2):
        page = read_page(workload, workload.client.call_once, "follow_round_feed", organization_id, cursor)
        cursor = page.get("next_cursor", cursor)


def read_round_feed(workload, replica: tuple[str, str]) -> None:
    organization_id, replica_id = replica
    page = {"next_cursor": "0", "has_more": True}
    while page.get("has_more"):
        page = read_page(
            workload,
            workload.client.call,
            "read_round_feed",
            organization_id,
            page["next_cursor"],
            replica_id=replica_id,
        )
