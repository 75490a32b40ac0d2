"""The calls of a client that concern the registry and the meters. They need rules version 6."""

from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Any, Literal, NotRequired, TypedDict, cast

from ._transport import CREATION_REFUSALS, Request, build_target
from .models import Window

_MAX_METERS_PER_REQUEST = 1000


class MeterLease(TypedDict):
    resource: str
    period: Window


class Meter(TypedDict):
    id: str
    leases: list[MeterLease]


class ChangeReport(TypedDict):
    applied_version: int
    head_hash: str
    problem: NotRequired[str]


class RegistryMember(TypedDict):
    id: str
    state: Literal["ACTIVE", "SUSPENDED", "RETIRED"]
    record: NotRequired[dict[str, Any]]
    applied_record_version: NotRequired[int]
    report: NotRequired[ChangeReport]


class Registry(TypedDict):
    organization_id: str
    federation_id: str
    registrar: NotRequired[dict[str, Any]]
    governance: NotRequired[dict[str, Any]]
    version: int
    head_hash: NotRequired[str]
    members: list[RegistryMember]


class RegistryClient:
    """Get one from `Client.registry`. Each write needs an admin token."""

    def __init__(self, send_request: Callable[[Request], Any]) -> None:
        self._send_request = send_request

    def get_registry(self) -> Registry:
        """At the registrar, the result shows which version each member has applied."""
        return cast(Registry, self._send_request(Request("GET", build_target("registry"), "members")))

    def adopt_registrar(self, registrar: Mapping[str, Any]) -> Registry:
        """Adopts the content of a registrar file, permanently."""
        request = Request("PUT", build_target("registry", "registrar"), "members", registrar, CREATION_REFUSALS)
        return cast(Registry, self._send_request(request))

    def submit_change(self, signed_change: Mapping[str, Any]) -> Registry:
        """Sends the content of a file from `troth registry sign` to the registrar. A repetition is refused."""
        request = Request("POST", build_target("registry", "changes"), "members", signed_change)
        return cast(Registry, self._send_request(request))

    def change_ca(self, ca_certificate: str, if_version: int) -> Registry:
        """Certifies this organization's TLS CAs, if its `record` has `if_version`."""
        body = {"ca_certificate": ca_certificate, "if_version": if_version}
        return cast(Registry, self._send_request(Request("PUT", build_target("registry", "ca"), "members", body)))

    def lease_meters(
        self, name: str, meter_ids: Iterable[str], start: str | None = None, end: str | None = None
    ) -> MeterLease:
        """Leases any number of meters to the resource `name`, from `start` or now, in requests of 1,000.

        ID_CONFLICT names the resource that holds one. The meters of the earlier requests then stay leased.
        """
        for page in _split_into_pages(meter_ids):
            lease = self._change_meters(name, "lease", {"meter_ids": page, "start": start, "end": end})
            start = lease["period"]["start"]
        return lease

    def release_meters(
        self, name: str, meter_ids: Iterable[str], at: str | None = None, remaining_kw: int | None = None
    ) -> MeterLease:
        """Ends the leases at the time `at`, or now. CAPACITY_IN_USE names the earliest time at which they can end.

        While the resource keeps other meters, its capacity from `at` on must be at most `remaining_kw`.
        """
        bodies = [{"meter_ids": page, "at": at, "remaining_kw": remaining_kw} for page in _split_into_pages(meter_ids)]
        return [self._change_meters(name, "release", body) for body in bodies][-1]

    def list_meters(self, name: str) -> Iterator[Meter]:
        """Yields the meters of the resource `name` whose leases have not all ended."""
        cursor = ""
        while True:
            page = self._send_request(Request("GET", build_target("resources", name, "meters", after=cursor), "meters"))
            yield from page["meters"]
            if not (cursor := page.get("next_cursor")):
                return

    def get_meter(self, meter_id: str) -> Meter:
        """Returns the leases of any meter. Only the registrar answers."""
        return cast(Meter, self._send_request(Request("GET", build_target("meters", meter_id), "leases")))

    def _change_meters(self, name: str, action: str, body: Mapping[str, Any]) -> MeterLease:
        target = build_target("resources", name, "meters", action)
        return cast(MeterLease, self._send_request(Request("POST", target, "period", body)))


def _split_into_pages(meter_ids: Iterable[str]) -> list[list[str]]:
    if isinstance(meter_ids, str):
        raise TypeError("meter_ids must be a list of ids, but is a str")
    distinct_ids = list(dict.fromkeys(meter_ids))
    if not distinct_ids:
        raise ValueError("meter_ids must have at least one id")
    starts = range(0, len(distinct_ids), _MAX_METERS_PER_REQUEST)
    return [distinct_ids[start : start + _MAX_METERS_PER_REQUEST] for start in starts]
