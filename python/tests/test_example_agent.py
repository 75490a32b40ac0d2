"""The example agent against a mock client."""

import importlib.util
import logging
import queue
import tempfile
import threading
import unittest
from pathlib import Path
from typing import Any
from unittest import mock

from batch_mocks import forward_batches

from troth import ApiError, Client, UnknownResultError, VerificationError

TIMEOUT_SECONDS = 60
CURRENT_WINDOW = {"start": "2000-01-01T00:00:00Z", "end": "2999-01-01T00:00:00Z"}
ENDED_WINDOW = {"start": "2000-01-01T00:00:00Z", "end": "2000-01-02T00:00:00Z"}
END_OF_SCRIPT = SystemExit("the script has ended")

spec = importlib.util.spec_from_file_location("agent", Path(__file__).parents[2] / "examples/python/battery_agent.py")
assert spec is not None and spec.loader is not None
agent = importlib.util.module_from_spec(spec)
spec.loader.exec_module(agent)


def create_opening(round_id: str, product: str = "shed") -> dict[str, Any]:
    return {"id": round_id, "status": "OPEN", "product": product, "window": create_window(8, 10)}


def create_window(start_hour: int, end_hour: int) -> dict[str, str]:
    return {"start": f"2999-01-01T{start_hour:02}:00:00Z", "end": f"2999-01-01T{end_hour:02}:00:00Z"}


def create_effect(name: str, window: dict[str, str] = CURRENT_WINDOW) -> dict[str, Any]:
    return {"id": f"own:{name}", "round_id": "home:round", "resource": "own:battery", "kw": 1, "window": window}


def create_notice(name: str, reason: str) -> dict[str, Any]:
    return {**create_effect(name), "effect_id": f"own:{name}", "reason": reason, "issued": True, "remaining_kw": 0}


def create_page(cursor: str, *entries: dict[str, Any]) -> dict[str, Any]:
    return {
        "effects": [entry for entry in entries if "reason" not in entry],
        "notices": [entry for entry in entries if "reason" in entry],
        "next_cursor": cursor,
    }


class ExampleAgentTest(unittest.TestCase):
    def setUp(self) -> None:
        self.enterContext(mock.patch.object(agent, "logger", mock.create_autospec(logging.Logger, instance=True)))
        self.runner_logger = self.enterContext(mock.patch("troth._effect_requests.logger"))
        self.enterContext(mock.patch("troth._reader.logger"))
        self.enterContext(mock.patch("troth._schedule_state.logger"))
        self.cursor_file = Path(self.enterContext(tempfile.TemporaryDirectory())) / "cursor"
        self.actions: list[str] = []
        self.enterContext(
            mock.patch.multiple(
                agent.Inverter,
                on_scheduled=lambda _, effect: self.actions.append(f"schedule {effect['id']}"),
                on_stop=lambda _, effect_id: self.actions.append(f"cancel {effect_id}"),
            )
        )
        self.client = mock.create_autospec(Client, instance=True)
        self.client.get_resource.return_value = {"id": "own:battery", "product": "shed", "capacity_kw": 1}
        self.client.get_pledge.return_value = {}
        forward_batches(self.client)
        self.round_pages: queue.Queue[list[dict[str, str]]] = queue.Queue()
        self.addCleanup(self.round_pages.put, [])
        self.client.list_round_updates.side_effect = lambda *_: {"updates": self.round_pages.get(), "next_cursor": "1"}
        self.client.get_status.return_value = {"clock_time": "2001-01-01T00:00:00Z"}
        self.client.respond_to_effect.side_effect = self.respond_to_effect
        # No entry waits for a later page, however slow the machine is.
        self.enterContext(mock.patch("troth._effect_requests._MAX_BATCH_MILLIS", TIMEOUT_SECONDS * 1000))

    def respond_to_effect(self, effect_id: str, response: str, *_: object, **__: str) -> dict[str, Any]:
        self.actions.append(f"{response} {effect_id}")
        return {}

    def run_agent(self, pages: Any) -> None:
        """`pages` is a function, or the list of the results that follow the empty list of active effects."""
        script = mock.Mock(side_effect=pages if callable(pages) else [create_page(""), *pages])

        def list_effects(*arguments: Any, **options: Any) -> Any:
            # The read without a wait or options only checks the cursor before a decline, so it consumes no page.
            return script(*arguments, **options) if options or len(arguments) > 2 else create_page("")

        self.client.list_effects.side_effect = list_effects
        with self.assertRaisesRegex(SystemExit, "the script has ended"):
            agent.run_agent(self.client, self.client, "own:battery", self.cursor_file)

    def test_handles_effects_while_round_feed_does_not_answer(self) -> None:
        self.run_agent([create_page("1"), create_page("2", create_effect("a")), END_OF_SCRIPT])
        self.assertEqual(self.actions, ["ACKNOWLEDGED own:a", "schedule own:a"])

    def test_handles_effects_while_resource_cannot_be_read(self) -> None:
        self.client.get_resource.side_effect = ApiError("UNAVAILABLE", "timeout", retryable=True)
        self.run_agent([create_page("1", create_effect("a")), END_OF_SCRIPT])
        self.assertEqual(self.actions, ["ACKNOWLEDGED own:a", "schedule own:a"])

    def test_bounds_requests_to_lost_home_and_serves_others(self) -> None:
        round_ids = [*(f"lost:{index}" for index in range(5000)), "healthy:round"]
        self.round_pages.put([create_opening(round_id) for round_id in round_ids])
        released, served = threading.Event(), threading.Event()
        self.addCleanup(released.set)

        def submit_pledge(round_id: str, *_: Any) -> dict[str, str]:
            served.set() if round_id == "healthy:round" else released.wait(TIMEOUT_SECONDS)
            return {"status": "ACCEPTED"}

        def list_effects(*_: Any, **__: Any) -> None:
            self.assertTrue(served.wait(TIMEOUT_SECONDS))
            raise END_OF_SCRIPT

        self.client.submit_pledge.side_effect = submit_pledge
        self.run_agent(list_effects)
        self.assertLessEqual(self.client.submit_pledge.call_count, agent.MAX_REQUESTS_PER_HOME + 1)

    def test_repeats_unanswered_pledge_and_ignores_repeated_opening(self) -> None:
        self.enterContext(mock.patch.object(agent, "RETRY_INTERVAL_SECONDS", 0))
        self.round_pages.put([create_opening("home:round")] * 2)
        statuses = ["PENDING", "PENDING", "ACCEPTED"]
        accepted = threading.Event()

        def submit_pledge(*_: Any) -> dict[str, str]:
            status = statuses.pop(0)
            if not statuses:
                accepted.set()
            return {"status": status}

        def list_effects(*_: Any, **__: Any) -> None:
            self.assertTrue(accepted.wait(TIMEOUT_SECONDS))
            raise END_OF_SCRIPT

        self.client.submit_pledge.side_effect = submit_pledge
        self.run_agent(list_effects)
        self.assertEqual(self.client.submit_pledge.call_count, 3)

    def test_serves_new_round_ahead_of_refused_ones_with_current_capacity(self) -> None:
        executor = self.enterContext(mock.patch.object(agent, "ThreadPoolExecutor")).return_value
        self.enterContext(mock.patch.object(agent, "RETRY_INTERVAL_SECONDS", 0))
        self.client.submit_pledge.side_effect = UnknownResultError("OVERLOADED")
        pledger = agent.Pledger(self.client, self.client.get_resource("battery"), threading.Event(), Path())

        def run_task(index: int) -> None:
            function, *arguments = executor.submit.call_args_list[index].args
            function(*arguments)

        for index in range(100):
            pledger._handle_update(create_opening(f"home:{index}"))
        run_task(0)
        self.client.get_resource.return_value = {"product": "shed", "capacity_kw": 39}
        pledger._handle_update(create_opening("home:urgent"))
        run_task(1)

        round_id, _, terms = self.client.submit_pledge.call_args.args
        self.assertEqual((round_id, terms["kw"]), ("home:urgent", 39))

    def create_synchronous_pledger(self) -> Any:
        executor = self.enterContext(mock.patch.object(agent, "ThreadPoolExecutor")).return_value
        executor.submit.side_effect = lambda function, *arguments: function(*arguments)
        self.client.submit_pledge.return_value = {"status": "ACCEPTED"}
        resource = dict(self.client.get_resource("battery"))
        return agent.Pledger(self.client, resource, threading.Event(), self.cursor_file.parent)

    def test_follows_changed_product(self) -> None:
        pledger = self.create_synchronous_pledger()
        self.client.get_resource.return_value.update(product="charge", version=2)
        pledger._handle_update(create_opening("home:shed"))
        pledger._handle_update(create_opening("home:charge", "charge"))
        pledger._check_offers()
        self.assertEqual([call.args[0] for call in self.client.submit_pledge.call_args_list], ["home:charge"])

        self.client.get_resource.return_value.update(product="shed", version=3)
        pledger._check_offers()
        self.assertEqual(self.client.submit_pledge.call_args.args[0], "home:shed")

    def test_withdraws_pledge_that_raced_with_product_change(self) -> None:
        pledger = self.create_synchronous_pledger()
        accepted = {"status": "ACCEPTED", "other_product": True}
        self.client.submit_pledge.side_effect = lambda _, name, __: {**accepted, "id": f"own:{name}"}
        self.client.withdraw_pledge.return_value = {"status": "WITHDRAWN"}
        pledger._handle_update(create_opening("home:shed"))
        self.client.withdraw_pledge.assert_called_once_with(*self.client.submit_pledge.call_args.args[:2])

    def test_reads_no_resource_for_round_of_another_product(self) -> None:
        pledger = self.create_synchronous_pledger()
        self.client.get_resource.reset_mock()
        pledger._handle_update(create_opening("home:charge", "charge"))
        self.client.get_resource.assert_not_called()

    def test_shortens_poll_while_round_is_open(self) -> None:
        pledger = self.create_synchronous_pledger()
        page = {"updates": [create_opening("home:charge", "charge")], "next_cursor": "1"}
        self.client.list_round_updates.side_effect = [page, END_OF_SCRIPT]
        self.assertRaises(SystemExit, pledger.run)
        self.assertEqual(self.client.list_round_updates.call_args.args[2], 1)

    def test_offers_energy_that_another_round_has_locked(self) -> None:
        pledger = self.create_synchronous_pledger()
        holder = {"kw": 20, "window": create_window(0, 2), "escrow": "SHARED"}
        self.client.get_resource.return_value.update(
            capacity_kw=40,
            energy_balances=[{"period": create_window(1, 23), "remaining_kwh": 10}],
            holders=[holder, {**holder, "locked": True}, {**holder, "locked": True, "escrow": "FIRM"}],
        )
        pledger._handle_update(create_opening("home:round"))
        self.assertEqual(self.client.submit_pledge.call_args.args[2]["kw"], 15)

    def test_offers_free_shared_kw_if_lists_are_truncated_and_reads_it_again(self) -> None:
        pledger = self.create_synchronous_pledger()
        self.enterContext(mock.patch.object(agent, "RECHECK_INTERVAL_SECONDS", 0))
        resource = self.client.get_resource.return_value
        balance = {"period": create_window(1, 23), "remaining_kwh": 10}
        resource.update(capacity_kw=40, energy_balances=[balance], holders=[{}] * 1000, free_shared_kw=39)
        pledger._handle_update(create_opening("home:round"))
        self.client.get_resource.assert_called_with("battery", create_window(8, 10))
        for resource["free_shared_kw"] in (2, 5, 5):
            pledger._check_offers()
        self.assertEqual([call.args[2]["kw"] for call in self.client.submit_pledge.call_args_list], [39, 2, 5])

    def test_offers_at_most_max_kw(self) -> None:
        pledger = self.create_synchronous_pledger()
        self.client.get_resource.return_value.update(capacity_kw=40, free_shared_kw=40)
        pledger._handle_update({**create_opening("home:round"), "max_kw": 30})
        self.assertEqual(self.client.submit_pledge.call_args.args[2]["kw"], 30)

    def test_accepts_holder_without_round_id(self) -> None:
        self.assertFalse(agent.may_have_pledge({"holders": [{"committed": True}]}, "home:round"))

    def test_continues_to_read_round_feed_after_unexpected_error(self) -> None:
        pledger = self.create_synchronous_pledger()
        self.enterContext(mock.patch.object(agent, "RETRY_INTERVAL_SECONDS", 0))
        self.client.list_round_updates.side_effect = [KeyError("id"), END_OF_SCRIPT]
        self.assertRaises(SystemExit, pledger.run)

    def test_raises_offer_after_energy_is_released(self) -> None:
        pledger = self.create_synchronous_pledger()
        balance = {"period": create_window(1, 23), "remaining_kwh": 10}
        self.client.get_resource.return_value.update(capacity_kw=40, energy_balances=[balance])
        pledger._handle_update(create_opening("home:round"))
        for remaining_kwh in (10, 4, 30):
            balance["remaining_kwh"] = remaining_kwh
            pledger._check_offers()
        self.assertEqual([call.args[2]["kw"] for call in self.client.submit_pledge.call_args_list], [5, 15])

    def test_offers_what_holds_leave_and_raises_offer_after_their_release(self) -> None:
        pledger = self.create_synchronous_pledger()
        interval = {"window": create_window(9, 11), "capacity_kw": 40, "committed_kw": 2, "firm_kw": 1}
        self.client.get_resource.return_value.update(capacity_kw=40, escrow=[interval])
        pledger._handle_update(create_opening("home:round"))
        interval["firm_kw"] = 0
        pledger._check_offers()
        self.assertEqual([call.args[2]["kw"] for call in self.client.submit_pledge.call_args_list], [37, 38])

    def test_pledges_once_zone_is_corrected(self) -> None:
        pledger = self.create_synchronous_pledger()
        pledger._handle_update({**create_opening("home:round"), "zones": ["north"]})
        self.client.submit_pledge.assert_not_called()
        self.client.get_resource.return_value.update(zone="north", version=2)
        pledger._check_offers()
        self.client.submit_pledge.assert_called_once()

    def test_continues_from_revisions_of_earlier_run(self) -> None:
        pledger = self.create_synchronous_pledger()
        self.cursor_file.with_name("recorded").touch()
        accepted = {"id": "own:a", "status": "ACCEPTED", "kw": 50}
        withdrawn, refused = {**accepted, "status": "WITHDRAWN"}, {"status": "REFUSED", "kw": 60}
        cases: list[tuple[list[dict[str, Any]], list[str | None]]] = [
            ([withdrawn, accepted, refused], ["own:a"]),
            ([refused], [None]),
            ([{**withdrawn, "id": "own:recorded"}], [None]),
            ([withdrawn], []),
            ([withdrawn, {**accepted, "kw": 39}], []),
            ([{**accepted, "change_pending": True}], []),
            ([{**accepted, "status": "PENDING"}], []),
            ([{**refused, "kw": 39}], []),
        ]
        for revisions, expected_replaced_ids in cases:
            with self.subTest(revisions=revisions):
                self.client.submit_pledge.reset_mock()
                self.client.get_pledge.side_effect = [*revisions, ApiError("NOT_FOUND", "no pledge", retryable=False)]
                pledger._revise_pledge("home:round", {"kw": 39})
                calls = self.client.submit_pledge.call_args_list
                self.assertEqual([call.args[2].get("replaces") for call in calls], expected_replaced_ids)

    def test_offers_least_capacity_in_window(self) -> None:
        pledger = self.create_synchronous_pledger()
        cases: list[tuple[dict[str, Any], int]] = [
            ({"schedule": [{"window": create_window(9, 11), "capacity_kw": 20}]}, 20),
            ({"schedule": [{"window": create_window(9, 11), "capacity_kw": 60}]}, 40),
            ({"schedule": [{"window": create_window(8, 10), "capacity_kw": 60}]}, 60),
            ({"schedule": [{"window": create_window(10, 11), "capacity_kw": 0}]}, 40),
            ({"energy_balances": [{"period": create_window(0, 23), "remaining_kwh": 31}]}, 15),
        ]
        for index, (limits, expected_kw) in enumerate(cases):
            with self.subTest(limits=limits):
                self.client.get_resource.return_value = {"product": "shed", "capacity_kw": 40, **limits}
                pledger._handle_update(create_opening(f"home:{index}"))
                self.assertEqual(self.client.submit_pledge.call_args.args[2]["kw"], expected_kw)

    def test_never_schedules_effect_whose_condition_is_lost(self) -> None:
        self.client.get_pledge.return_value = {"condition_lost": True}
        pages = [create_page("1", create_effect("a")), create_page("2", create_notice("a", "CONDITION_LOST"))]
        self.run_agent([*pages, END_OF_SCRIPT])
        self.assertEqual(self.actions, ["cancel own:a", "DECLINED own:a"] * 2)

    def test_discards_corrupt_cursor(self) -> None:
        for content in (bytes(4096), b"x" * 4096, b"\xff"):
            with self.subTest(content=content[:4]):
                self.cursor_file.write_bytes(content)
                self.run_agent([END_OF_SCRIPT])
                self.assertEqual(self.client.list_effects.call_args.args[1], "")

    def test_reports_unverifiable_ended_effect_and_continues(self) -> None:
        self.client.get_pledge.side_effect = [{}, VerificationError("unknown home")]
        self.run_agent([create_page("1", create_effect("old", ENDED_WINDOW), create_effect("a")), END_OF_SCRIPT])
        self.assertEqual(self.actions, ["ACKNOWLEDGED own:a", "schedule own:a"])
        self.assertIn("own:old", self.runner_logger.error.call_args.args)

    def test_declines_unverifiable_effect(self) -> None:
        self.client.get_pledge.side_effect = VerificationError("unknown home")
        self.run_agent([create_page("1", create_effect("a")), END_OF_SCRIPT])
        self.assertEqual(self.actions, ["cancel own:a", "DECLINED own:a"])

    def test_declines_effect_of_former_product(self) -> None:
        self.client.get_pledge.side_effect = [{"product": "charge"}, {"product": "shed"}]
        self.run_agent([create_page("1", create_effect("a"), create_effect("b")), END_OF_SCRIPT])
        self.assertEqual(self.actions, ["cancel own:a", "ACKNOWLEDGED own:b", "schedule own:b", "DECLINED own:a"])

    def test_keeps_effect_in_file_until_it_is_handled(self) -> None:
        self.client.respond_to_effect.side_effect = UnknownResultError("timeout")
        self.run_agent([create_page("1"), create_page("2", create_effect("a")), END_OF_SCRIPT])
        self.assertEqual(self.actions, [])
        self.assertRegex(self.cursor_file.read_text(), '^2\neffect ACKNOWLEDGING .*"own:a"')

    def test_declines_only_ended_effect_that_has_no_response(self) -> None:
        self.client.get_pledge.side_effect = [{"effect_response": "ACKNOWLEDGED"}, {}]
        page = create_page("1", create_effect("done", ENDED_WINDOW), create_effect("missed", ENDED_WINDOW))
        self.run_agent([page, END_OF_SCRIPT])
        self.assertEqual(self.actions, ["DECLINED own:missed"])

    def test_never_schedules_effect_whose_decline_is_in_later_page(self) -> None:
        self.client.respond_to_effect.side_effect = ApiError("INVALID_STATE", "declined", retryable=False)
        self.run_agent([create_page("1", create_effect("a")), END_OF_SCRIPT])
        self.assertEqual(self.actions, ["cancel own:a"])

    def test_cancels_nothing_for_warning_of_any_reason(self) -> None:
        reasons = ["HOME_UNREACHABLE", "UNACKNOWLEDGED", "CONDITION_AT_RISK", "TARGET_AT_RISK", "CLEARED", "NEWER"]
        warning = {"effect_id": "own:a", "window": CURRENT_WINDOW, "target_kw": 2, "unconfirmed_organizations": []}
        page = {**create_page("1", create_effect("a")), "warnings": [{**warning, "reason": name} for name in reasons]}
        self.run_agent([page, END_OF_SCRIPT])
        self.assertEqual(self.actions, ["ACKNOWLEDGED own:a", "schedule own:a"])
        self.assertEqual([call.args[2] for call in agent.logger.warning.call_args_list], reasons)

    def test_acts_on_each_kind_of_notice(self) -> None:
        notices = [
            create_notice("a", "DECLINED"),
            create_notice("b", "CONDITION_LOST"),
            create_notice("c", "TARGET_LOST"),
        ]
        self.run_agent([create_page("1", create_effect("a"), *notices), END_OF_SCRIPT])
        self.assertEqual(self.actions, ["cancel own:a", "cancel own:b", "DECLINED own:b"])
