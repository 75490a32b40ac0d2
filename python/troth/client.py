"""The API of one organization."""

import copy
import os
import secrets
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from functools import partial
from typing import Any, Self, cast

from ._batch import BatchCall, BatchMethod
from ._batch_methods import GetPledges, ReportDeliveries, RespondToEffects, SubmitPledges, get_home_id
from ._ca_trust import CaTrust
from ._membership import MembershipGuard
from ._proofs import BatchCache
from ._schedule_state import parse_millis
from ._transport import CLOSED_ROUND_REFUSALS, CREATION_REFUSALS, PLEDGE_REFUSALS, Request, Transport, build_target
from .errors import ApiError, UnknownResultError, VerificationError
from .federation import Federation
from .models import (
    DeclineResult,
    DeliveryReport,
    DeliveryResult,
    EffectPage,
    EffectResponse,
    EffectResponseRequest,
    EffectResponseResult,
    Pledge,
    PledgeLookup,
    PledgeRequest,
    PledgeTerms,
    Resource,
    ResourceTerms,
    Retirement,
    Role,
    Round,
    RoundFilter,
    RoundTerms,
    RoundUpdatePage,
    Token,
    Window,
)
from .receipts import (
    normalize_terms,
    require_equal,
    verify_abandonment,
    verify_admission,
    verify_outcome,
    verify_pledge,
    verify_refusal,
)
from .registry import RegistryClient

_MAX_WAIT_SECONDS = 60.0
_DECIDED_STATUSES = ("FINALIZED", "ABORTED", "ABANDONED")


class Client:
    """A thread-safe client that fails over between replicas and verifies the receipts of pledges and outcomes.

    Each method repeats its request for up to `timeout` seconds. A write raises `UnknownResultError` if it may take
    effect, and another `ApiError` only if it has none. A read raises `ApiError` or `VerificationError`.

    A method that takes many items sends them in concurrent batches, so they execute in no guaranteed order. It returns
    a list in the items' order, which has each item's error in place of raising it. It ends once no item has got a
    result for `timeout` seconds.

    `urls` replaces the URLs of the federation file. A replica that is silent for a tenth of `failover_timeout` seconds
    is compared with the others. One that does not complete a TLS handshake within the whole of it is skipped.

    With `check_membership=False`, the client reaches a replica while no majority confirms the members, but sends its
    token to a removed replica too. Use it only with the URL of a known member. See journal/sdk-trust-anchors.md.

    The client stores its organization's key history in `state_directory`, so that it still knows a removed replica
    after a restart. The default is `$XDG_STATE_HOME/troth`, or else `~/.local/state/troth`. If it cannot, each call
    raises PERMISSION_DENIED. `allow_unwritable_state=True` lifts that, and lets the next process send its token to a
    removed replica. Use it only if the organization replaces its CA at each removal.
    """

    def __init__(
        self,
        federation: Federation,
        organization_id: str,
        token: str,
        *,
        urls: Sequence[str] | None = None,
        timeout: float = 30.0,
        failover_timeout: float = 1.0,
        check_membership: bool = True,
        state_directory: str | os.PathLike[str] | None = None,
        allow_unwritable_state: bool = False,
    ) -> None:
        if not isinstance(federation, Federation):
            raise TypeError(f"federation must come from Federation.load(path), but is a {type(federation).__name__}")
        if timeout <= 0 or failover_timeout <= 0:
            raise ValueError(f"timeout={timeout} and failover_timeout={failover_timeout} must be positive")
        trust = CaTrust(federation, organization_id)
        urls = federation.get_urls(organization_id) if urls is None else urls
        create_guard = (
            partial(
                MembershipGuard,
                federation,
                organization_id,
                state_directory,
                not allow_unwritable_state,
                timeout,
                trust.apply_proof,
            )
            if check_membership
            else None
        )
        self._transport = Transport(urls, token, trust, failover_timeout, create_guard)
        self._federation = copy.deepcopy(federation)
        self._organization_id = organization_id
        self._timeout = timeout

    def close(self) -> None:
        """Closes the idle connections. A later call opens a new one."""
        self._transport.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    @property
    def registry(self) -> RegistryClient:
        """The calls that concern the registry and the meters."""
        return RegistryClient(self._send_request)

    def put_resource(
        self, name: str, terms: ResourceTerms, if_version: int = 0, *, meter_ids: Sequence[str] = ()
    ) -> Resource:
        """Sets all of a resource's terms if it has `if_version`, which is 0 before it exists.

        Otherwise it raises INVALID_STATE, unless the terms are equal. So no attempt can undo another write.
        Up to 1,000 `meter_ids` are leased first, and ID_CONFLICT names the resource that holds one.
        """
        body = {**terms, "if_version": if_version or 0, **({"meter_ids": meter_ids} if meter_ids else {})}
        return cast(Resource, self._send_request(Request("PUT", build_target("resources", name), "id", body)))

    def prepare_resource_update(self, name: str, changes: ResourceTerms) -> tuple[ResourceTerms, int]:
        """Returns the resource's current terms with `changes` applied, and its version, to pass to `put_resource`.

        An admin's changes apply to the ceiling, and an agent's to the terms in force. Raises ValueError if an admin's
        put would also lift an agent's limit that it does not change.
        """
        resource = self.get_resource(name)
        current: ResourceTerms = resource
        if "ceiling" in resource:
            status = self.get_status()
            current = resource["ceiling"] if status["caller"]["role"] == "ADMIN" else resource
        terms = {key: value for key, value in current.items() if key in ResourceTerms.__annotations__}
        edited = {**terms, **changes}
        if current is not resource:
            _require_agent_limits_kept(resource, terms, edited)
        return cast(ResourceTerms, edited), resource["version"]

    def get_status(self) -> dict[str, Any]:
        """Returns the status of one replica, and the token's `caller`."""
        return cast(dict[str, Any], self._send_request(Request("GET", build_target("status"), "caller")))

    def delete_resource(self, name: str, if_version: int) -> Resource:
        """Deletes a resource that has `if_version`. Raises CAPACITY_IN_USE while it is pledged or committed."""
        target = build_target("resources", name, if_version=str(if_version))
        return cast(Resource, self._send_request(Request("DELETE", target, "id")))

    def get_resource(self, name: str, window: Window | None = None) -> Resource:
        """With `window`, the result has `free_kw` and `free_shared_kw` for it."""
        query = {"start": window["start"], "end": window["end"]} if window else {}
        return cast(Resource, self._send_request(Request("GET", build_target("resources", name, **query), "id")))

    def create_token(
        self,
        name: str,
        role: Role,
        subject: str | None = None,
        secret: str | None = None,
        expires_at: str | None = None,
    ) -> str:
        """Registers a token and returns its secret. Supply `secret` to be able to repeat the call."""
        secret = secret or secrets.token_urlsafe(32)
        body = {"role": role, "subject": subject, "secret": secret, "expires_at": expires_at}
        token = self._send_request(Request("PUT", build_target("tokens", name), "name", body, CREATION_REFUSALS))
        if token.get("revoked") or token.get("expired"):
            state = "is revoked" if token.get("revoked") else "has expired"
            raise ApiError("ID_CONFLICT", f"token name={name} {state}; use another name and secret", retryable=False)
        return secret

    def list_tokens(self) -> Iterator[Token]:
        """Yields every token in name order, without its secret."""
        return self._list_collection("tokens")

    def revoke_token(self, name: str) -> None:
        self._send_request(Request("DELETE", build_target("tokens", name), "name"))

    def retire_organization(self, organization_id: str, reason: str, *, force: bool = False) -> Retirement:
        """Repeat it until the state is RETIRED. With its own id, the organization leaves. Neither can be undone."""
        target = build_target("organizations", organization_id, "retire")
        return cast(Retirement, self._send_request(Request("POST", target, "id", {"reason": reason, "force": force})))

    def open_round(self, name: str, terms: RoundTerms) -> Round:
        response = self._send_request(Request("PUT", build_target("rounds", name), "id", terms, CREATION_REFUSALS))
        with _report_failure_as_unknown():
            return self._verify_round(f"{self._organization_id}:{name}", response)

    def cancel_round(self, round_id: str) -> Round:
        target = build_target("rounds", round_id, "cancel")
        response = self._send_request(Request("POST", target, "id", None, CLOSED_ROUND_REFUSALS))
        with _report_failure_as_unknown():
            return self._verify_round(round_id, response)

    def end_round(self, round_id: str, reason: str, at: str | None = None) -> Round:
        """Stands a finalized round down at the RFC 3339 time `at`, or now. Repeating the call is safe."""
        target = build_target("rounds", round_id, "end")
        response = self._send_request(Request("POST", target, "id", {"reason": reason, "at": at}))
        with _report_failure_as_unknown():
            return self._verify_round(round_id, response)

    def get_round(self, round_id: str, wait: float = 0, after: str = "") -> Round:
        """Returns the round with one page of its pledges, after waiting up to `wait` seconds for its outcome."""
        response = self._send_request(Request("GET", build_target("rounds", round_id, after=after), "id"), wait)
        return self._verify_round(round_id, response)

    def await_outcome(self, round_id: str, timeout: float) -> Round:
        """Returns the decided round, or raises `TimeoutError` if it is undecided after `timeout` seconds."""
        deadline = time.monotonic() + timeout
        while True:
            current_round = self.get_round(round_id, wait=max(0, deadline - time.monotonic()))
            if current_round["status"] in _DECIDED_STATUSES:
                return current_round
            if time.monotonic() >= deadline:
                raise TimeoutError(f"round {round_id} is {current_round['status']} after timeout={timeout} s")

    def list_undecided_rounds(self) -> Iterator[Round]:
        return self._list_collection("rounds")

    def _list_collection(self, collection: str, **query: str) -> Iterator[Any]:
        cursor = ""
        while True:
            page = self._send_request(Request("GET", build_target(collection, after=cursor, **query), collection))
            yield from page[collection]
            if not (cursor := page.get("next_cursor")):
                return

    def list_round_updates(
        self, round_filter: RoundFilter | None = None, after: str = "", wait: float = 0
    ) -> RoundUpdatePage:
        """Returns one page of the round feed. Without `after`, the feed starts with the open rounds."""
        query = {name: "true" if value is True else cast(str, value) for name, value in (round_filter or {}).items()}
        target = build_target("round-updates", after=after, **query)
        return cast(RoundUpdatePage, self._send_request(Request("GET", target, "updates"), wait))

    def submit_pledge(self, round_id: str, name: str, terms: PledgeTerms) -> Pledge:
        """Returns the pledge once the home has accepted it. `name` is the idempotency key.

        A `PENDING` result means that the timeout elapsed first: the capacity is held, so repeat the call.
        """
        self._require_home_keys(get_home_id({"round_id": round_id}))
        request = Request("PUT", _build_pledge_target(round_id, name), "status", terms, PLEDGE_REFUSALS)
        pledge = self._await_home_answer(request, lambda response: response["status"] == "PENDING")
        with _report_failure_as_unknown():
            require_equal(normalize_terms(pledge), normalize_terms(terms))
            return self._verify_pledge(round_id, name, pledge)

    def submit_pledges(self, pledges: Iterable[PledgeRequest]) -> list[Pledge | ApiError]:
        """As `submit_pledge` for each. A result has the pledge's id, round, terms, status and receipt."""
        requests = list(pledges)
        errors_by_home: dict[str, ApiError] = {}
        for home_id in {get_home_id(request) for request in requests}:
            try:
                self._require_home_keys(home_id)
            except ApiError as error:
                errors_by_home[home_id] = error
        verifiable = [request for request in requests if get_home_id(request) not in errors_by_home]
        results = iter(self._send_batches(SubmitPledges(self._organization_id, self._verify_pledge), verifiable))
        return [errors_by_home.get(get_home_id(request)) or next(results) for request in requests]

    def _require_home_keys(self, home_id: str) -> None:
        if home_id and not self._fetch_keys(home_id):
            message = (
                f"the federation file does not list the home {home_id} of round_id, so no receipt could be verified"
            )
            raise ApiError("INVALID_ARGUMENT", f"{message}; the request was not sent", retryable=False)

    def withdraw_pledge(self, round_id: str, name: str) -> Pledge:
        """Returns the withdrawn pledge, or one with `change_pending` if the timeout elapsed first."""
        request = Request("DELETE", _build_pledge_target(round_id, name), "status", None, CLOSED_ROUND_REFUSALS)
        pledge = self._await_home_answer(request, lambda response: response.get("change_pending", False))
        with _report_failure_as_unknown():
            return self._verify_pledge(round_id, name, pledge)

    def get_pledge(self, round_id: str, name: str, *, with_product: bool = False) -> Pledge:
        """`with_product` adds the product that the resource had when it was pledged."""
        target = _build_pledge_target(round_id, name) + ("?with_product=true" if with_product else "")
        response = self._send_request(Request("GET", target, "status"))
        return self._verify_pledge(round_id, name, response)

    def list_pledges(self, resource: str = "", *, undecided: bool = False) -> Iterator[Pledge]:
        """Yields the pledges of undecided rounds, and then those of decided ones, latest first. They have no receipts.

        The pledges of a round that is decided meanwhile can appear twice.
        """
        return self._list_collection("pledges", resource=resource, undecided="true" if undecided else "", limit="5000")

    def get_pledges(self, lookups: Iterable[PledgeLookup]) -> list[Pledge | ApiError | VerificationError]:
        """As `get_pledge` for each."""
        return self._send_batches(GetPledges(self._verify_pledge), lookups)

    def list_effects(
        self,
        resource: str = "",
        after: str = "",
        wait: float = 0,
        *,
        include_warnings: bool | None = None,
        active: bool = False,
        limit: int = 0,
    ) -> EffectPage:
        """Returns one page of the feed. Apply its effects, then its notices, then its warnings.

        With `include_warnings=False`, the cursor skips the warnings.
        """
        flags = {"active": "true" if active else "", "limit": str(limit or "")}
        if include_warnings is not None:
            flags["include_warnings"] = "true" if include_warnings else "false"
        target = build_target("effects", resource=resource, after=after, **flags)
        return cast(EffectPage, self._send_request(Request("GET", target, "effects"), wait))

    def respond_to_effect(
        self,
        effect_id: str,
        response: EffectResponse,
        reason: str = "",
        instance: str = "",
        valid_for: float = 0,
        *,
        if_cursor: str = "",
    ) -> Pledge:
        """`effect_id` is the pledge's id. A pledge can be declined from its round's deadline on.

        Returns the pledge without a receipt. Deliver nothing if it has `condition_lost`.
        With `valid_for`, in seconds, an acknowledgement expires unless it is repeated. That needs rules version 5.
        So does `if_cursor`, a feed cursor: the request is refused if a site recovery has followed it.
        """
        body = {"response": response, "reason": reason, **({"instance": instance} if instance else {})}
        if valid_for:
            body["valid_for"] = f"PT{valid_for:.3f}S"
        if if_cursor:
            body["if_cursor"] = if_cursor
        pledge = self._send_request(Request("PUT", build_target("effects", effect_id, "response"), "id", body))
        with _report_failure_as_unknown():
            require_equal(pledge, {"id": effect_id})
        pledge.pop("receipt", None)
        return cast(Pledge, pledge)

    def respond_to_effects(self, responses: Iterable[EffectResponseRequest]) -> list[EffectResponseResult | ApiError]:
        """As `respond_to_effect` for each. Deliver nothing whose result has `condition_lost`."""
        return self._send_batches(RespondToEffects(), responses)

    def report_deliveries(self, reports: Iterable[DeliveryReport]) -> list[DeliveryResult | ApiError]:
        """As `report_delivery` for each."""
        return self._send_batches(ReportDeliveries(), reports)

    def report_delivery(self, effect_id: str, delivered_kwh: int, if_version: int = 0) -> int:
        """Returns the `delivery_version`, which a correction passes as `if_version`."""
        body = {"delivered_kwh": delivered_kwh, "if_version": if_version}
        request = Request("PUT", build_target("effects", effect_id, "delivery"), "delivery_version", body)
        return int(self._send_request(request)["delivery_version"])

    def decline_resource(self, name: str, window: Window, reason: str = "") -> DeclineResult:
        """Reports an outage: ends everything in `window`, and lowers the schedule there.

        Repeat it while the result has `failures` or `has_more`.
        """
        body = {"window": window, "reason": reason}
        request = Request("POST", build_target("resources", name, "decline"), "declined", body)
        return cast(DeclineResult, self._send_request(request))

    def restore_resource(self, name: str, window: Window) -> Resource:
        """Ends an outage for `window`, so that the resource admits pledges there again."""
        request = Request("POST", build_target("resources", name, "restore"), "id", {"window": window})
        return cast(Resource, self._send_request(request))

    def _await_home_answer(self, request: Request, is_pending: Callable[[Pledge], bool]) -> Pledge:
        """Repeats the request while the home has not answered. The server holds each attempt for 5 s."""
        deadline = time.monotonic() + self._timeout
        pledge: Pledge = self._transport.send_request(request, deadline)
        while is_pending(pledge):
            try:
                pledge = self._transport.send_request(request, deadline, may_have_executed=True)
            except UnknownResultError:
                break
        return pledge

    def _verify_pledge(self, round_id: str, name: str, pledge: Pledge, cache: BatchCache | None = None) -> Pledge:
        require_equal(pledge, {"round_id": round_id, "id": f"{self._organization_id}:{name}"})
        self._fetch_keys(round_id.partition(":")[0])
        if pledge["status"] in ("ACCEPTED", "WITHDRAWN"):
            verify_pledge(self._federation, pledge, cache=cache)
        elif "receipt" in pledge:
            verify_refusal(self._federation, pledge, cache=cache)
        return pledge

    def _verify_round(self, round_id: str, response: Round) -> Round:
        require_equal(response, {"id": round_id})
        if response["status"] == "ABANDONED":
            verify_abandonment(self._federation, self._organization_id, response)
            return response
        # An agent gets no receipt that would show it other agents' terms.
        if response["status"] in _DECIDED_STATUSES and ("receipt" in response or not response.get("receipt_withheld")):
            self._fetch_keys(round_id.partition(":")[0])
            verify_outcome(self._federation, response)
        return response

    def _fetch_keys(self, member_id: str) -> bool:
        """Returns whether the member's keys are known, after learning them from its certified admission if need be."""
        if not self._federation.has_organization(member_id):
            request = Request("GET", build_target("organizations", member_id, "admission"), "message")
            try:
                receipt = self._send_request(request)
            except ApiError as error:
                if error.retryable:
                    raise
                return False
            self._federation.add_organization(verify_admission(self._federation, self._organization_id, receipt))
        return self._federation.has_organization(member_id)

    def _send_batches(self, method: BatchMethod, items: Iterable[Mapping[str, Any]]) -> list[Any]:
        return BatchCall(self._transport, method, self._timeout).run(items)

    def _send_request(self, request: Request, wait: float = 0) -> Any:
        if wait < 0:
            raise ValueError(f"wait={wait} must not be negative")
        wait = min(wait, _MAX_WAIT_SECONDS)
        return self._transport.send_request(request, time.monotonic() + self._timeout + wait, wait)


@contextmanager
def _report_failure_as_unknown() -> Iterator[None]:
    """A response that cannot be verified does not show that its write failed. Verifying it can need a read."""
    try:
        yield
    except (ApiError, VerificationError, KeyError, TypeError, ValueError) as error:
        raise UnknownResultError(f"the response cannot be verified: {error!r}") from error


def _build_pledge_target(round_id: str, name: str) -> str:
    return build_target("rounds", round_id, "pledges", name)


def _require_agent_limits_kept(resource: Resource, editable: dict[str, Any], edited: dict[str, Any]) -> None:
    """An admin's put replaces all limits of the agent, unless it changes only other terms."""
    limit_names = ("capacity_kw", "schedule", "energy_budgets")
    changed_names = {name for name in edited if _normalize_term(edited, name) != _normalize_term(editable, name)}
    if not edited.get("product"):
        # The server fills in its default, which may be the current product.
        changed_names.discard("product")
    if changed_names and changed_names.isdisjoint(limit_names):
        return
    lifted_names = [
        name
        for name in limit_names
        if name not in changed_names and _normalize_term(editable, name) != _normalize_term(resource, name)
    ]
    if lifted_names:
        raise ValueError(
            f"this update of {resource['id']} would also lift its agent's {' and '.join(lifted_names)};"
            " to lift that, pass the whole terms to put_resource"
        )


def _normalize_term(terms: Mapping[str, Any], name: str) -> object:
    """Returns a value that is equal for all orders of a list, and for all notations of a time."""
    value = terms.get(name)
    if not value:
        return None
    match name:
        case "agents" | "zones":
            return set(value)
        case "schedule":
            return {(_parse_window(step["window"]), step.get("capacity_kw") or 0) for step in value}
        case "energy_budgets":
            return {(_parse_window(budget["period"]), budget.get("energy_kwh") or 0) for budget in value}
        case _:
            return value


def _parse_window(window: Window) -> tuple[int, int]:
    return parse_millis(window["start"]), parse_millis(window["end"])
