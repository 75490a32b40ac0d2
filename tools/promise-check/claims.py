"""Derives from a round's events what its home knew of each claim, by "Requests" in docs/protocol.md."""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass

from bundles import select_events_before
from history import History
from oracle import Member
from views import is_from_version_4


@dataclass
class Claim:
    sequence: int = 0
    granted_kw: int = 0
    # These are from the last report that was not early.
    expected_kw: float = math.inf
    attainable_kw: float = math.inf
    is_waiting: bool = True
    # These cover all requests.
    was_requested: bool = False
    was_intended: bool = False

    def apply_request(self, request: dict) -> None:
        self.sequence, self.granted_kw = request["sequence"], request.get("keep_kw", 0)
        self.was_requested |= "requested_kw" in request
        self.was_intended |= "intended_kw" in request

    def apply_report(self, report: dict) -> None:
        if report["sequence"] == self.sequence:
            self.granted_kw = report.get("granted_kw", 0)
            if not report.get("early"):
                self.expected_kw, self.attainable_kw = report.get("expected_kw", 0), report.get("attainable_kw", 0)
                self.is_waiting = report.get("waiting", False)


def replay_claims(history: History, round_id: str) -> dict[str, Claim]:
    """Returns the claims at the decision, by resource id."""
    claims = defaultdict(Claim)
    for event in select_events_before(history.valid_bundles.get(round_id, []), "decided"):
        for request in event.get("grants_requested", {}).get("requests", []):
            claims[request["resource"]].apply_request(request)
        for report in event.get("grants_reported", {}).get("reports", []):
            claims[report["resource"]].apply_report(report)
    return claims


class ClaimLimits:
    """What the shared pledges had to fit: the grants in a finalization, and the attainable kW in an abort."""

    def __init__(self, history: History, outcome: dict) -> None:
        self._claims = replay_claims(history, outcome["id"])
        self._is_finalized = outcome["status"] == "FINALIZED"
        pledges = outcome["pledges"] if is_from_version_4(outcome) else []
        self._shared_ids = {each["id"] for each in pledges if each["escrow"] == "SHARED"}

    def get_limit_kw(self, resource_id: str) -> float:
        claim = self._claims[resource_id]
        return claim.granted_kw if self._is_finalized else claim.attainable_kw

    def list_contested_ids(self, members: dict[str, Member]) -> list[str]:
        """Returns the `members` whose claim exceeds its limit."""
        shared, totals_kw = {key: each for key, each in members.items() if key in self._shared_ids}, Counter()
        for member in shared.values():
            totals_kw[member.resource] += member.kw
        return [key for key, each in shared.items() if totals_kw[each.resource] > self.get_limit_kw(each.resource)]
