"""Offers a battery to every open round as a shared pledge, and acts on its effects and notices.

Usage: TROTH_TOKEN=... python3 battery_agent.py FEDERATION_FILE RESOURCE_ID CURSOR_FILE

The agent can be killed at any moment. A pledge's name derives from its round, so a restart repeats the pledge instead
of making a second one, and CURSOR_FILE holds the schedule of its effects. The directory
CURSOR_FILE.withdrawals has an empty file for each pledge that the agent itself has withdrawn.
"""

import argparse
import hashlib
import itertools
import logging
import math
import os
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta
from pathlib import Path
from queue import PriorityQueue
from typing import NamedTuple

from troth import ApiError, Client, Device, EffectRunner, Federation, RoundFeed, TrothError
from troth.models import (
    Effect,
    EffectNotice,
    EffectWarning,
    EscrowInterval,
    Pledge,
    PledgeTerms,
    Resource,
    RoundUpdate,
    Window,
)

RETRY_INTERVAL_SECONDS = 1.0
FEED_WAIT_SECONDS = 10.0
# No feed reports a change of the resource, so the agent polls it while a round is open.
RESOURCE_POLL_SECONDS = 1.0
# The server truncates a resource's lists. An offer that they do not explain is read again at this interval.
RECHECK_INTERVAL_SECONDS = 10.0
# This bounds the retries to an unreachable home, however many of its rounds are open.
MAX_REQUESTS_PER_HOME = 4
# The client retries OVERLOADED until its timeout, during which the request's thread serves no other round.
PLEDGE_TIMEOUT_SECONDS = 3.0
# Release 0.4.0 truncates a resource's `holders` to this length, without `holders_truncated`.
MAX_LISTED_HOLDERS = 1000
MILLIS_PER_HOUR = 3_600_000

logger = logging.getLogger("battery_agent")


class Attempt(NamedTuple):
    """Sorts new rounds ahead of retries, and the newest round first."""

    failure_count: int
    priority: int
    round_id: str


class Offer(NamedTuple):
    """A completed attempt and the state of the resource at its last check. `kw` is the offer by its lists."""

    attempt: Attempt
    kw: int
    resource_version: int
    balances: list[object]
    recheck_time: float


class Pledger:
    """Pledges on threads of its own, so that no number of rounds and no unreachable home delays an effect."""

    def __init__(self, client: Client, resource: Resource, stopped: threading.Event, withdrawal_directory: Path):
        self._client = client
        self._withdrawal_directory = withdrawal_directory
        self._resource = resource
        self._stopped = stopped
        self._executors_by_home: dict[str, ThreadPoolExecutor] = defaultdict(
            lambda: ThreadPoolExecutor(MAX_REQUESTS_PER_HOME)
        )
        self._attempts_by_home: dict[str, PriorityQueue[Attempt]] = defaultdict(PriorityQueue)
        self._priorities = itertools.count(step=-1)
        self._open_rounds: dict[str, RoundUpdate] = {}
        self._offers_by_round: dict[str, Offer] = {}

    def run(self) -> None:
        """The feed starts with the open rounds, so this side of the agent stores no cursor."""
        # The battery's product can change during a long poll, so the feed has no filter.
        feed = RoundFeed(self._client)
        while not self._stopped.is_set():
            try:
                feed.poll(self._handle_update, RESOURCE_POLL_SECONDS if self._open_rounds else FEED_WAIT_SECONDS)
                self._check_offers()
            except ApiError as error:
                logger.warning("cannot read the round feed: %s", error)
                if not error.retryable:
                    self._open_rounds.clear()
                    feed.cursor = ""
                self._stopped.wait(RETRY_INTERVAL_SECONDS)
            except Exception:  # The process outlives this thread, so no supervisor would restart it.
                logger.exception("cannot handle the round feed")
                self._stopped.wait(RETRY_INTERVAL_SECONDS)

    def _fetch_resource(self, window: Window | None = None) -> Resource:
        return self._client.get_resource(self._resource["id"].partition(":")[2], window)

    def _record_offer(
        self, attempt: Attempt, offer_kw: int, resource: Resource, recheck_time: float = math.inf
    ) -> None:
        offer = Offer(attempt, offer_kw, resource.get("version", 0), list_balances(resource), recheck_time)
        self._offers_by_round[attempt.round_id] = offer

    def _check_offers(self) -> None:
        """Enqueues each open round whose offer has risen, or has fallen after a change of the battery's terms."""
        if not self._offers_by_round:
            return
        self._resource = resource = self._fetch_resource()
        version, balances = resource.get("version", 0), list_balances(resource)
        for round_id, offer in self._offers_by_round.copy().items():
            update = self._open_rounds.get(round_id)
            if update is None:
                del self._offers_by_round[round_id]
            elif time.monotonic() >= offer.recheck_time:
                del self._offers_by_round[round_id]
                self._enqueue_pledge(offer.attempt)
            elif version != offer.resource_version or balances != offer.balances:
                offer_kw = compute_offer_kw(resource, update)
                if offer_kw > offer.kw or (offer_kw < offer.kw and version != offer.resource_version):
                    del self._offers_by_round[round_id]
                    self._enqueue_pledge(offer.attempt)
                else:
                    self._record_offer(offer.attempt, offer.kw, resource, offer.recheck_time)

    def _handle_update(self, update: RoundUpdate) -> None:
        if update["status"] != "OPEN":
            self._open_rounds.pop(update["id"], None)
        elif update["id"] not in self._open_rounds:
            self._open_rounds[update["id"]] = update
            attempt = Attempt(0, next(self._priorities), update["id"])
            if update["product"] == self._resource["product"] or may_have_pledge(self._resource, update["id"]):
                self._enqueue_pledge(attempt)
            else:  # If the cached product is stale, _check_offers enqueues the round after this page.
                self._record_offer(attempt, 0, self._resource)

    def _enqueue_pledge(self, attempt: Attempt) -> None:
        if not self._stopped.is_set():
            home_id = attempt.round_id.partition(":")[0]
            self._attempts_by_home[home_id].put(attempt)
            self._executors_by_home[home_id].submit(self._run_next_attempt, home_id)

    def _run_next_attempt(self, home_id: str) -> None:
        attempt = self._attempts_by_home[home_id].get()
        update = self._open_rounds.get(attempt.round_id)
        if update is not None and not self._stopped.is_set() and not self._submit_pledge(attempt, update):
            self._stopped.wait(RETRY_INTERVAL_SECONDS)
            self._enqueue_pledge(attempt._replace(failure_count=attempt.failure_count + 1))

    def _submit_pledge(self, attempt: Attempt, update: RoundUpdate) -> bool:
        """Returns whether the result is definite."""
        round_id = attempt.round_id
        resource: Resource | None = None
        offer_kw = listed_kw = 0
        try:
            resource = self._fetch_resource(update["window"])
            listed_kw = compute_offer_kw(resource, update)
            # Release 0.4.0 has no free_shared_kw.
            offer_kw = limit_offer_kw(resource, update, resource.get("free_shared_kw", listed_kw))
            pledge = self._submit_offer(round_id, offer_kw) if offer_kw > 0 else None
            if pledge and pledge.get("other_product"):  # The product changed between the read and the pledge.
                offer_kw = listed_kw = 0
            elif offer_kw == 0 and may_have_pledge(resource, round_id):
                pledge = find_last_admitted(self._list_revisions(round_id))
            if pledge:
                if offer_kw == 0 and pledge["status"] == "ACCEPTED" and not pledge.get("change_pending"):
                    pledge = self._withdraw_pledge(round_id, pledge)
                logger.info("pledge to %s is %s", round_id, pledge["status"])
                if pledge["status"] == "PENDING" or pledge.get("change_pending"):
                    return False
        except ApiError as error:
            logger.warning("pledge to %s: %s", round_id, error)
            if error.retryable or error.code == "ID_CONFLICT":  # A delayed attempt can bind the name first.
                return False
        except Exception:  # The executor would discard it.
            logger.exception("pledge to %s", round_id)
            return False
        if resource is not None:
            recheck_time = math.inf if offer_kw == listed_kw else time.monotonic() + RECHECK_INTERVAL_SECONDS
            self._record_offer(attempt, listed_kw, resource, recheck_time)
        return True

    def _withdraw_pledge(self, round_id: str, pledge: Pledge) -> Pledge:
        try:
            self._withdrawal_directory.mkdir(exist_ok=True)
            self._get_withdrawal_file(pledge).touch()
        except OSError as error:
            logger.warning("the withdrawal of %s is final, because it cannot be recorded: %s", pledge["id"], error)
        return self._client.withdraw_pledge(round_id, pledge["id"].partition(":")[2])

    def _get_withdrawal_file(self, pledge: Pledge) -> Path:
        return self._withdrawal_directory / pledge["id"].partition(":")[2]

    def _derive_name(self, round_id: str, revision: int) -> str:
        name = hashlib.sha256(f"{self._resource['id']} {round_id}".encode()).hexdigest()[:32]
        return f"{name}-{revision}" if revision else name

    def _submit_offer(self, round_id: str, offer_kw: int) -> Pledge:
        terms: PledgeTerms = {"resource": self._resource["id"], "kw": offer_kw, "escrow": "SHARED"}
        try:
            pledge = self._client.submit_pledge(round_id, self._derive_name(round_id, 0), terms)
            if pledge["status"] != "WITHDRAWN":
                return pledge
        except ApiError as error:
            if error.code not in ("ID_CONFLICT", "INSUFFICIENT_CAPACITY"):
                raise
            if error.code == "INSUFFICIENT_CAPACITY":
                logger.warning("pledge to %s: %s", round_id, error)
        return self._revise_pledge(round_id, terms)

    def _revise_pledge(self, round_id: str, terms: PledgeTerms) -> Pledge:
        """Reads the earlier revisions, which a restart forgets, and submits `terms` as the next one if it differs."""
        revisions = self._list_revisions(round_id)
        latest = find_last_admitted(revisions)
        # An operator's withdrawal is final.
        if latest is not None and not (latest["status"] == "WITHDRAWN" and self._get_withdrawal_file(latest).exists()):
            if latest["status"] != "ACCEPTED" or latest.get("change_pending") or latest["kw"] == terms["kw"]:
                return latest
            terms = {**terms, "replaces": latest["id"]}
        if revisions and revisions[-1]["status"] == "REFUSED" and revisions[-1].get("kw") == terms["kw"]:
            return revisions[-1]
        return self._client.submit_pledge(round_id, self._derive_name(round_id, len(revisions)), terms)

    def _list_revisions(self, round_id: str) -> list[Pledge]:
        revisions: list[Pledge] = []
        while pledge := self._find_pledge(round_id, len(revisions)):
            revisions.append(pledge)
        return revisions

    def _find_pledge(self, round_id: str, revision: int) -> Pledge | None:
        try:
            return self._client.get_pledge(round_id, self._derive_name(round_id, revision))
        except ApiError as error:
            if error.code != "NOT_FOUND":
                raise
            return None


class Inverter(Device):
    """A real controller keys its state by the effect's id, so that a repeated callback changes nothing."""

    def __init__(self, client: Client, resource_id: str) -> None:
        self._client = client
        self._resource_name = resource_id.partition(":")[2]

    def check_effect(self, effect: Effect, pledge: Pledge) -> str | None:
        if "product" in pledge and pledge["product"] != self._client.get_resource(self._resource_name)["product"]:
            return "the resource's product has changed since the pledge"
        return None

    def on_resume(self, active_ids: set[str]) -> None:
        logger.info("stop every discharge except %s", sorted(active_ids))

    def on_scheduled(self, effect: Effect) -> None:
        start, end = effect["window"]["start"], effect["window"]["end"]
        logger.info("effect %s: discharge %d kW from %s to %s", effect["id"], effect["kw"], start, end)

    def on_start(self, effect: Effect) -> None:
        logger.info("effect %s: start the discharge", effect["id"])

    def on_stop(self, effect_id: str) -> None:
        logger.info("effect %s: cancel the discharge", effect_id)

    def on_notice(self, notice: EffectNotice) -> None:
        if notice["reason"] == "TARGET_LOST":
            logger.warning("round %s: only %d kW remain", notice["round_id"], notice["remaining_kw"])

    def on_warning(self, warning: EffectWarning) -> None:
        """Tells the plant's operator. The discharge stays scheduled: other plants count on it until it is declined."""
        assured_kw = warning.get("assured_kw", "unknown")
        unconfirmed = ",".join(warning["unconfirmed_organizations"])
        details = f"assured_kw={assured_kw} target_kw={warning['target_kw']} unconfirmed={unconfirmed}"
        logger.warning("warning for %s: %s, %s", warning["effect_id"], warning["reason"], details)


def limit_offer_kw(resource: Resource, update: RoundUpdate, free_kw: int) -> int:
    """Returns the part of `free_kw` that the round admits, which is 0 for another product or zone."""
    if resource["product"] != update["product"] or (
        update.get("zones") and resource.get("zone") not in update["zones"]
    ):
        return 0
    return min(free_kw, update.get("max_kw", free_kw))


def compute_offer_kw(resource: Resource, update: RoundUpdate) -> int:
    """Returns the offer by the resource's lists, with which one read checks all rounds. They can omit holdings."""
    window = update["window"]
    limits_kw: list[int] = []
    unscheduled_duration = compute_overlap(window)
    for step in resource.get("schedule", []):
        if overlap := compute_overlap(window, step["window"]):
            limits_kw.append(step.get("capacity_kw", 0))
            unscheduled_duration -= overlap
    if unscheduled_duration:
        limits_kw.append(resource.get("capacity_kw", 0))
    for interval in resource.get("escrow", []):
        if (held_kw := compute_held_kw(interval)) and compute_overlap(window, interval["window"]):
            limits_kw.append(max(0, interval.get("capacity_kw", 0) - held_kw))
    for balance in resource.get("energy_balances", []):
        if overlap_millis := compute_overlap(window, balance["period"]) // timedelta(milliseconds=1):
            locked_kw_millis = compute_locked_kw_millis(resource, balance["period"])
            limits_kw.append((balance.get("remaining_kwh", 0) * MILLIS_PER_HOUR + locked_kw_millis) // overlap_millis)
    return limit_offer_kw(resource, update, min(limits_kw))


def may_have_pledge(resource: Resource, round_id: str) -> bool:
    holders = resource.get("holders", [])
    is_truncated = resource.get("holders_truncated") or len(holders) >= MAX_LISTED_HOLDERS
    return is_truncated or any(holder.get("round_id") == round_id for holder in holders)


def find_last_admitted(revisions: list[Pledge]) -> Pledge | None:
    return next((pledge for pledge in reversed(revisions) if pledge["status"] != "REFUSED"), None)


def compute_locked_kw_millis(resource: Resource, period: Window) -> int:
    """`remaining_kwh` excludes this energy, but locks are temporary and do not limit a new shared pledge."""
    return sum(
        holder["kw"] * (compute_overlap(period, holder["window"]) // timedelta(milliseconds=1))
        for holder in resource.get("holders", [])
        if holder.get("locked") and holder.get("escrow") == "SHARED"
    )


def compute_held_kw(interval: EscrowInterval) -> int:
    """Returns the power that no shared pledge can have."""
    return interval.get("committed_kw", 0) + interval.get("firm_kw", 0)


def list_balances(resource: Resource) -> list[object]:
    """Returns the inputs of an offer that change without a new version of the resource."""
    return [
        *(balance.get("remaining_kwh", 0) for balance in resource.get("energy_balances", [])),
        *((each["window"], held_kw) for each in resource.get("escrow", []) if (held_kw := compute_held_kw(each))),
    ]


def compute_overlap(*windows: Window) -> timedelta:
    start = max(datetime.fromisoformat(window["start"]) for window in windows)
    end = min(datetime.fromisoformat(window["end"]) for window in windows)
    return max(end - start, timedelta())


def run_pledger(client: Client, resource_id: str, stopped: threading.Event, withdrawal_directory: Path) -> None:
    while not stopped.is_set():
        try:
            resource = client.get_resource(resource_id.partition(":")[2])
        except ApiError as error:
            logger.warning("cannot read the resource: %s", error)
            stopped.wait(RETRY_INTERVAL_SECONDS)
        else:
            Pledger(client, resource, stopped, withdrawal_directory).run()


def run_agent(client: Client, pledge_client: Client, resource_id: str, cursor_file: Path) -> None:
    stopped = threading.Event()
    # The runner must not wait for a request: its stored schedule holds during an outage too.
    arguments = (pledge_client, resource_id, stopped, Path(f"{cursor_file}.withdrawals"))
    try:
        threading.Thread(target=run_pledger, args=arguments, daemon=True).start()
    except RuntimeError as error:
        logger.error("cannot start a thread, so this run only delivers: %s", error)
    try:
        instance = os.environ.get("TROTH_INSTANCE", "")
        EffectRunner(client, resource_id, cursor_file, Inverter(client, resource_id), instance).run()
    finally:
        stopped.set()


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
        federation, token = Federation.load(arguments.federation_file), os.environ["TROTH_TOKEN"]
        client = Client(federation, organization_id, token)
        pledge_client = Client(federation, organization_id, token, timeout=PLEDGE_TIMEOUT_SECONDS)
        run_agent(client, pledge_client, arguments.resource_id, arguments.cursor_file)
    except (TrothError, OSError, ValueError) as error:
        parser.exit(1, f"{parser.prog}: {error}\n")


if __name__ == "__main__":
    main()
