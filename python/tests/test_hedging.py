"""Hedged connection attempts. The connections are mocks."""

import threading
import unittest
from unittest import mock

from troth._hedging import connect_with_hedge


class HedgingTest(unittest.TestCase):
    def test_starts_no_second_attempt_after_a_prompt_first(self) -> None:
        connect_first, connect_second = mock.Mock(), mock.Mock()

        self.assertEqual(connect_with_hedge(connect_first, connect_second, 3600), (connect_first.return_value, False))
        connect_second.assert_not_called()

    def test_uses_the_second_connection_and_closes_a_late_first(self) -> None:
        resumed, closed = threading.Event(), threading.Event()
        late_connection, connect_second = mock.Mock(close=closed.set), mock.Mock()

        result = connect_with_hedge(lambda: resumed.wait() and late_connection, connect_second, 0)
        resumed.set()

        self.assertEqual(result, (connect_second.return_value, True))
        self.assertTrue(closed.wait(60))
        connect_second.return_value.close.assert_not_called()

    def test_waits_for_the_first_attempt_if_the_second_fails(self) -> None:
        failed, connection = threading.Event(), mock.Mock()

        def refuse_connection() -> mock.Mock:
            failed.set()
            raise ConnectionRefusedError

        result = connect_with_hedge(lambda: failed.wait() and connection, refuse_connection, 0)

        self.assertEqual(result, (connection, False))

    def test_raises_the_error_of_the_first_attempt_if_both_fail(self) -> None:
        with self.assertRaises(TimeoutError):
            connect_with_hedge(mock.Mock(side_effect=TimeoutError), mock.Mock(side_effect=ConnectionRefusedError), 0)

    def test_connects_if_no_thread_can_start(self) -> None:
        connect_first = mock.Mock()
        with mock.patch("threading.Thread.start", side_effect=RuntimeError):
            self.assertEqual(connect_with_hedge(connect_first, mock.Mock(), 0), (connect_first.return_value, False))
