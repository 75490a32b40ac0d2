"""Rounds and pledges that run throughout the upgrade, and the check that none of them was lost."""

import random
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from datetime import UTC, datetime

from cluster import Cluster, Json, get_owner, require, wait_until

THREAD_COUNT = 24
ROUND_SECONDS = 2
PLEDGE_INTERVAL_SECONDS = 0.03
# The load's shared pledges use "scarce", so that the locks of old rounds compete with the grants of new ones.
CAPACITY_KW_BY_RESOURCE = {"plant": 100_000_000, "scarce": 8}


def format_time(epoch_seconds: float) -> str:
    return datetime.fromtimestamp(epoch_seconds, UTC).isoformat()


def open_round(cluster: Cluster, round_id: str, deadline: float, audience: list[str], **terms: object) -> Json:
    """Any two rounds get equal or disjoint windows."""
    start = deadline // ROUND_SECONDS * ROUND_SECONDS + 3_600
    window = {"start": format_time(start), "end": format_time(start + ROUND_SECONDS)}
    body = {"deadline": format_time(deadline), "window": window, "audience": audience, **terms}
    home, name = round_id.split(":")
    return cluster.send_request(home, "PUT", f"/rounds/{name}", body)[1]


def submit_pledge(cluster: Cluster, round_id: str, pledge_id: str, **terms: object) -> Json:
    """Pledges 1 kW of the organization's resource, and returns the pledge or the error."""
    owner, name = pledge_id.split(":")
    body = {"resource": f"{owner}:plant", "kw": 1, **terms}
    return cluster.send_request(owner, "PUT", f"/rounds/{round_id}/pledges/{name}", body)[1]


@dataclass
class RoundRecord:
    id: str
    audience: list[str]
    rules_version: int
    accepted_ids: list[str] = field(default_factory=list)


class Load:
    """Each thread opens a round with a random audience among `organization_ids`, and pledges to it until its deadline."""

    def __init__(self, cluster: Cluster, organization_ids: list[str]) -> None:
        self.cluster = cluster
        self.organization_ids = organization_ids
        self.rounds: list[RoundRecord] = []
        self.refusal_codes: list[str] = []
        self.latencies: list[float] = []
        self.stopped = threading.Event()
        self.threads = ThreadPoolExecutor(THREAD_COUNT)
        self.results = [self.threads.submit(self.run_rounds, index) for index in range(THREAD_COUNT)]

    def run_rounds(self, thread_index: int) -> None:
        generator = random.Random(thread_index)
        round_count = 0
        while not self.stopped.is_set():
            round_count += 1
            name = f"load-{thread_index}-{round_count}"
            audience = generator.sample(self.organization_ids, generator.randint(2, 3))
            deadline = time.time() + ROUND_SECONDS
            round_id = f"{audience[0]}:{name}"
            opened = open_round(self.cluster, round_id, deadline, audience, target_kw=generator.choice([5, 30, 1_000]))
            if "code" in opened:
                # A retry can arrive after the deadline.
                self.refusal_codes.append(opened["code"])
                continue
            record = RoundRecord(round_id, audience, opened.get("rules_version", 1))
            self.rounds.append(record)
            pledge_count = 0
            while time.time() < deadline - PLEDGE_INTERVAL_SECONDS:
                pledge_count += 1
                self.send_pledge(record, f"{generator.choice(audience)}:{name}-{pledge_count}", generator)
                time.sleep(PLEDGE_INTERVAL_SECONDS)

    def send_pledge(self, record: RoundRecord, pledge_id: str, generator: random.Random) -> None:
        terms: Json = generator.choice([{}, {"escrow": "SHARED", "resource": f"{get_owner(pledge_id)}:scarce"}])
        if record.accepted_ids and generator.random() < 0.3:
            terms["condition"] = {"requires_pledge": generator.choice(record.accepted_ids)}
        start = time.monotonic()
        reply = submit_pledge(self.cluster, record.id, pledge_id, **terms)
        self.latencies.append(time.monotonic() - start)
        if reply.get("status") == "ACCEPTED":
            record.accepted_ids.append(pledge_id)
        else:
            self.refusal_codes.append(reply["code"])

    def stop(self) -> None:
        self.stopped.set()
        self.threads.shutdown()

    def check_results(self) -> str:
        """Requires one outcome for each round, and one effect for each committed pledge. Returns a summary."""
        for result in self.results:
            result.result()
        with ThreadPoolExecutor(THREAD_COUNT) as threads:
            committed_ids = [pledge_id for ids in threads.map(self.check_round, self.rounds) for pledge_id in ids]
        effects = [
            effect
            for organization_id in self.organization_ids
            for effect in self.cluster.list_effects(organization_id)
            if ":load-" in effect["id"]
        ]
        effect_ids = [effect["id"] for effect in effects]
        require(sorted(effect_ids) == sorted(committed_ids), "the effects are not exactly the committed pledges")
        versions = Counter(record.rules_version for record in self.rounds)
        require(len(versions) > 1, f"the rounds have only the rules versions {versions}")
        latencies = sorted(self.latencies)
        return (
            f"rounds by rules version {dict(versions)}, {sum(len(record.accepted_ids) for record in self.rounds)} "
            f"accepted pledges, {len(effect_ids)} effects, refusals {dict(Counter(self.refusal_codes))}; "
            f"{self.check_capacity(effects)} windows were filled by rounds of both versions; "
            f"acknowledgement p99 {latencies[len(latencies) * 99 // 100]:.2f} s, maximum {latencies[-1]:.2f} s"
        )

    def check_capacity(self, effects: list[Json]) -> int:
        """Requires that `effects` fit their resources. Returns how many windows two rules versions filled together."""
        version_by_round = {record.id: record.rules_version for record in self.rounds}
        effects_by_window: dict[tuple[str, str], list[Json]] = {}
        for effect in effects:
            effects_by_window.setdefault((effect["resource"], effect["window"]["start"]), []).append(effect)
        mixed_count = 0
        for (resource_id, start), overlapping in effects_by_window.items():
            free_kw = CAPACITY_KW_BY_RESOURCE[resource_id.split(":")[1]] - sum(effect["kw"] for effect in overlapping)
            require(free_kw >= 0, f"{resource_id} is overcommitted by {-free_kw} kW at start={start}")
            mixed_count += free_kw == 0 and len({version_by_round[effect["round_id"]] for effect in overlapping}) > 1
        require(mixed_count > 0, "no rounds of different rules versions competed for a resource")
        return mixed_count

    def check_round(self, record: RoundRecord) -> list[str]:
        """Returns the ids of the round's committed pledges."""
        wait_until(lambda: self.cluster.read_round(record.id).get("settled"), f"{record.id} is settled")
        home_view = self.cluster.read_round(record.id)
        dispositions = {pledge["id"]: pledge.get("disposition") for pledge in home_view.get("pledges", [])}
        require(
            sorted(dispositions) == sorted(record.accepted_ids), f"{record.id} lists other pledges than it accepted"
        )
        for participant in {get_owner(pledge_id) for pledge_id in record.accepted_ids}:
            view = self.cluster.read_round(record.id, participant)
            require(
                all(view.get(key) == home_view.get(key) for key in ("status", "committed_kw")),
                f"{participant} reports another outcome of {record.id} than its home",
            )
        return [pledge_id for pledge_id, disposition in dispositions.items() if disposition == "COMMITTED"]
