"""Offers a battery to every open round as a shared pledge, and acknowledges its effects.

Usage: TROTH_TOKEN=... python3 battery_agent.py FEDERATION_FILE RESOURCE_ID CURSOR_FILE

The agent can be killed at any moment. A pledge's name derives from its round, so a restart repeats the pledge instead
of making a second one, and the cursor is stored only after the effects before it have been handled.
"""

import argparse
import hashlib
import logging
import os
import threading
import time
from datetime import UTC, datetime
from pathlib import Path

from troth import ApiError, Client, EffectFeed, Federation, TrothError
from troth.models import Effect

POLL_WAIT_SECONDS = 1.0

logger = logging.getLogger("battery_agent")


class BatteryAgent:
    def __init__(self, client: Client, resource_id: str, cursor_file: Path) -> None:
        self._client = client
        self._resource_id = resource_id
        self._resource = client.get_resource(resource_id.partition(":")[2])
        self._cursor_file = cursor_file
        self._cursor = cursor_file.read_text(errors="replace").strip() if cursor_file.exists() else ""
        # Open rounds whose pledge is answered or in flight.
        self._offered_round_ids: set[str] = set()

    def pledge_to_open_rounds(self) -> None:
        open_round_ids = {
            listed_round["id"]
            for listed_round in self._client.list_undecided_rounds()
            if listed_round["status"] == "OPEN" and listed_round["product"] == self._resource["product"]
        }
        self._offered_round_ids &= open_round_ids
        for round_id in open_round_ids - self._offered_round_ids:
            self._offered_round_ids.add(round_id)
            # One unreachable home must not delay other rounds, or the effects.
            threading.Thread(target=self._submit_pledge, args=(round_id,), daemon=True).start()

    def handle_effects(self) -> None:
        feed = EffectFeed(self._client, self._resource_id, self._cursor)
        try:
            effects = feed.poll(POLL_WAIT_SECONDS)
        except ApiError as error:
            if error.code != "INVALID_ARGUMENT" or not self._cursor:
                raise
            logger.warning("reading the feed from its start: %s", error)
            self._cursor = ""
            return
        for effect in effects:
            if datetime.fromisoformat(effect["window"]["end"]) > datetime.now(UTC):
                schedule_discharge(effect)
                self._acknowledge_effect(effect)
        if feed.cursor != self._cursor:
            self._store_cursor(feed.cursor)

    def _submit_pledge(self, round_id: str) -> None:
        name = hashlib.sha256(f"{self._resource_id} {round_id}".encode()).hexdigest()[:32]
        try:
            pledge = self._client.submit_pledge(
                round_id,
                name,
                {"resource": self._resource_id, "kw": self._resource.get("capacity_kw", 0), "escrow": "SHARED"},
            )
        except ApiError as error:
            logger.warning("pledge to %s failed: %s", round_id, error)
            is_answered = not error.retryable
        else:
            logger.info("pledge to %s is %s", round_id, pledge["status"])
            is_answered = pledge["status"] != "PENDING"
        if not is_answered:
            self._offered_round_ids.discard(round_id)

    def _acknowledge_effect(self, effect: Effect) -> None:
        try:
            self._client.respond_to_effect(effect["id"], "ACKNOWLEDGED")
        except ApiError as error:
            if error.code != "INVALID_STATE":
                raise
            # The feed also lists an effect that has been declined.
            cancel_discharge(effect)

    def _store_cursor(self, cursor: str) -> None:
        temporary_file = self._cursor_file.with_name(self._cursor_file.name + ".tmp")
        with temporary_file.open("w") as output:
            output.write(cursor)
            output.flush()
            os.fsync(output.fileno())
        temporary_file.replace(self._cursor_file)
        self._cursor = cursor


def schedule_discharge(effect: Effect) -> None:
    """Programs the inverter. It must be idempotent on `effect["id"]`, because a restart can repeat an effect."""
    window = effect["window"]
    logger.info("effect %s: discharge %d kW from %s to %s", effect["id"], effect["kw"], window["start"], window["end"])


def cancel_discharge(effect: Effect) -> None:
    logger.info("effect %s: cancel the discharge", effect["id"])


def run_agent(agent: BatteryAgent) -> None:
    while True:
        try:
            agent.handle_effects()
            agent.pledge_to_open_rounds()
        except ApiError as error:
            if not error.retryable:
                raise
            logger.warning("retrying after %s", error)
            time.sleep(POLL_WAIT_SECONDS)


def main() -> None:
    parser = argparse.ArgumentParser(description="Offers a battery to every open round. The token is in TROTH_TOKEN.")
    parser.add_argument("federation_file", type=Path)
    parser.add_argument("resource_id", help="organization:name")
    parser.add_argument("cursor_file", type=Path)
    arguments = parser.parse_args()
    if "TROTH_TOKEN" not in os.environ:
        parser.error("the environment variable TROTH_TOKEN is not set")
    if ":" not in arguments.resource_id:
        parser.error(f"resource_id={arguments.resource_id} must have the form organization:name")
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")

    organization_id = arguments.resource_id.partition(":")[0]
    try:
        client = Client(Federation.load(arguments.federation_file), organization_id, os.environ["TROTH_TOKEN"])
        run_agent(BatteryAgent(client, arguments.resource_id, arguments.cursor_file))
    except (TrothError, OSError, ValueError) as error:
        parser.exit(1, f"{parser.prog}: {error}\n")


if __name__ == "__main__":
    main()
