"""Rounds whose windows pass during the run, and whose pledges are declined at any stage. It judges no response."""

import itertools
import random
import secrets
import time
from threading import Event

from client import format_time
from identifiers import get_organization_id
from timing import choose_deadline, sleep_until
from views import MIN_DELIVERY_SECONDS, is_window_too_short

# One kWh each millisecond, so that every amount of energy is an integer.
UNIT_KW = 3_600_000
QUARTER_HOUR_SECONDS = 900
WINDOW_SECONDS = [0.003, 0.03, 0.06, 0.12, 0.3, 8, 8, 8, 8, 8]
# Relative to the deadline: too early, while the round closes, and after its outcome.
DECLINE_INTERVALS_SECONDS = [(-2.5, -1.5), (-0.02, 0.08), (0, 0.3), (1.2, 4)]
MAX_FLUSH_ATTEMPTS = 3


class NoticeRounds:
    def __init__(self, workload) -> None:
        self.workload = workload
        self.client = workload.client
        self.organization_ids = workload.organization_ids
        self.operator_tokens = {each: secrets.token_hex(24) for each in self.organization_ids}
        self.first_quarter_hour = int(time.time()) // QUARTER_HOUR_SECONDS - 1
        self.round_ids: set[str] = set()
        self.flush_indexes = itertools.count()

    def get_resource_id(self, organization_id: str) -> str:
        return f"{organization_id}:{self.workload.prefix}-brief"

    def register_operators_and_resources(self) -> None:
        for organization_id, secret in self.operator_tokens.items():
            path, body = f"/v1/tokens/{self.workload.prefix}-operator", {"role": "OPERATOR", "secret": secret}
            self.client.call("create_token", organization_id, "PUT", path, body)
            terms = {**self.workload.create_resource_terms(), "capacity_kw": 250 * UNIT_KW}
            self.workload.register_resource(self.get_resource_id(organization_id), terms)

    def run_round(self, round_index: int) -> None:
        """Each organization has a plain pledge, and one whose condition a decline can make false."""
        workload, generator = self.workload, random.Random(f"{self.workload.seed}:notice:{round_index}")
        name, pledge_count = f"{workload.prefix}-notice-round-{round_index}", 2 * len(self.organization_ids)
        round_id, deadline = f"{generator.choice(self.organization_ids)}:{name}", choose_deadline()
        start, end = deadline - 1, deadline + generator.choice(WINDOW_SECONDS)
        terms = {
            "target_kw": UNIT_KW * generator.choice([1, 1, pledge_count - 2, pledge_count - 1]),
            "deadline": format_time(deadline),
            "window": {"start": format_time(generator.choice([start, max(start, end - 4)])), "end": format_time(end)},
            "grace": generator.choice(["PT0.001S", "PT0.2S", "PT3S"]),
        }
        self.round_ids.add(round_id)
        if not workload.open_round(round_id, terms):
            if not is_window_too_short(terms):
                return
            # Rules version 4 refuses the terms.
            home_only = {"audience": [get_organization_id(round_id)], "target_kw": UNIT_KW}
            extended = {"window": {**terms["window"], "end": format_time(end + MIN_DELIVERY_SECONDS)}}
            terms = terms | generator.choice([home_only, extended])
            round_id += "-valid"
            self.round_ids.add(round_id)
            if not workload.open_round(round_id, terms):
                return
        audience = workload.audiences[round_id]
        for organization_id in audience:
            pledge = {"resource": self.get_resource_id(organization_id), "escrow": "FIRM", "kw": UNIT_KW}
            other_id = generator.choice(audience)
            conditions = [
                {"requires_pledge": f"{other_id}:{name}-{generator.randrange(2)}"},
                {"requires_resource": self.get_resource_id(other_id), "min_kw": 2 * UNIT_KW},
                {"total_at_least_kw": UNIT_KW * generator.randrange(pledge_count - 2, pledge_count + 1)},
            ]
            for index, body in enumerate([pledge, {**pledge, "condition": generator.choice(conditions)}]):
                workload.spawn_task(self.run_pledge, round_id, deadline, f"{organization_id}:{name}-{index}", body)

    def run_pledge(self, round_id: str, deadline: float, pledge_id: str, terms: dict) -> None:
        workload, generator = self.workload, random.Random(pledge_id)
        organization_id = get_organization_id(pledge_id)
        if workload.submit_pledge(round_id, deadline, pledge_id, terms)["status"] != 200:
            return
        agent_token = workload.agent_tokens[organization_id]
        if generator.random() < 0.25:
            sleep_until(deadline + generator.uniform(*generator.choice(DECLINE_INTERVALS_SECONDS)))
            token = generator.choice([agent_token, self.operator_tokens[organization_id]])
            workload.respond_to_effect(self.client.call, round_id, pledge_id, "DECLINED", token)
        workload.wait_for_outcome(round_id, deadline, organization_id)
        if generator.random() < 0.3:
            workload.respond_to_effect(self.client.call, round_id, pledge_id, "ACKNOWLEDGED", agent_token)
        if "condition" in terms:
            self.wait_until_settled(round_id)
            workload.read_pledge(round_id, pledge_id)

    def wait_until_settled(self, round_id: str) -> None:
        arguments = ("read_round", get_organization_id(round_id), "GET", f"/v1/rounds/{round_id}")
        self.client.call_until(lambda entry: entry["response"].get("settled"), *arguments, round=round_id)

    def move_budget(self, organization_id: str, is_finished: Event) -> None:
        while not is_finished.wait(2):
            self.put_and_read_budget(organization_id)

    def put_and_read_budget(self, organization_id: str) -> None:
        """Puts a new period that covers the whole run, so its balance must count the commitments that were pruned."""
        workload, resource_id = self.workload, self.get_resource_id(organization_id)
        start = QUARTER_HOUR_SECONDS * (self.first_quarter_hour - random.randrange(50))
        budget = {"period": {"start": format_time(start), "end": format_time(start + 86_400)}, "energy_kwh": 10**10}
        version = workload.read_resource(self.client.call, resource_id)["response"].get("version", 0)
        terms = {**workload.resource_terms[resource_id], "energy_budgets": [budget], "if_version": version}
        workload.put_resource(self.client.call, "move_budget", resource_id, terms)
        workload.read_resource(self.client.call, resource_id)

    def read_declined_ids(self) -> set[str]:
        """Returns the declined pledges among those whose window can end during the run."""
        declined_ids = set()
        for pledge_id, round_id in self.workload.pledge_rounds.items():
            if round_id in self.round_ids:
                entry = self.workload.call_as_agent(self.client.call, "read_pledge", "GET", round_id, pledge_id)
                if entry["response"].get("effect_response") == "DECLINED":
                    declined_ids.add(pledge_id)
        return declined_ids

    def flush_streams(self) -> None:
        """Runs a last round at each home. Streams are ordered, so it follows every earlier decline and its notices."""
        for _ in range(MAX_FLUSH_ATTEMPTS):
            if self.open_last_rounds(f"{self.workload.prefix}-last-round-{next(self.flush_indexes)}"):
                return

    def open_last_rounds(self, name: str) -> bool:
        """Returns whether each home accepted a pledge of each organization. A refused pledge may use no stream."""
        workload, deadline, statuses = self.workload, choose_deadline(), set()
        window = {"start": format_time(deadline), "end": format_time(deadline + 60)}
        for home_id in self.organization_ids:
            round_id = f"{home_id}:{name}"
            self.round_ids.add(round_id)
            workload.open_round(round_id, {"target_kw": UNIT_KW, "deadline": format_time(deadline), "window": window})
            for organization_id in self.organization_ids:
                pledge = {"resource": self.get_resource_id(organization_id), "escrow": "FIRM", "kw": UNIT_KW}
                answer = workload.submit_pledge(round_id, deadline, f"{organization_id}:{name}-{home_id}", pledge)
                statuses.add(answer["status"])
        return statuses == {200}
