"""Indexes the entries that record_history.py and inject_faults.py wrote."""

import functools
import json
from base64 import b64decode
from collections import defaultdict

from bundles import get_pledge_ids, verify_bundle
from client import parse_time
from identifiers import get_organization_id
from receipts import InvalidReceipt
from views import is_decided

PLEDGE_OPERATIONS = ("submit_pledge", "withdraw_pledge", "read_pledge")
RESPONSE_OPERATIONS = ("decline_effect", "acknowledge_effect")
ROUND_OPERATIONS = ("open_round", "cancel_round", "read_round")
PROOF_ERRORS = (InvalidReceipt, LookupError, ValueError)


def group_by(items, get_key):
    groups = defaultdict(list)
    for item in items:
        groups[get_key(item)].append(item)
    return groups


def load_entries(paths):
    return [json.loads(line) for path in paths for line in path.read_text(encoding="utf-8").splitlines()]


class History:
    def __init__(self, entries, receipt_verifier):
        self.receipt_verifier = receipt_verifier
        self._entries = group_by(entries, lambda entry: entry["operation"])
        self.round_terms = {entry["round"]: entry["request"] for entry in self.get_entries("open_round")}
        self.resource_terms = {entry["resource"]: entry["request"] for entry in self.get_entries("put_resource")}
        # The PUTs that may have set the terms of each resource that has pledges.
        self.resource_writes = group_by(
            (
                each
                for each in self.get_entries("put_resource", "change_capacity", "move_budget")
                if each["status"] != 409
            ),
            lambda entry: entry["resource"],
        )
        self.organization_ids = sorted({get_organization_id(each) for each in self.resource_terms})
        self.submissions = group_by(self.get_entries("submit_pledge"), lambda entry: entry["pledge"])

        self.final_reads = {
            (entry["round"], entry["organization"]): entry["response"]
            for entry in self.get_successes("read_round")
            if entry.get("final") and is_decided(entry)
        }
        # Each decided round as its home reported it at the end, and the pledges that those reports list.
        self.outcomes = {
            key: view for (key, reader), view in self.final_reads.items() if reader == get_organization_id(key)
        }
        self.listed_pledges = {each["id"]: each for outcome in self.outcomes.values() for each in outcome["pledges"]}

        # Each replica's whole feed at the end, by (organization, replica).
        self.feeds, self.notice_feeds = defaultdict(list), defaultdict(list)
        for entry in self.get_successes("read_feed"):
            self.feeds[entry["organization"], entry["replica"]] += entry["response"]["effects"]
            self.notice_feeds[entry["organization"], entry["replica"]] += entry["response"]["notices"]
        self.organization_feeds = {organization_id: feed for (organization_id, _), feed in self.feeds.items()}
        self.effects = [effect for feed in self.organization_feeds.values() for effect in feed]
        self.organization_notices = {organization_id: feed for (organization_id, _), feed in self.notice_feeds.items()}
        self.notices = [notice for feed in self.organization_notices.values() for notice in feed]

        # Each pledge as its own organization reported it at the end.
        self.final_pledges = {
            each["pledge"]: each["response"] for each in self.get_successes("read_pledge") if each.get("final")
        }
        self.declines = group_by(self.get_entries("decline_effect"), lambda entry: entry["pledge"])

    def get_effect_response(self, pledge_id: str) -> str | None:
        return self.final_pledges.get(pledge_id, {}).get("effect_response")

    def get_consumed_range(self, pledge_id: str) -> tuple[int, int]:
        """Returns the least and the most kW that a pledge consumes for good.

        A decline before the outcome consumes all that is held or locked, but clients do not see a lock.
        """
        pledge = self.listed_pledges.get(pledge_id, {})
        committed_kw = pledge.get("committed_kw", 0)
        if not pledge or self.get_effect_response(pledge_id) != "DECLINED":
            return committed_kw, committed_kw
        return committed_kw or (pledge["kw"] if pledge["escrow"] == "FIRM" else 0), pledge["kw"]

    def get_entries(self, *operations):
        return [entry for operation in operations for entry in self._entries[operation]]

    def get_successes(self, *operations):
        return [entry for entry in self.get_entries(*operations) if entry["status"] in (200, 202)]

    def get_deadline(self, round_id):
        return parse_time(self.round_terms[round_id]["deadline"])

    def get_audience(self, round_id):
        return self.round_terms[round_id].get("audience", self.organization_ids)

    @functools.cached_property
    def receipts(self):
        """(entry, CertifiedMessage or the exception) for each response that has a receipt."""

        def verify_entry(entry):
            try:
                return entry, self.receipt_verifier.verify_receipt(entry["response"]["receipt"])
            except PROOF_ERRORS as error:
                return entry, error

        entries = self.get_successes(*PLEDGE_OPERATIONS, *ROUND_OPERATIONS)
        return [verify_entry(entry) for entry in entries if "receipt" in entry["response"]]

    @functools.cached_property
    def bundles(self):
        """The proven events or the exception, by round id."""

        def verify_entry(entry):
            try:
                return verify_bundle(self.receipt_verifier, entry["round"], b64decode(entry["response"]["bundle"]))
            except PROOF_ERRORS as error:
                return error

        return {entry["round"]: verify_entry(entry) for entry in self.get_successes("export_round")}

    @functools.cached_property
    def valid_bundles(self) -> dict[str, list[dict]]:
        return {round_id: events for round_id, events in self.bundles.items() if not isinstance(events, Exception)}

    @functools.cached_property
    def activation_times(self) -> dict[str, float]:
        """The home's block time when it activated each deferred effect, by pledge id."""
        return {
            get_pledge_ids(events)[number]: event["time_millis"] / 1000
            for events in self.valid_bundles.values()
            for event in events
            for number in event.get("activated", {}).get("numbers", [])
        }

    def get_certified_messages(self):
        return [(entry, result) for entry, result in self.receipts if not isinstance(result, Exception)]
