"""The client and the example agent against a running cluster of two organizations, whose directory is TROTH_DIR."""

import contextlib
import http.client
import json
import os
import secrets
import signal
import subprocess
import sys
import tempfile
import time
import unittest
from collections.abc import Callable, Iterator
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any
from unittest import mock

from troth import (
    ApiError,
    Client,
    EffectFeed,
    Federation,
    RoundFeed,
    UnknownResultError,
    VerificationError,
    verify_outcome,
    verify_pledge,
)
from troth.models import Condition, EscrowHolder, PledgeTerms, ResourceTerms

REPOSITORY_DIRECTORY = Path(__file__).parents[2]
TIMEOUT_SECONDS = 60


def create_name() -> str:
    return "py-" + secrets.token_hex(6)


def format_time(seconds_from_now: float) -> str:
    return (datetime.now(UTC) + timedelta(seconds=seconds_from_now)).isoformat()


def poll_feed(feed: EffectFeed, wait: float = 0) -> list[Any]:
    entries: list[Any] = []
    feed.poll(entries.append, entries.append, wait)
    return entries


def wait_until(is_satisfied: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not is_satisfied():
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition is false after {TIMEOUT_SECONDS} s")
        time.sleep(0.1)


@contextlib.contextmanager
def freeze_block_time() -> Iterator[None]:
    """No deadline passes meanwhile, if the replicas run with the Java tests' BlockTimeAgent."""
    freeze_file = Path(os.environ["TROTH_DIR"]) / "block-time-freeze"
    freeze_file.touch()
    try:
        yield
    finally:
        freeze_file.unlink()


@contextlib.contextmanager
def pause_replicas(replicas: list[dict[str, Any]]) -> Iterator[None]:
    try:
        for replica in replicas:
            os.kill(replica["pid"], signal.SIGSTOP)
        yield
    finally:
        for replica in replicas:
            os.kill(replica["pid"], signal.SIGCONT)


@contextlib.contextmanager
def intercept_first_response(transform_body: Callable[[bytes], bytes]) -> Iterator[None]:
    """Passes the next successful response through `transform_body`, after the server has executed the request."""
    read_body = http.client.HTTPResponse.read
    pending_transforms = [transform_body]

    def read_transformed_body(response: http.client.HTTPResponse, *limit: int) -> bytes:
        body = read_body(response, *limit)
        if b'"attestations"' in body:
            return body
        return pending_transforms.pop()(body) if pending_transforms and response.status == 200 else body

    with mock.patch.object(http.client.HTTPResponse, "read", read_transformed_body):
        yield
    assert not pending_transforms


def reset_connection(_body: bytes) -> bytes:
    raise ConnectionResetError


@unittest.skipUnless("TROTH_DIR" in os.environ, "TROTH_DIR does not name a running cluster")
class ClientTest(unittest.TestCase):
    def setUp(self) -> None:
        cluster = json.loads((Path(os.environ["TROTH_DIR"]) / "cluster.json").read_bytes())
        self.federation_file = cluster["federation_file"]
        self.federation = Federation.load(self.federation_file)
        self.home, self.participant = cluster["organizations"][:2]
        self.operator = Client(self.federation, self.home["id"], self.home["admin_token"])
        self.admin = Client(self.federation, self.participant["id"], self.participant["admin_token"])
        # The resource, its agent and its product share one name, which no other test uses.
        self.name = create_name()
        resource = self.admin.put_resource(self.name, {"capacity_kw": 100, "agents": [self.name], "product": self.name})
        self.resource_id = resource["id"]
        self.token = self.admin.create_token(self.name, "AGENT")
        self.agent = self.create_agent()
        self.terms: PledgeTerms = {"resource": self.resource_id, "kw": 40}

    def create_agent(self, **options: Any) -> Client:
        return Client(self.federation, self.participant["id"], self.token, **options)

    def open_round(self, deadline_seconds: float = 600, operator: Client | None = None) -> str:
        round_id = (operator or self.operator).open_round(
            create_name(),
            {
                "target_kw": 40,
                "product": self.name,
                "deadline": format_time(deadline_seconds),
                "window": {"start": format_time(3600), "end": format_time(7200)},
            },
        )["id"]
        wait_until(lambda: any(listed["id"] == round_id for listed in self.agent.list_undecided_rounds()))
        return round_id

    def get_holder_ids(self) -> list[str]:
        return [holder["pledge_id"] for holder in self.agent.get_resource(self.name).get("holders", [])]

    def test_clears_round_and_resumes_feed(self) -> None:
        with freeze_block_time():
            round_id = self.open_round(deadline_seconds=5)
            pledge = self.agent.submit_pledge(round_id, self.name, self.terms)
        outcome = self.agent.await_outcome(round_id, TIMEOUT_SECONDS)
        self.assertEqual((outcome["status"], outcome["committed_kw"]), ("FINALIZED", 40))
        with self.assertRaisesRegex(VerificationError, "committed_kw=40, expected 41"):
            verify_outcome(self.federation, {**outcome, "committed_kw": 41})

        feed = EffectFeed(self.agent, self.resource_id)
        self.assertEqual([(effect["id"], effect["kw"]) for effect in poll_feed(feed, wait=30)], [(pledge["id"], 40)])
        (commitment,) = self.agent.get_resource(self.name)["holders"]
        self.assertLessEqual(EscrowHolder.__required_keys__, set(commitment))
        other_replica = self.create_agent(urls=[self.participant["replicas"][2]["url"]])
        self.assertEqual(poll_feed(EffectFeed(other_replica, self.resource_id, feed.cursor)), [])
        claimed = self.agent.respond_to_effect(pledge["id"], "ACKNOWLEDGED", instance="a", valid_for=12.5)
        self.assertEqual(claimed["instance"], "a")
        with self.assertRaisesRegex(ApiError, "valid_for requires response=ACKNOWLEDGED"):
            self.agent.respond_to_effect(pledge["id"], "DECLINED", valid_for=12.5)
        self.agent.respond_to_effect(pledge["id"], "DECLINED", "inverter fault")
        self.assertEqual(self.agent.get_pledge(round_id, self.name)["effect_response"], "DECLINED")
        self.assertEqual([notice["reason"] for notice in poll_feed(feed)], ["DECLINED"])

    def test_resumes_round_feed_at_another_replica(self) -> None:
        round_id = self.open_round()
        updates: list[Any] = []
        feed = RoundFeed(self.agent, {"product": self.name, "window_start": format_time(0)})
        self.assertFalse(feed.poll(updates.append))
        self.operator.cancel_round(round_id)
        other_replica = self.create_agent(urls=[self.participant["replicas"][2]["url"]])
        RoundFeed(other_replica, {"product": self.name, "kind": "OUTCOME"}, feed.cursor).poll(updates.append, wait=30)
        self.assertEqual(
            [(update["id"], update["status"], update["target_kw"]) for update in updates],
            [(round_id, "OPEN", 40), (round_id, "ABORTED", 40)],
        )

    def test_refuses_name_that_addresses_another_route(self) -> None:
        for name in ("", ".", ".."):
            with self.subTest(name), self.assertRaisesRegex(ValueError, "not a valid name"):
                self.admin.get_resource(name)

    def test_names_constructor_argument_of_wrong_type(self) -> None:
        with self.assertRaisesRegex(TypeError, "Federation.load"):
            Client(self.federation_file, self.participant["id"], self.token)
        with self.assertRaisesRegex(TypeError, "token must be a str"):
            Client(self.federation, self.participant["id"], None)  # type: ignore[arg-type]

    def test_accepts_token_with_byte_order_mark(self) -> None:
        agent = Client(self.federation, self.participant["id"], f"\ufeff{self.token}\r\n")
        self.assertEqual(agent.get_resource(self.name)["id"], self.resource_id)

    def test_verifies_every_kind_of_term_and_abort(self) -> None:
        round_id = self.open_round()
        leaves: list[Condition] = [
            {"total_at_least_kw": 10**15},
            {"zone_total_at_least": {"zone": "north", "kw": 12}},
            {"participants_at_least": 13},
            {"requires_pledge": f"{self.home['id']}:p"},
            {"requires_pledge": f"{self.home['id']}:p", "min_kw": 14},
            {"requires_resource": f"{self.home['id']}:r", "min_kw": 0},
            {"requires_resource": f"{self.home['id']}:r", "min_kw": 15},
        ]
        condition: Condition = {
            "all_of": {
                "conditions": [{"any_of": {"conditions": leaves}}, {"at_least": {"count": 2, "conditions": leaves}}]
            }
        }
        terms: PledgeTerms = {**self.terms, "escrow": "SHARED", "condition": condition, "price_per_mwh": -5}
        first = self.agent.submit_pledge(round_id, create_name(), {**terms, "min_kw": 40})
        with self.assertRaisesRegex(VerificationError, "condition="):
            verify_pledge(self.federation, json.loads(json.dumps(first).replace('"min_kw": 15', '"min_kw": 1')))
        self.agent.submit_pledge(round_id, self.name, {**terms, "min_kw": 7, "replaces": first["id"]})
        self.assertEqual(self.agent.withdraw_pledge(round_id, self.name)["status"], "WITHDRAWN")
        with self.assertRaises(TimeoutError):
            self.agent.await_outcome(round_id, timeout=0.1)
        self.assertEqual(self.operator.cancel_round(round_id)["abort_reason"], "CANCELLED")

    def test_reports_refusal_as_definite(self) -> None:
        round_id = self.open_round()
        for name, kw, expected_code in (("../x?y", 1, "INVALID_ARGUMENT"), (self.name, 101, "INSUFFICIENT_CAPACITY")):
            with self.assertRaises(ApiError) as raised:
                self.agent.submit_pledge(round_id, name, {**self.terms, "kw": kw})
            self.assertEqual((raised.exception.code, raised.exception.retryable), (expected_code, False))

    def test_rejects_altered_response(self) -> None:
        round_id = self.open_round()
        self.agent.submit_pledge(round_id, self.name, self.terms)
        with (
            intercept_first_response(lambda body: body.replace(b'"kw":40', b'"kw":41')),
            self.assertRaisesRegex(VerificationError, "kw=40, expected 41"),
        ):
            self.agent.get_pledge(round_id, self.name)

    def test_applies_write_once_when_response_is_lost(self) -> None:
        round_id = self.open_round()
        with intercept_first_response(reset_connection):
            pledge = self.agent.submit_pledge(round_id, self.name, self.terms)
        self.assertEqual(self.get_holder_ids(), [pledge["id"]])
        with intercept_first_response(reset_connection):
            terms: ResourceTerms = {"capacity_kw": 90, "agents": [self.name], "product": self.name}
            self.assertEqual(self.admin.put_resource(self.name, terms, if_version=1)["version"], 2)

    def test_deletes_a_resource_and_creates_it_again(self) -> None:
        name = f"{self.name}-deleted"
        version = self.admin.put_resource(name, {"capacity_kw": 5})["version"]
        with self.assertRaisesRegex(ApiError, "^PERMISSION_DENIED"):
            self.agent.delete_resource(name, version)
        self.assertTrue(self.admin.delete_resource(name, version)["deleted"])
        resource = self.admin.put_resource(name, *self.admin.prepare_resource_update(name, {"capacity_kw": 7}))
        self.assertEqual((resource["capacity_kw"], resource["version"]), (7, 3))

    def test_never_undoes_another_write(self) -> None:
        with self.assertRaisesRegex(ApiError, "INVALID_STATE"):
            self.admin.put_resource(self.name, {"capacity_kw": 90})

        def lower_capacity_and_reset(body: bytes) -> bytes:
            self.agent.put_resource(self.name, *self.agent.prepare_resource_update(self.name, {"capacity_kw": 5}))
            return reset_connection(body)

        update = self.admin.prepare_resource_update(self.name, {"capacity_kw": 120})
        with intercept_first_response(lower_capacity_and_reset):
            resource = self.admin.put_resource(self.name, *update)
        self.assertEqual((resource["capacity_kw"], resource["agents"]), (5, [self.name]))
        resource = self.admin.put_resource(self.name, *self.admin.prepare_resource_update(self.name, {"zone": "north"}))
        self.assertEqual((resource["capacity_kw"], resource["ceiling"]["capacity_kw"]), (5, 120))
        with self.assertRaisesRegex(ApiError, "^INVALID_STATE"):
            self.admin.put_resource(self.name, *update)

    def test_lifts_no_limit_of_an_agent_by_accident(self) -> None:
        self.agent.put_resource(self.name, *self.agent.prepare_resource_update(self.name, {"capacity_kw": 5}))
        period = {"start": "2099-01-01T00:00:00Z", "end": "2099-01-02T00:00:00Z"}
        for changes in ({"agents": [self.name]}, {"energy_budgets": [{"period": period, "energy_kwh": 1}]}):
            with self.assertRaisesRegex(ValueError, "would also lift its agent's capacity_kw"):
                self.admin.prepare_resource_update(self.name, changes)
        update = self.admin.prepare_resource_update(self.name, {"capacity_kw": 6})
        self.assertEqual(self.admin.put_resource(self.name, *update)["capacity_kw"], 6)

    def test_takes_no_other_notation_of_the_ceiling_for_a_change(self) -> None:
        period = {"start": "2099-01-01T01:00:00+01:00", "end": "2099-01-02T01:00:00+01:00"}
        terms = {"agents": ["spare", self.name], "energy_budgets": [{"period": period, "energy_kwh": 9}]}
        self.admin.put_resource(self.name, *self.admin.prepare_resource_update(self.name, terms))
        lowered = {"energy_budgets": [{"period": period, "energy_kwh": 1}]}
        self.agent.put_resource(self.name, *self.agent.prepare_resource_update(self.name, lowered))

        for name, value in {**terms, "product": ""}.items():
            with self.subTest(name), self.assertRaisesRegex(ValueError, "would also lift its agent's energy_budgets"):
                self.admin.prepare_resource_update(self.name, {name: value})

    def test_keeps_agent_budget_if_repeated_time_has_microseconds(self) -> None:
        self.check_budget_is_kept({"start": "2099-01-01T00:00:00.000900+00:00", "end": "2099-01-02T00:00:00+00:00"})

    def test_keeps_agent_budget_if_repeated_time_has_lowercase_letters_and_leap_second(self) -> None:
        self.check_budget_is_kept({"start": "2099-06-30t00:00:00z", "end": "2099-06-30T23:59:60.5Z"})

    def check_budget_is_kept(self, period: Any) -> None:
        terms = {"energy_budgets": [{"period": period, "energy_kwh": 9}]}
        self.admin.put_resource(self.name, *self.admin.prepare_resource_update(self.name, terms))
        lowered = {"energy_budgets": [{"period": period, "energy_kwh": 1}]}
        resource = self.agent.put_resource(self.name, *self.agent.prepare_resource_update(self.name, lowered))
        self.assertEqual(resource["energy_budgets"][0]["energy_kwh"], 1)

        with self.assertRaisesRegex(ValueError, "would also lift its agent's energy_budgets"):
            self.admin.prepare_resource_update(self.name, terms)

    def test_sends_no_pledge_to_home_that_federation_file_lacks(self) -> None:
        round_id = self.open_round()
        document = json.loads(Path(self.federation_file).read_bytes())
        del document["organizations"][0]
        agent = Client(Federation(document), self.participant["id"], self.token)
        with self.assertRaisesRegex(ApiError, "does not list the home") as raised:
            agent.submit_pledge(round_id, self.name, self.terms)
        self.assertFalse(raised.exception.retryable)
        self.assertEqual(self.get_holder_ids(), [])

        self.agent.submit_pledge(round_id, self.name, self.terms)
        with self.assertRaises(UnknownResultError):
            agent.withdraw_pledge(round_id, self.name)
        self.assertEqual(self.agent.get_pledge(round_id, self.name)["status"], "WITHDRAWN")

    def test_reports_unknown_result_when_retry_is_unauthenticated(self) -> None:
        round_id = self.open_round()

        def revoke_token_and_reset(body: bytes) -> bytes:
            self.admin.revoke_token(self.name)
            return reset_connection(body)

        with intercept_first_response(revoke_token_and_reset), self.assertRaises(UnknownResultError) as raised:
            self.agent.submit_pledge(round_id, self.name, self.terms)
        self.assertIn("UNAUTHENTICATED", raised.exception.message)
        self.assertEqual(self.admin.get_pledge(round_id, self.name)["status"], "ACCEPTED")

    def test_lists_token_with_expiry(self) -> None:
        name = f"{self.name}-expiring"
        self.admin.create_token(name, "AUDITOR", expires_at="2099-01-01T01:00:00+01:00")

        (token,) = (each for each in self.admin.list_tokens() if each["name"] == name)
        self.assertRegex(token["expires_at"], r"^2099-01-01T00:00:00(\.000)?Z$")
        self.assertEqual(token.keys(), {"name", "role", "subject", "revoked", "expires_at"})

    def test_fails_over_from_paused_replica(self) -> None:
        round_id = self.open_round()
        with pause_replicas(self.participant["replicas"][:1]):
            self.assertEqual(self.create_agent().submit_pledge(round_id, self.name, self.terms)["status"], "ACCEPTED")

    def test_retries_long_poll_with_remaining_wait(self) -> None:
        self.agent.get_resource(self.name)  # Fetches the membership proof.
        request = http.client.HTTPConnection.request
        with (
            intercept_first_response(reset_connection),
            mock.patch.object(http.client.HTTPConnection, "request", autospec=True, side_effect=request) as spy,
        ):
            self.assertEqual(poll_feed(EffectFeed(self.agent, self.resource_id), wait=2), [])
        self.assertIn("&wait=", spy.call_args_list[0].args[2])
        self.assertNotIn("wait=", spy.call_args_list[-1].args[2])

    def test_does_not_trust_other_organization(self) -> None:
        agent = self.create_agent(urls=[self.home["replicas"][0]["url"]], timeout=2)
        with self.assertRaisesRegex(ApiError, "timed out") as raised:
            agent.get_resource(self.name)
        self.assertTrue(raised.exception.retryable)

    def test_example_agent_survives_restart(self) -> None:
        cursor_file = Path(self.enterContext(tempfile.TemporaryDirectory())) / "cursor"
        with freeze_block_time():
            round_id = self.open_round(deadline_seconds=8)
            with self.run_example_agent(cursor_file):
                wait_until(lambda: bool(self.get_holder_ids()))
        with self.run_example_agent(cursor_file):
            self.assertEqual(self.agent.await_outcome(round_id, TIMEOUT_SECONDS)["committed_kw"], 100)
            wait_until(lambda: "effect_response" in self.agent.get_round(round_id)["pledges"][0])
            wait_until(cursor_file.exists)
        [pledge] = self.agent.get_round(round_id)["pledges"]
        self.assertEqual(pledge["effect_response"], "ACKNOWLEDGED")

    def test_example_agent_serves_other_rounds_while_home_is_unreachable(self) -> None:
        cursor_file = Path(self.enterContext(tempfile.TemporaryDirectory())) / "cursor"
        self.open_round()
        with pause_replicas(self.home["replicas"]), self.run_example_agent(cursor_file):
            wait_until(cursor_file.exists)
            with freeze_block_time():
                round_id = self.open_round(deadline_seconds=8, operator=self.admin)
                wait_until(lambda: self.agent.get_round(round_id)["pledge_count"] > 0)
            self.assertEqual(self.agent.await_outcome(round_id, TIMEOUT_SECONDS)["status"], "FINALIZED")

    @contextlib.contextmanager
    def run_example_agent(self, cursor_file: Path) -> Iterator[None]:
        script = REPOSITORY_DIRECTORY / "examples/python/battery_agent.py"
        environment = {**os.environ, "TROTH_TOKEN": self.token, "PYTHONPATH": str(REPOSITORY_DIRECTORY / "python")}
        command = [sys.executable, script, self.federation_file, self.resource_id, cursor_file]
        with subprocess.Popen(command, env=environment) as process:
            try:
                yield
            finally:
                process.kill()
