"""Sends any number of items in batches, until each has a definite result. Java's `BatchCall` is the same."""

import json
import threading
import time
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import Any, TypeVar

from ._transport import Backoff, Request, Transport, create_timeout_error, is_refusal, qualify_refusal
from .errors import ApiError, TrothError, UnknownResultError, VerificationError

_MAX_BATCH_SIZE = 1_000
_MAX_BATCH_BYTES = 512 << 10
_BATCH_THREAD_COUNT = 4
_SINGLE_THREAD_COUNT = 16
# Release 0.5.0 has no route for batches. The other refusals may concern only one item.
_FALLBACK_REFUSALS = ("NOT_FOUND", "INVALID_ARGUMENT", "TOO_LARGE")
_RESPONSE_ERRORS = (TrothError, AttributeError, LookupError, TypeError, ValueError)

JsonObject = Mapping[str, Any]
T = TypeVar("T")


class BatchMethod(ABC):
    """One kind of batch, and the single call that each of its items equals."""

    target: str
    field_name: str
    is_write = True
    final_refusals: Collection[str] = ()

    @abstractmethod
    def create_single_request(self, item: JsonObject) -> Request: ...

    @abstractmethod
    def convert_single_response(self, item: JsonObject, response: dict[str, Any]) -> Any:
        """Returns the item's result. Raises if the response cannot be verified."""

    @abstractmethod
    def create_converter(self, response: dict[str, Any]) -> Callable[[JsonObject, dict[str, Any]], Any]:
        """Returns the equivalent of `convert_single_response` for the elements of `response["results"]`."""

    def is_provisional(self, result: Any) -> bool:
        """Returns whether a repetition can improve `result`."""
        return False

    def get_group(self, item: JsonObject) -> str:
        """Items of one group are sent together, so that a slow group delays few others."""
        return ""


@dataclass(slots=True)
class _Item:
    value: JsonObject
    text: str
    # Until it is final: the last provisional result, or None.
    result: Any = None
    is_final: bool = False
    last_failure: str = "no attempt was made"
    may_have_executed: bool = False
    needs_single_call: bool = False


class BatchCall:
    """One call of a `BatchMethod`. It ends once no item has got its result for `timeout` seconds."""

    def __init__(self, transport: Transport, method: BatchMethod, timeout: float) -> None:
        self._transport = transport
        self._method = method
        self._timeout = timeout
        self._deadline = 0.0

    def run(self, values: Iterable[JsonObject]) -> list[Any]:
        """Returns a result or a `TrothError` for each value. It sends nothing if one cannot be encoded as JSON."""
        encode = json.JSONEncoder(separators=(",", ":")).encode
        items = [_Item(value, encode(value)) for value in values]
        unfinished = sorted(items, key=lambda item: self._method.get_group(item.value))
        self._extend_deadline()
        backoff = Backoff()
        while True:
            batches = _split_items(item for item in unfinished if not item.needs_single_call)
            _run_concurrently(self._send_batch, list(batches), _BATCH_THREAD_COUNT)
            singles = [item for item in unfinished if item.needs_single_call]
            _run_concurrently(self._send_single, singles, _SINGLE_THREAD_COUNT)
            unfinished = [item for item in unfinished if not item.is_final]
            if not unfinished or time.monotonic() >= self._deadline:
                break
            backoff.sleep(self._deadline)
        for item in unfinished:
            message = f"no result within timeout={self._timeout} s; last failure: {item.last_failure}"
            item.result = item.result or create_timeout_error(message, self._method.is_write)
        return [item.result for item in items]

    def _extend_deadline(self) -> None:
        self._deadline = time.monotonic() + self._timeout

    def _send_batch(self, items: Sequence[_Item]) -> None:
        if time.monotonic() >= self._deadline:
            return
        method = self._method
        body = f'{{"{method.field_name}":[{",".join(item.text for item in items)}]}}'.encode()
        request = Request("POST", method.target, "results", body, is_read_only_post=not method.is_write)
        try:
            reply = self._transport.fetch_reply(request, self._deadline)
        except ApiError as timeout:
            self._record_failure(items, timeout.message)
            return
        for item in items if reply.has_earlier_attempt else ():
            item.may_have_executed = True
        if not reply.refusal:
            self._apply_response(items, reply.document)
        elif reply.refusal.code in _FALLBACK_REFUSALS:
            for item in items:
                item.needs_single_call = True
        else:
            for item in items:
                self._apply_error(item, reply.refusal)

    def _apply_response(self, items: Sequence[_Item], response: dict[str, Any]) -> None:
        results = response["results"]
        if not isinstance(results, list) or len(results) != len(items):
            self._record_failure(items, f"the response does not have {len(items)} results")
            self._transport.skip_replica()
            return
        convert = self._method.create_converter(response)
        unavailable_count = 0
        for item, result in zip(items, results, strict=True):
            match result:
                case {"error": {"code": str(code), "message": str(message), "retryable": bool(retryable)}}:
                    unavailable_count += code == "UNAVAILABLE"
                    self._apply_error(item, ApiError(code, message, retryable))
                case _:
                    self._apply_result(item, convert, result)
        if unavailable_count == len(items):
            self._transport.skip_replica()
        elif any(item.is_final for item in items):
            self._extend_deadline()

    def _send_single(self, item: _Item) -> None:
        if time.monotonic() >= self._deadline:
            return
        try:
            request = self._method.create_single_request(item.value)
        except (LookupError, TypeError, ValueError) as error:
            self._apply_error(item, ApiError("INVALID_ARGUMENT", f"the item is malformed: {error!r}", retryable=False))
            return
        try:
            reply = self._transport.fetch_reply(request, self._deadline, may_have_executed=item.may_have_executed)
        except ApiError as timeout:
            self._record_failure([item], timeout.message)
            return
        item.may_have_executed = reply.has_earlier_attempt
        if reply.refusal:
            self._apply_error(item, reply.refusal)
        else:
            self._apply_result(item, self._method.convert_single_response, reply.document)
        if item.is_final:
            self._extend_deadline()

    def _apply_result(self, item: _Item, convert: Callable[[JsonObject, dict[str, Any]], Any], response: Any) -> None:
        item.may_have_executed = self._method.is_write
        try:
            item.result = convert(item.value, response)
            item.is_final = not self._method.is_provisional(item.result)
        except _RESPONSE_ERRORS as error:
            message = f"the response cannot be verified: {error!r}"
            if self._method.is_write:
                item.result = UnknownResultError(message)
            else:
                item.result = error if isinstance(error, TrothError) else VerificationError(message)
            item.is_final = True

    def _apply_error(self, item: _Item, error: ApiError) -> None:
        # After an outage, the round's announcement may be late.
        if error.code == "UNKNOWN_ROUND" and (error.retryable or item.may_have_executed):
            item.last_failure = str(error)
        elif is_refusal(error):
            item.result = qualify_refusal(error, item.may_have_executed, self._method.final_refusals)
            item.is_final = True
        else:
            self._record_failure([item], str(error))

    def _record_failure(self, items: Iterable[_Item], description: str) -> None:
        for item in items:
            item.last_failure, item.may_have_executed = description, self._method.is_write


def _split_items(items: Iterable[_Item]) -> Iterator[list[_Item]]:
    batch: list[_Item] = []
    batch_bytes = 0
    for item in items:
        if batch and (len(batch) == _MAX_BATCH_SIZE or batch_bytes + len(item.text) > _MAX_BATCH_BYTES):
            yield batch
            batch, batch_bytes = [], 0
        batch.append(item)
        batch_bytes += len(item.text)
    if batch:
        yield batch


def _run_concurrently(function: Callable[[T], None], arguments: Sequence[T], thread_count: int) -> None:
    """The calling thread takes part, so it needs no other. After an exception, no further call begins."""
    queue = deque(arguments)
    failures: list[BaseException] = []

    def drain_queue() -> None:
        try:
            while True:
                try:
                    argument = queue.popleft()
                except IndexError:
                    return
                function(argument)
        except BaseException as failure:  # noqa: BLE001 (the calling thread raises it)
            queue.clear()
            failures.append(failure)

    threads = []
    with suppress(RuntimeError):  # The process is at its limit on threads, or is shutting down.
        for _ in range(min(thread_count, len(arguments)) - 1):
            thread = threading.Thread(target=drain_queue, name="troth-batch", daemon=True)
            thread.start()
            threads.append(thread)
    drain_queue()
    while threads and not failures:
        threads.pop().join()
    if failures:
        raise failures[0]
