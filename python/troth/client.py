"""The API of one organization."""

import secrets
import ssl
import time
from collections.abc import Iterator, Mapping, Sequence
from typing import Any, cast
from urllib.parse import quote, urlencode

from ._transport import Transport
from .errors import ApiError
from .federation import Federation
from .models import Effect, EffectResponse, Pledge, PledgeTerms, Resource, ResourceTerms, Role, Round, RoundTerms
from .receipts import normalize_terms, require_equal, verify_outcome, verify_pledge

_MAX_WAIT_SECONDS = 60.0
_DECIDED_STATUSES = ("FINALIZED", "ABORTED")


class Client:
    """A thread-safe client that fails over between replicas and verifies the receipts of pledges and outcomes.

    Each method repeats its request for up to `timeout` seconds, and raises `ApiError` or `VerificationError`.
    `urls` replaces the URLs of the federation file. A replica that does not complete a TLS handshake within
    `failover_timeout` seconds is skipped.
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
    ) -> None:
        if not isinstance(federation, Federation):
            raise TypeError(f"federation must come from Federation.load(path), but is a {type(federation).__name__}")
        if timeout <= 0 or failover_timeout <= 0:
            raise ValueError(f"timeout={timeout} and failover_timeout={failover_timeout} must be positive")
        ssl_context = ssl.create_default_context(cadata=federation.get_ca_certificate(organization_id))
        urls = federation.get_urls(organization_id) if urls is None else urls
        self._transport = Transport(urls, token, ssl_context, failover_timeout)
        self._federation = federation
        self._organization_id = organization_id
        self._timeout = timeout

    def put_resource(self, name: str, terms: ResourceTerms, if_version: int | None = None) -> Resource:
        """Sets a resource's terms if it has `if_version`, which defaults to its current version.

        The version keeps a delayed attempt from undoing a later update.
        """
        if if_version is None:
            try:
                if_version = self.get_resource(name)["version"]
            except ApiError as error:
                if error.code != "NOT_FOUND":
                    raise
                if_version = 0
        return cast(Resource, self._send_request("PUT", ["resources", name], {**terms, "if_version": if_version}))

    def get_resource(self, name: str) -> Resource:
        return cast(Resource, self._send_request("GET", ["resources", name]))

    def create_token(self, name: str, role: Role, subject: str | None = None) -> str:
        """Registers a token and returns its secret, which is generated here so that all attempts are equal."""
        secret = secrets.token_urlsafe(32)
        self._send_request("PUT", ["tokens", name], {"role": role, "subject": subject, "secret": secret})
        return secret

    def revoke_token(self, name: str) -> None:
        self._send_request("DELETE", ["tokens", name])

    def open_round(self, name: str, terms: RoundTerms) -> Round:
        return cast(Round, self._send_request("PUT", ["rounds", name], terms))

    def cancel_round(self, round_id: str) -> Round:
        return self._verify_round(round_id, self._send_request("POST", ["rounds", round_id, "cancel"]))

    def get_round(self, round_id: str, wait: float = 0, after: str = "") -> Round:
        """Returns the round with one page of its pledges, after waiting up to `wait` seconds for its outcome."""
        response = self._send_request("GET", ["rounds", round_id], query={"after": after}, wait=wait)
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
        cursor = ""
        while True:
            page = self._send_request("GET", ["rounds"], query={"after": cursor})
            yield from page["rounds"]
            if not (cursor := page.get("next_cursor")):
                return

    def submit_pledge(self, round_id: str, name: str, terms: PledgeTerms) -> Pledge:
        """Returns the pledge once the home has accepted it. `name` is the idempotency key.

        A `PENDING` result means that the timeout elapsed first: the capacity is held, so repeat the call.
        """
        pledge = self._change_pledge("PUT", round_id, name, terms)
        require_equal(normalize_terms(pledge), normalize_terms(terms))
        return pledge

    def withdraw_pledge(self, round_id: str, name: str) -> Pledge:
        """Returns the withdrawn pledge, or one with `change_pending` if the timeout elapsed first."""
        return self._change_pledge("DELETE", round_id, name, None)

    def get_pledge(self, round_id: str, name: str) -> Pledge:
        return self._verify_pledge(round_id, name, self._send_request("GET", ["rounds", round_id, "pledges", name]))

    def list_effects(self, resource: str = "", after: str = "", wait: float = 0) -> tuple[list[Effect], str]:
        """Returns one page of effects and the cursor after it."""
        page = self._send_request("GET", ["effects"], query={"resource": resource, "after": after}, wait=wait)
        return page["effects"], page["next_cursor"]

    def respond_to_effect(self, effect_id: str, response: EffectResponse, reason: str = "") -> None:
        self._send_request("PUT", ["effects", effect_id, "response"], {"response": response, "reason": reason})

    def _change_pledge(self, method: str, round_id: str, name: str, terms: PledgeTerms | None) -> Pledge:
        """Repeats the request while the home has not answered. The server holds each attempt for 5 s."""
        target = _build_target(["rounds", round_id, "pledges", name], {})
        deadline = time.monotonic() + self._timeout
        pledge: Pledge = self._transport.send_request(method, target, terms, deadline)
        while pledge["status"] == "PENDING" or (method == "DELETE" and pledge.get("change_pending")):
            try:
                pledge = self._transport.send_request(method, target, terms, deadline)
            except ApiError as error:
                # The request has executed, so losing the right to repeat it is not a refusal.
                if error.retryable or error.code in ("UNAUTHENTICATED", "PERMISSION_DENIED"):
                    break
                raise
        return self._verify_pledge(round_id, name, pledge)

    def _verify_pledge(self, round_id: str, name: str, pledge: Pledge) -> Pledge:
        require_equal(pledge, {"round_id": round_id, "id": f"{self._organization_id}:{name}"})
        if pledge["status"] in ("ACCEPTED", "WITHDRAWN"):
            verify_pledge(self._federation, pledge)
        return pledge

    def _verify_round(self, round_id: str, response: Round) -> Round:
        require_equal(response, {"id": round_id})
        if response["status"] in _DECIDED_STATUSES:
            verify_outcome(self._federation, response)
        return response

    def _send_request(
        self,
        method: str,
        segments: list[str],
        body: Mapping[str, Any] | None = None,
        query: Mapping[str, str] | None = None,
        wait: float = 0,
    ) -> Any:
        if wait < 0:
            raise ValueError(f"wait={wait} must not be negative")
        wait = min(wait, _MAX_WAIT_SECONDS)
        target = _build_target(segments, query or {})
        return self._transport.send_request(method, target, body, time.monotonic() + self._timeout + wait, wait)


class EffectFeed:
    """A position in the effect feed, valid at every replica and after any restart.

    Store `cursor` after acting on the result of `poll`: a crash then repeats effects and never skips one. A cursor
    belongs to one `resource` filter.
    """

    def __init__(self, client: Client, resource: str = "", cursor: str = "") -> None:
        self._client = client
        self._resource = resource
        self.cursor = cursor

    def poll(self, wait: float = 0) -> list[Effect]:
        """Returns the next effects, waiting up to `wait` seconds for the first. A failure leaves `cursor` unchanged."""
        effects, self.cursor = self._client.list_effects(self._resource, self.cursor, wait)
        return effects


def _build_target(segments: list[str], query: Mapping[str, str]) -> str:
    # The server normalizes a path, so these would address the parent collection.
    if invalid_segments := {"", ".", ".."}.intersection(segments):
        raise ValueError(f"{invalid_segments.pop()!r} is not a valid name or id")
    path = "/v1/" + "/".join(quote(segment, safe=":") for segment in segments)
    encoded_query = urlencode({name: value for name, value in query.items() if value})
    return f"{path}?{encoded_query}" if encoded_query else path
