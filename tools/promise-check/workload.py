"""Opens rounds and sends their pledges, as operators and agents would. It judges no response."""

import itertools
import random
import secrets
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from threading import Event
from urllib.parse import urlencode

from client import UNKNOWN_RESULT_STATUSES, format_time, is_name_bound
from identifiers import get_organization_id, get_pledge_path
from notice_workload import NoticeRounds
from probes import create_probes
from timing import choose_deadline, sleep_until
from views import is_decided

HOUR_SECONDS = 3600
CAPACITY_KW = 100
RESOURCES_PER_ORGANIZATION = 6
# Consecutive rounds have overlapping windows in one period, so they contend for the same capacity.
ROUNDS_PER_PERIOD = 8
PERIOD_SECONDS = 3 * HOUR_SECONDS
# One period of contended rounds is added for this many ordinary rounds.
ROUNDS_PER_CONTENDED_PERIOD = 24
# Likewise, one round whose pledges depend on those of other organizations.
ROUNDS_PER_DEPENDENT_ROUND = 6
# Likewise, one round whose pledges are declined or expire.
ROUNDS_PER_NOTICE_ROUND = 2
ZONES = ["north", "south"]


class Workload:
    def __init__(self, client, seed, round_count, rounds_per_second):
        self.client = client
        self.seed = seed
        self.round_count = round_count
        self.rounds_per_second = rounds_per_second
        self.organization_ids = list(client.cluster.organizations)
        self.prefix = f"check{seed}"
        self.first_period_start = (int(time.time()) // HOUR_SECONDS + 48) * HOUR_SECONDS
        self.agent_tokens = {organization_id: secrets.token_hex(24) for organization_id in self.organization_ids}
        # Of a second agent in each organization, which only resource 0 lists.
        self.restricted_tokens = {organization_id: secrets.token_hex(24) for organization_id in self.organization_ids}
        self.resource_ids = [
            f"{organization_id}:{self.prefix}-resource-{index}"
            for organization_id in self.organization_ids
            for index in range(RESOURCES_PER_ORGANIZATION)
        ]
        # Used only by run_dependent_round and run_capacity_changes.
        self.dedicated_resource_ids = [
            f"{each}:{self.prefix}-{suffix}" for each in self.organization_ids for suffix in ("dependent", "variable")
        ]
        self.notice_rounds = NoticeRounds(self)
        # As the admin put them, by resource id.
        self.resource_terms = {}
        self.audiences = {}
        self.pledge_rounds = {}
        # The entries that bound the name of a round or a pledge, by organization.
        self.bound_entries = {organization_id: [] for organization_id in self.organization_ids}
        self.first_contended_period = round_count // ROUNDS_PER_PERIOD + 1
        # Unbounded in effect, so that the load stays open-loop during an outage.
        self._executor = ThreadPoolExecutor(max_workers=20_000)
        self._futures = []

    def run(self):
        self.register_agents_and_resources()
        is_finished = Event()
        followers = [self._executor.submit(self.follow_feed, each, is_finished) for each in self.organization_ids]
        followers += [self._executor.submit(probe, is_finished) for probe in create_probes(self)]
        started_at = time.time()
        for organization_id in self.organization_ids:
            self.spawn_task(
                self.run_capacity_changes, organization_id, started_at + self.round_count / self.rounds_per_second
            )
        for round_index in range(self.round_count):
            sleep_until(started_at + round_index / self.rounds_per_second)
            self.spawn_task(self.run_round, round_index)
            if round_index % ROUNDS_PER_DEPENDENT_ROUND == 0:
                self.spawn_task(self.run_dependent_round, round_index)
            if round_index % ROUNDS_PER_NOTICE_ROUND == 0:
                self.spawn_task(self.notice_rounds.run_round, round_index)
            if round_index % ROUNDS_PER_CONTENDED_PERIOD == 0:
                period_index = self.first_contended_period + round_index // ROUNDS_PER_CONTENDED_PERIOD
                for offset in range(ROUNDS_PER_PERIOD):
                    self.spawn_task(self.run_contended_round, period_index * ROUNDS_PER_PERIOD + offset)
        try:
            # A task appends its children before it ends, so this loop reaches all of them.
            for future in self._futures:
                future.result()
        finally:
            is_finished.set()
        for follower in followers:
            follower.result()

    def spawn_task(self, function, *arguments):
        self._futures.append(self._executor.submit(function, *arguments))

    def register_agents_and_resources(self):
        restricted_name = f"{self.prefix}-restricted"
        for name, tokens in ((self.prefix, self.agent_tokens), (restricted_name, self.restricted_tokens)):
            for organization_id, secret in tokens.items():
                body = {"role": "AGENT", "secret": secret}
                self.client.call("create_token", organization_id, "PUT", f"/v1/tokens/{name}", body)
        for index, resource_id in enumerate(self.resource_ids):
            terms = self.create_resource_terms(ZONES[index % 2])
            if index % RESOURCES_PER_ORGANIZATION == 0:
                terms["agents"].append(restricted_name)
            if index % RESOURCES_PER_ORGANIZATION == 4:
                terms["energy_budgets"] = [
                    {"period": self.create_window(period_index, 0, PERIOD_SECONDS), "energy_kwh": 110}
                    for period_index in range(self.first_contended_period)
                ]
            if index % RESOURCES_PER_ORGANIZATION == 5:
                terms["product"] = "line"
            self.register_resource(resource_id, terms)
        for resource_id in self.dedicated_resource_ids:
            self.register_resource(resource_id, self.create_resource_terms())
        self.notice_rounds.register_operators_and_resources()

    def register_resource(self, resource_id: str, terms: dict) -> None:
        self.resource_terms[resource_id] = terms
        self.put_resource(self.client.call, "put_resource", resource_id, terms)

    def create_resource_terms(self, zone: str = ZONES[0]) -> dict:
        return {"capacity_kw": CAPACITY_KW, "zone": zone, "agents": [self.prefix], "product": "shed"}

    def put_resource(
        self, call: Callable[..., dict], operation: str, resource_id: str, terms: dict, as_agent: bool = False
    ) -> dict:
        organization_id, name = resource_id.split(":")
        path, token = f"/v1/resources/{name}", self.agent_tokens[organization_id] if as_agent else None
        return call(operation, organization_id, "PUT", path, terms, token, resource=resource_id, as_agent=as_agent)

    def read_resource(self, call: Callable[..., dict], resource_id: str, **labels: bool) -> dict:
        organization_id, name = resource_id.split(":")
        return call("read_resource", organization_id, "GET", f"/v1/resources/{name}", resource=resource_id, **labels)

    def create_window(self, period_index, offset_seconds, length_seconds):
        start = self.first_period_start + period_index * PERIOD_SECONDS + offset_seconds
        return {"start": format_time(start), "end": format_time(start + length_seconds)}

    def create_round_terms(self, generator, round_index, home_id, deadline):
        terms = {
            "target_kw": generator.randrange(40, 240),
            "deadline": format_time(deadline),
            "window": self.create_window(round_index // ROUNDS_PER_PERIOD, generator.randrange(4) * 1800, HOUR_SECONDS),
        }
        if generator.random() < 0.5:
            terms["audience"] = sorted({home_id, generator.choice(self.organization_ids)})
        if generator.random() < 0.2:
            terms["grace"] = "PT0.5S"
        if generator.random() < 0.1:
            terms["decide_by"] = format_time(deadline + generator.choice([0.1, 4]))
        if generator.random() < 0.1:
            terms["confirm_firm_pledges"] = False
        if generator.random() < 0.15:
            terms["cap_kw"] = terms["target_kw"] + generator.randrange(30)
        return terms

    def create_condition(self, generator, target_kw, pledge_ids, resource_ids, depth=0):
        kind = generator.randrange(8 if depth < 2 else 5)
        if kind < 5:
            amount = generator.choice([{}, {"min_kw": generator.randrange(1, 50)}])
            return [
                {"total_at_least_kw": generator.randrange(1, 2 * target_kw)},
                {"zone_total_at_least": {"zone": generator.choice(ZONES), "kw": generator.randrange(1, target_kw)}},
                {"participants_at_least": generator.randrange(1, 8)},
                {"requires_pledge": generator.choice(pledge_ids), **amount},
                {"requires_resource": generator.choice(resource_ids), **amount},
            ][kind]
        children = [self.create_condition(generator, target_kw, pledge_ids, resource_ids, depth + 1) for _ in range(3)]
        return [
            {"all_of": {"conditions": children[:2]}},
            {"any_of": {"conditions": children}},
            {"at_least": {"count": 2, "conditions": children}},
        ][kind - 5]

    def open_round(self, round_id, terms):
        """Returns whether the round is open."""
        home_id, name = round_id.split(":")
        opened = self.client.call("open_round", home_id, "PUT", f"/v1/rounds/{name}", terms, round=round_id)
        # After an attempt with an unknown result, the round may exist although the last attempt failed.
        self.audiences[round_id] = terms.get("audience", self.organization_ids)
        self.remember_name(opened)
        return opened["status"] == 200

    def remember_name(self, entry):
        if is_name_bound(entry):
            self.bound_entries[entry["organization"]].append(entry)

    def cancel_round(self, round_id):
        home_id, path = get_organization_id(round_id), f"/v1/rounds/{round_id}"
        answer = self.client.call("cancel_round", home_id, "POST", f"{path}/cancel", round=round_id)
        self.client.call_once(
            "read_round",
            home_id,
            "GET",
            path,
            replica_id=answer["replica"],
            round=round_id,
            follows_refusal=answer["status"] == 409,
        )

    def run_contended_round(self, round_index):
        """Needs one of its shared pledges and queues for the others. Half are cancelled meanwhile."""
        generator = random.Random(f"{self.seed}:{round_index}")
        name = f"{self.prefix}-round-{round_index}"
        round_id = f"{generator.choice(self.organization_ids)}:{name}"
        deadline = choose_deadline()
        window = self.create_window(round_index // ROUNDS_PER_PERIOD, 0, HOUR_SECONDS)
        terms = {"target_kw": generator.choice([30, 30, 100]), "deadline": format_time(deadline), "window": window}
        if not self.open_round(round_id, terms):
            return
        candidates = [each for each in self.resource_ids if each.endswith(("0", "1", "2"))]
        for index, resource_id in enumerate(generator.sample(candidates, 4)):
            pledge = {"resource": resource_id, "escrow": "SHARED", "kw": generator.randrange(40, 80)}
            pledge_id = f"{get_organization_id(resource_id)}:{name}-{index}"
            self.spawn_task(self.run_pledge, round_id, deadline, pledge_id, pledge)
        self.spawn_task(self.observe_round, round_id, deadline, generator.choice(self.organization_ids))
        if generator.random() < 0.5:
            sleep_until(deadline + generator.uniform(0.02, 0.2))
            self.cancel_round(round_id)

    def run_dependent_round(self, round_index: int) -> None:
        """The home meets the target alone, so a pledge that depends on an organization that votes late is deferred."""
        generator = random.Random(f"{self.seed}:dependent:{round_index}")
        name = f"{self.prefix}-dependent-round-{round_index}"
        round_id, deadline = f"{generator.choice(self.organization_ids)}:{name}", choose_deadline()
        terms = {
            "target_kw": 10,
            "deadline": format_time(deadline),
            "window": self.create_window(round_index, 0, HOUR_SECONDS),
            "grace": generator.choice(["PT0.001S", "PT0.2S", "PT0.2S"]),
        }
        if not self.open_round(round_id, terms):
            return

        def submit_and_observe(pledge_id: str, pledge: dict) -> None:
            self.submit_pledge(round_id, deadline, pledge_id, pledge)
            self.wait_for_outcome(round_id, deadline, get_organization_id(pledge_id))
            self.read_pledge(round_id, pledge_id)
            if random.Random(pledge_id).random() < 0.7:
                self.respond_to_effect(self.client.call, round_id, pledge_id, "ACKNOWLEDGED")

        for organization_id in self.organization_ids:
            pledge = {"resource": f"{organization_id}:{self.prefix}-dependent", "escrow": "FIRM", "kw": 10}
            other_id = generator.choice([each for each in self.organization_ids if each != organization_id])
            condition = {"requires_pledge": f"{other_id}:{name}-{generator.choice([0, 0, 1])}"}
            self.spawn_task(submit_and_observe, f"{organization_id}:{name}-0", pledge)
            self.spawn_task(submit_and_observe, f"{organization_id}:{name}-1", {**pledge, "condition": condition})

    def run_capacity_changes(self, organization_id: str, end_time: float) -> None:
        """In each period, 3 rounds take pledges of one resource while its capacity or energy for their window changes.

        In every second organization the agent makes the changes, below the admin's ceiling.
        """
        as_agent = self.organization_ids.index(organization_id) % 2 == 1
        generator = random.Random(f"{self.seed}:variable:{organization_id}")
        resource_id = f"{organization_id}:{self.prefix}-variable"
        for period_index in itertools.takewhile(lambda _: time.time() < end_time, itertools.count()):
            deadline, window = choose_deadline(), self.create_window(period_index, 0, HOUR_SECONDS)
            round_ids = []
            for round_index in range(3 * period_index, 3 * period_index + 3):
                name = f"{self.prefix}-variable-{organization_id}-round-{round_index}"
                home_id = generator.choice(self.organization_ids)
                round_id, audience = f"{home_id}:{name}", sorted({home_id, organization_id})
                terms = {"target_kw": 20, "deadline": format_time(deadline), "window": window, "audience": audience}
                if not self.open_round(round_id, terms):
                    continue
                round_ids.append(round_id)
                for index, escrow in enumerate(["FIRM", "SHARED"]):
                    pledge = {"resource": resource_id, "escrow": escrow, "kw": generator.randrange(10, 35)}
                    self.spawn_task(self.run_pledge, round_id, deadline, f"{organization_id}:{name}-{index}", pledge)
                self.spawn_task(
                    self.raise_shared_pledge, round_id, deadline, f"{organization_id}:{name}-2", resource_id
                )
            while time.time() < deadline + 1:
                version = self.read_resource(self.client.call, resource_id)["response"]["version"]
                # The window lasts one hour, so either limit allows the same kW.
                amount = generator.randrange(10, CAPACITY_KW)
                limits = [
                    {"schedule": [{"window": window, "capacity_kw": amount}]},
                    {"energy_budgets": [{"period": window, "energy_kwh": amount}]},
                ]
                changed_terms = {**self.create_resource_terms(), **generator.choice(limits), "if_version": version}
                self.put_resource(self.client.call_once, "change_capacity", resource_id, changed_terms, as_agent)
                time.sleep(random.uniform(0, 0.8))
            # The next period's schedule restores this window's capacity, so the rounds must close first.
            for round_id in round_ids:
                self.wait_for_outcome(round_id, deadline, organization_id)

    def raise_shared_pledge(self, round_id: str, deadline: float, pledge_id: str, resource_id: str) -> None:
        """Replaces a pledge with a slightly larger one. By then the increase may fit although the original does not."""
        terms = {"resource": resource_id, "escrow": "SHARED", "kw": 30}
        if self.submit_pledge(round_id, deadline, pledge_id, terms)["status"] == 200:
            sleep_until(deadline - random.uniform(1.2, 3))
            self.submit_pledge(
                round_id, deadline, f"{pledge_id}-replacement", {**terms, "kw": 32, "replaces": pledge_id}
            )

    def run_round(self, round_index):
        generator = random.Random(f"{self.seed}:{round_index}")
        home_id = generator.choice(self.organization_ids)
        name = f"{self.prefix}-round-{round_index}"
        round_id = f"{home_id}:{name}"
        deadline = choose_deadline()
        terms = self.create_round_terms(generator, round_index, home_id, deadline)
        if not self.open_round(round_id, terms):
            return

        audience = self.audiences[round_id]
        candidates = [each for each in self.resource_ids if get_organization_id(each) in audience]
        resource_ids = generator.choices(candidates, k=generator.randrange(6, 16))
        pledge_ids = [f"{get_organization_id(each)}:{name}-{index}" for index, each in enumerate(resource_ids)]
        for pledge_id, resource_id in zip(pledge_ids, resource_ids, strict=True):
            is_shared = generator.random() < (0.9 if resource_id.endswith(("0", "1", "4")) else 0.2)
            pledge = {"resource": resource_id, "escrow": "SHARED" if is_shared else "FIRM"}
            pledge["kw"] = generator.randrange(30, 80) if is_shared else generator.randrange(10, 45)
            if generator.random() < 0.4:
                pledge["condition"] = self.create_condition(generator, terms["target_kw"], pledge_ids, resource_ids)
            if "cap_kw" in terms:
                pledge.update(min_kw=generator.choice([1, pledge["kw"]]), price_per_mwh=generator.randrange(1, 90))
            self.spawn_task(self.run_pledge, round_id, deadline, pledge_id, pledge)
        for organization_id in audience:
            self.spawn_task(self.observe_round, round_id, deadline, organization_id)
        if generator.random() < 0.08:
            sleep_until(deadline + generator.choice([-2, 0, 0.03, 0.06]))
            self.cancel_round(round_id)

    def run_pledge(self, round_id, deadline, pledge_id, terms):
        generator = random.Random(pledge_id)

        def choose_send_time():
            intervals = [(-6, -0.5), (-0.15, 0.05), (1, 2)]
            return deadline + generator.uniform(*generator.choices(intervals, weights=[80, 16, 4])[0])

        sleep_until(choose_send_time())
        if generator.random() < 0.25:
            self.spawn_task(self.submit_pledge, round_id, deadline, pledge_id, terms)
        if generator.random() < 0.04:
            # Two bodies race for one name. At most one may take effect.
            self.spawn_task(self.submit_pledge, round_id, deadline, pledge_id, {**terms, "kw": terms["kw"] + 1})
        answer = self.submit_pledge(round_id, deadline, pledge_id, terms)
        self.read_pledge(round_id, pledge_id)
        draw = generator.random()
        if answer["status"] == 200 and draw < 0.24:
            sleep_until(choose_send_time())
            if draw < 0.12:
                self.call_as_agent(self.client.call, "withdraw_pledge", "DELETE", round_id, pledge_id)
            else:
                replacement = {**terms, "kw": generator.randrange(10, 80), "replaces": pledge_id}
                replacement.pop("min_kw", None)
                self.submit_pledge(round_id, deadline, f"{pledge_id}-replacement", replacement)
            self.read_pledge(round_id, pledge_id)
        is_repeated, repeat_time = generator.random() < 0.15, deadline + generator.uniform(0, 15)
        if answer["status"] == 200 and draw > 0.92:
            sleep_until(deadline + generator.uniform(0, 0.25))
            self.respond_to_effect(self.client.call, round_id, pledge_id, "DECLINED")
        if is_repeated:
            sleep_until(repeat_time)
            self.submit_pledge(round_id, deadline, pledge_id, terms)

    def respond_to_effect(
        self, call: Callable[..., dict], round_id: str, pledge_id: str, response: str, token: str | None = None
    ) -> dict:
        """By default the admin responds."""
        operation = "decline_effect" if response == "DECLINED" else "acknowledge_effect"
        arguments = (get_organization_id(pledge_id), "PUT", f"/v1/effects/{pledge_id}/response", {"response": response})
        return call(operation, *arguments, token, round=round_id, pledge=pledge_id)

    def call_as_agent(self, call, operation, method, round_id, pledge_id, body=None):
        organization_id = get_organization_id(pledge_id)
        path = get_pledge_path(round_id, pledge_id)
        token = self.agent_tokens[organization_id]
        return call(operation, organization_id, method, path, body, token, round=round_id, pledge=pledge_id)

    def submit_pledge(self, round_id, deadline, pledge_id, terms):
        def is_answered(entry):
            may_be_unannounced = entry["status"] == 404 and time.time() < deadline
            return entry["status"] not in UNKNOWN_RESULT_STATUSES and not may_be_unannounced

        def call(*arguments, **options):
            return self.client.call_until(is_answered, *arguments, **options)

        self.pledge_rounds[pledge_id] = round_id
        answer = self.call_as_agent(call, "submit_pledge", "PUT", round_id, pledge_id, terms)
        self.remember_name(answer)
        return answer

    def read_pledge(self, round_id, pledge_id):
        self.call_as_agent(self.client.call_once, "read_pledge", "GET", round_id, pledge_id)

    def wait_for_outcome(self, round_id: str, deadline: float, organization_id: str) -> None:
        sleep_until(deadline - 1)
        path = f"/v1/rounds/{round_id}?wait=PT4S"
        self.client.call_until(is_decided, "read_round", organization_id, "GET", path, round=round_id)

    def observe_round(self, round_id, deadline, organization_id):
        """Waits for the outcome, then asks other replicas, whose reads must be at least as new."""
        path = f"/v1/rounds/{round_id}"
        self.wait_for_outcome(round_id, deadline, organization_id)
        self.client.call_once("read_round", organization_id, "GET", path, round=round_id)
        self.client.call_once("read_round", organization_id, "GET", f"{path}?stale=true", round=round_id, stale=True)
        token = self.restricted_tokens[organization_id]
        self.client.call_once("read_round_as_agent", organization_id, "GET", path, None, token, round=round_id)
        resource_id = random.choice(
            [each for each in self.resource_ids if get_organization_id(each) == organization_id]
        )
        if random.random() < 0.2:
            self.read_resource(self.client.call_once, resource_id)

    def read_feed_page(self, call, operation, organization_id, cursor, replica_id=None):
        cluster = self.client.cluster
        replica_id = replica_id or random.choice(list(cluster.organizations[organization_id].replica_urls))
        # Release 0.3.0 refuses `include_warnings`.
        has_warnings = (cluster.get_max_rules_version(organization_id, replica_id) or 0) >= 4
        query = ({"include_warnings": "true"} if has_warnings else {}) | ({"after": cursor} if cursor else {})
        path = f"/v1/effects?{urlencode(query)}"
        entry = call(operation, organization_id, "GET", path, None, self.agent_tokens[organization_id], replica_id)
        return entry["response"].get("effects", []), entry["response"].get("next_cursor", cursor)

    def follow_feed(self, organization_id, is_finished):
        """Carries one cursor from replica to replica, and declines some effects, which must not free their capacity."""
        cursor = ""
        while not is_finished.wait(0.1):
            effects, cursor = self.read_feed_page(self.client.call_once, "follow_feed", organization_id, cursor)
            for effect in (each for each in effects if random.random() < 0.1):
                self.respond_to_effect(self.client.call_once, effect["round_id"], effect["id"], "DECLINED")
