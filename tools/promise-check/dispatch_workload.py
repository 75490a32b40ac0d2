"""Rounds whose windows pass during the run, with agents that follow their feeds. It judges no response."""

import math
import random
import secrets
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from threading import Event

from client import UNKNOWN_RESULT_STATUSES, RecordingClient, format_time, parse_time
from identifiers import get_organization_id, get_pledge_path
from timing import choose_deadline, sleep_until

RESOURCES_PER_ORGANIZATION = 4
# Of each resource. A pledge is refused or its capacity taken now and then.
CAPACITY_KW_PER_ROUND_RATE = 400
MAX_PRICE_PER_MWH = 100
# The window starts this long after the deadline. An automatic stand-down needs over 30 s.
SHORT_LEADS_SECONDS = [6, 12, 12, 20]
LONG_LEAD_SECONDS = 43
WINDOW_SECONDS = 20
UNCONDITIONAL_PLEDGE_KW = 5
OPTION_SETS = [
    (),
    (),
    ("standby_kw",),
    ("standby_kw", "max_kw"),
    ("standby_kw", "max_kw"),
    ("max_kw", "max_price_per_mwh", "zones"),
    ("required_kw",),
    ("required_kw", "acknowledge_within"),
    ("standby_kw", "acknowledge_within"),
    ("standby_kw", "max_kw", "required_kw", "acknowledge_within"),
]
# How an agent answers an effect, with the weights in a round that has faulty plants.
BEHAVIOR_WEIGHTS = {"acknowledge": 72, "acknowledge_late": 7, "stay_silent": 7, "decline": 5, "trip": 9}


class DispatchWorkload:
    def __init__(self, client: RecordingClient, seed: int, rounds_per_second: float, busy_home_id: str | None) -> None:
        self.client = client
        self.seed = seed
        self.rounds_per_second = rounds_per_second
        self.busy_home_id = busy_home_id
        self.prefix = f"dispatch{seed}"
        self.organization_ids = list(client.cluster.organizations)
        self.agent_tokens = {each: secrets.token_hex(24) for each in self.organization_ids}
        self.resource_ids = [
            f"{each}:{self.prefix}-plant-{index}"
            for each in self.organization_ids
            for index in range(RESOURCES_PER_ORGANIZATION)
        ]
        self.audiences: dict[str, list[str]] = {}
        self.pledge_rounds: dict[str, str] = {}
        self.is_finished = Event()
        self._executor = ThreadPoolExecutor(max_workers=20_000)
        self._futures: list[Future] = []
        self._followers: list[Future] = []

    def run(self, seconds: float) -> None:
        """The agents keep following their feeds until `stop_agents`."""
        self.register_agents_and_resources()
        self._followers = [self._executor.submit(self.follow_feed, each) for each in self.organization_ids]
        started_at = time.time()
        for round_index in range(int(seconds * self.rounds_per_second)):
            sleep_until(started_at + round_index / self.rounds_per_second)
            self.spawn_task(self.run_round, round_index)
            if self.busy_home_id and round_index % math.ceil(self.rounds_per_second) == 0:
                self.spawn_task(self.run_unconditional_round, self.busy_home_id, round_index)
        self.join_tasks()

    def spawn_task(self, function: Callable, *arguments: object) -> None:
        self._futures.append(self._executor.submit(function, *arguments))

    def join_tasks(self) -> None:
        # A task appends its children before it ends, so this loop reaches all of them.
        for future in self._futures:
            future.result()

    def stop_agents(self) -> None:
        self.is_finished.set()
        for follower in self._followers:
            follower.result()
        self.join_tasks()

    def register_agents_and_resources(self) -> None:
        for organization_id, secret in self.agent_tokens.items():
            body = {"role": "AGENT", "secret": secret}
            self.client.call("create_token", organization_id, "PUT", f"/v1/tokens/{self.prefix}", body)
        for resource_id in self.resource_ids:
            organization_id, name = resource_id.split(":")
            terms = {
                "capacity_kw": int(CAPACITY_KW_PER_ROUND_RATE * self.rounds_per_second),
                "zone": "south" if name.endswith("0") else "north",
                "agents": [self.prefix],
            }
            arguments = ("put_resource", organization_id, "PUT", f"/v1/resources/{name}", terms)
            self.client.call(*arguments, resource=resource_id)

    def create_round_terms(self, generator: random.Random, audience: list[str], options: tuple[str, ...]) -> dict:
        deadline, target_kw = choose_deadline(), generator.randrange(60, 130)
        has_long_lead = "required_kw" in options or ("acknowledge_within" in options and generator.random() < 0.5)
        start = deadline + (LONG_LEAD_SECONDS if has_long_lead else generator.choice(SHORT_LEADS_SECONDS))
        values = {
            "standby_kw": generator.choice([20, 50, 90]),
            "max_kw": target_kw + generator.choice([5, 15, 40]),
            "required_kw": target_kw - generator.choice([0, 0, 25]),
            "acknowledge_within": generator.choice(["PT2S", "PT4S"]),
            "max_price_per_mwh": MAX_PRICE_PER_MWH,
            "zones": ["north"],
        }
        terms = {
            "target_kw": target_kw,
            "deadline": format_time(deadline),
            "window": {"start": format_time(start), "end": format_time(start + WINDOW_SECONDS)},
            "audience": audience,
        }
        if ("standby_kw" in options and "max_kw" not in options) or generator.random() < 0.7:
            terms["cap_kw"] = target_kw + generator.choice([0, 5])
        return terms | {each: values[each] for each in options}

    def run_round(self, round_index: int) -> None:
        generator = random.Random(f"{self.seed}:dispatch:{round_index}")
        audience = generator.sample(self.organization_ids, generator.randint(2, len(self.organization_ids)))
        if self.busy_home_id and generator.random() < 0.5:
            audience = sorted(self.organization_ids, key=lambda each: each != self.busy_home_id)
        home_id, name = audience[0], f"{self.prefix}-round-{round_index}"
        round_id, options = f"{home_id}:{name}", generator.choice(OPTION_SETS)
        audience, has_version_4 = self.read_audience(audience)
        terms = self.create_round_terms(generator, sorted(audience), options if has_version_4 else ())
        self.audiences[round_id] = audience
        if self.client.call("open_round", home_id, "PUT", f"/v1/rounds/{name}", terms, round=round_id)["status"] != 200:
            return
        candidates = [each for each in self.resource_ids if get_organization_id(each) in audience]
        resource_ids = generator.choices(candidates, k=generator.randrange(7, 12))
        pledge_ids = [f"{get_organization_id(each)}:{name}-{index}" for index, each in enumerate(resource_ids)]
        for pledge_id, resource_id in zip(pledge_ids, resource_ids, strict=True):
            kw = generator.randrange(15, 45)
            pledge = {"resource": resource_id, "kw": kw, "escrow": generator.choice(["FIRM", "FIRM", "SHARED"])}
            pledge |= {"min_kw": generator.choice([5, kw]), "price_per_mwh": generator.randrange(1, 110)}
            if "standby_kw" in terms and generator.random() < 0.8:
                pledge["standby"] = True
            if generator.random() < 0.25:
                conditions = [{"total_at_least_kw": terms["target_kw"]}, {"requires_pledge": pledge_ids[0]}]
                pledge["condition"] = generator.choice(conditions)
            self.spawn_task(self.run_pledge, round_id, terms, pledge_id, pledge)
        for organization_id in audience:
            self.spawn_task(self.observe_round, round_id, terms, organization_id)
        if has_version_4 and generator.random() < 0.15:
            self.end_round(round_id, terms, generator)

    def run_unconditional_round(self, home_id: str, round_index: int) -> None:
        """Commits a firm pledge of each organization, also of one that is cut off from the home before the deadline.

        That member lacks the outcome while the others have it, so it abandons a committed pledge if it retires the home.
        """
        name = f"{self.prefix}-unconditional-{round_index}"
        round_id = f"{home_id}:{name}"
        audience, _ = self.read_audience(sorted(self.organization_ids, key=lambda each: each != home_id))
        deadline = choose_deadline()
        start = deadline + LONG_LEAD_SECONDS
        terms = {
            "target_kw": UNCONDITIONAL_PLEDGE_KW,
            "deadline": format_time(deadline),
            "window": {"start": format_time(start), "end": format_time(start + WINDOW_SECONDS)},
            "audience": sorted(audience),
            "grace": "PT0.5S",
        }
        self.audiences[round_id] = audience
        if self.client.call("open_round", home_id, "PUT", f"/v1/rounds/{name}", terms, round=round_id)["status"] != 200:
            return
        for organization_id in audience:
            resource_id = f"{organization_id}:{self.prefix}-plant-0"
            pledge = {"resource": resource_id, "kw": UNCONDITIONAL_PLEDGE_KW, "escrow": "FIRM", "price_per_mwh": 1}
            self.spawn_task(self.run_pledge, round_id, terms, f"{organization_id}:{name}-0", pledge, True)
            self.spawn_task(self.observe_round, round_id, terms, organization_id)

    def read_audience(self, candidate_ids: list[str]) -> tuple[list[str], bool]:
        """Returns the candidates that the first has not retired, and whether it knows all of them to have version 4."""
        status = self.client.call("read_status", candidate_ids[0], "GET", "/v1/status")["response"]
        retired_ids = {each["id"] for each in status.get("retirements", [])}
        audience = [each for each in candidate_ids if each not in retired_ids]
        members = [status, *(each for each in status.get("peers", []) if each["organization_id"] in audience)]
        return audience, all(each.get("rules_version", 1) >= 4 for each in members)

    def run_pledge(self, round_id: str, round_terms: dict, pledge_id: str, terms: dict, is_early: bool = False) -> None:
        generator, deadline = random.Random(pledge_id), parse_time(round_terms["deadline"])

        def is_answered(entry: dict) -> bool:
            may_be_unannounced = entry["status"] == 404 and time.time() < deadline
            return entry["status"] not in UNKNOWN_RESULT_STATUSES and not may_be_unannounced

        if not is_early:
            sleep_until(deadline - generator.uniform(1, 5))
        self.pledge_rounds[pledge_id] = round_id
        organization_id, path = get_organization_id(pledge_id), get_pledge_path(round_id, pledge_id)
        arguments = ("submit_pledge", organization_id, "PUT", path, terms, self.agent_tokens[organization_id])
        answer = self.client.call_until(is_answered, *arguments, round=round_id, pledge=pledge_id)
        if answer["status"] == 200 and terms.get("standby") and generator.random() < 0.04:
            sleep_until(deadline + generator.uniform(1.2, 4))
            self.respond_to_effect(round_id, pledge_id, "DECLINED")

    def observe_round(self, round_id: str, terms: dict, organization_id: str) -> None:
        interval_seconds = 2 if organization_id == get_organization_id(round_id) else 8
        sleep_until(parse_time(terms["deadline"]) + 0.5)
        while time.time() < parse_time(terms["window"]["end"]) + interval_seconds:
            entry = self.client.call_once(
                "read_round", organization_id, "GET", f"/v1/rounds/{round_id}", round=round_id
            )
            for pledge in entry["response"].get("pledges", []):
                if (pledge.get("disposition"), pledge["escrow"]) == ("ABANDONED", "FIRM"):
                    path = f"/v1/resources/{pledge['resource'].split(':')[1]}"
                    self.client.call_once("read_abandoned_hold", organization_id, "GET", path, pledge=pledge["id"])
            time.sleep(interval_seconds)

    def end_round(self, round_id: str, terms: dict, generator: random.Random) -> None:
        """Stands the round down, at once or later, and then orders another time, which may only be earlier."""
        end = parse_time(terms["window"]["end"])
        sleep_until(generator.uniform(parse_time(terms["deadline"]) + 2, end - 8))
        for _ in range(generator.randint(1, 2)):
            at = generator.choice([{}, *2 * [{"at": format_time(generator.uniform(time.time() + 2, end - 1))}]])
            path, body = f"/v1/rounds/{round_id}/end", {"reason": "the line is back", **at}
            self.client.call("end_round", get_organization_id(round_id), "POST", path, body, round=round_id)

    def respond_to_effect(self, round_id: str, pledge_id: str, response: str) -> dict:
        operation = "decline_effect" if response == "DECLINED" else "acknowledge_effect"
        organization_id, path = get_organization_id(pledge_id), f"/v1/effects/{pledge_id}/response"
        arguments = (operation, organization_id, "PUT", path, {"response": response})
        return self.client.call(*arguments, self.agent_tokens[organization_id], round=round_id, pledge=pledge_id)

    def run_plant(self, effect: dict) -> None:
        """Half of the rounds have only reliable plants, so that only a fault can half-execute them."""
        round_id, generator = effect["round_id"], random.Random(f"plant:{effect['id']}")
        [behavior] = generator.choices(list(BEHAVIOR_WEIGHTS), list(BEHAVIOR_WEIGHTS.values()))
        if random.Random(f"reliable:{round_id}").random() < 0.5:
            behavior = "acknowledge"
        self.client.recorder.append_entry({"operation": "run_plant", "pledge": effect["id"], "behavior": behavior})
        if behavior == "acknowledge_late":
            time.sleep(generator.uniform(2, 18))
        if behavior.startswith("acknowledge") or behavior == "trip":
            self.respond_to_effect(round_id, effect["id"], "ACKNOWLEDGED")
        if behavior == "trip":
            time.sleep(generator.uniform(0, min(20, max(0, parse_time(effect["window"]["end"]) - time.time()))))
        if behavior in ("decline", "trip"):
            self.respond_to_effect(round_id, effect["id"], "DECLINED")

    def read_feed_page(self, operation: str, organization_id: str, replica_id: str, query: str) -> dict:
        """Returns an empty page if the replica's release is unknown, because release 0.3.0 refuses `include_warnings`."""
        version = self.client.cluster.get_max_rules_version(organization_id, replica_id)
        if version is None:
            return {}
        path = f"/v1/effects?{query}" + ("&include_warnings=true" if version >= 4 else "")
        token = self.agent_tokens[organization_id]
        return self.client.call_once(operation, organization_id, "GET", path, None, token, replica_id, 2)["response"]

    def follow_feed(self, organization_id: str) -> None:
        replica_ids, cursor = list(self.client.cluster.organizations[organization_id].replica_urls), ""
        while not self.is_finished.wait(0.03):
            query = "wait=PT0.5S" + (f"&after={cursor}" if cursor else "")
            page = self.read_feed_page("follow_feed", organization_id, random.choice(replica_ids), query)
            cursor = page.get("next_cursor", cursor)
            for effect in page.get("effects", []):
                self.spawn_task(self.run_plant, effect)
