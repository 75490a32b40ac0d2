#!/usr/bin/env python3
"""Runs rounds until one organization is lost, retires it at the others, and writes retirement.jsonl.

Run it after record_history.py, and stop every replica of --lost for good at --lost-at. It judges no response.
"""

import argparse
import itertools
import json
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlencode

from client import Cluster, Recorder, RecordingClient, format_time
from final_state import run_in_parallel
from history import RETIREMENT_PREFIX
from identifiers import get_organization_id, get_pledge_path
from launcher import record_command
from timing import sleep_until
from views import is_decided

NAME = "retirement"
CAPACITY_KW = 100
ROUND_INTERVAL_SECONDS = 0.08
# By then every deadline and grace period has passed, and the lost organization counts as unreachable.
RETIREMENT_DELAY_SECONDS = 12
RETRY_TIMEOUT_SECONDS = 30
BUNDLES_PER_KIND = 4


class RetirementRecorder(Recorder):
    def append_entry(self, entry: dict) -> None:
        super().append_entry({**entry, "operation": RETIREMENT_PREFIX + entry["operation"]})


class Retirement:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.cluster = Cluster(options.dir)
        self.recorder = RetirementRecorder(options.output / "retirement.jsonl")
        self.client = RecordingClient(self.cluster, self.recorder, RETRY_TIMEOUT_SECONDS)
        # For the requests that the loss leaves without an answer.
        self.load_client = RecordingClient(self.cluster, self.recorder, retry_timeout_seconds=1)
        self.survivor_ids = [each for each in self.cluster.organizations if each != options.lost]
        self.first_window_start = (int(time.time()) // 3600 + 48) * 3600
        self.windows: dict[str, dict] = {}
        self.pledge_rounds: dict[str, str] = {}

    def run(self) -> None:
        for organization_id in self.cluster.organizations:
            terms = {"capacity_kw": CAPACITY_KW, "zone": "north", "product": "shed"}
            arguments = ("put_resource", organization_id, "PUT", f"/v1/resources/{NAME}", terms)
            self.client.call(*arguments, resource=f"{organization_id}:{NAME}")
        with ThreadPoolExecutor(1000) as executor:
            futures = []
            for round_index in itertools.takewhile(lambda _: time.time() < self.options.lost_at, itertools.count()):
                futures.append(executor.submit(self.run_round, round_index, list(self.cluster.organizations)))
                time.sleep(ROUND_INTERVAL_SECONDS)
            sleep_until(self.options.lost_at + RETIREMENT_DELAY_SECONDS)
            run_in_parallel(self.read_round, list(self.windows))
            self.retire_lost_organization()
            futures += [executor.submit(self.run_round, len(futures) + each, self.survivor_ids) for each in range(8)]
        for future in futures:
            future.result()
        views = [view for each in run_in_parallel(self.read_final_round, list(self.windows)) for view in each]
        run_in_parallel(self.read_final_pledge, list(self.pledge_rounds))
        run_in_parallel(self.read_feed, self.survivor_ids)
        self.run_audits(views)

    def run_round(self, round_index: int, organization_ids: list[str]) -> None:
        """Each round has a window of its own. Its target needs one organization, or all of them."""
        generator, name = random.Random(round_index), f"{NAME}-{round_index}"
        home_id = generator.choice(
            organization_ids + 2 * [each for each in organization_ids if each == self.options.lost]
        )
        round_id, start = f"{home_id}:{name}", self.first_window_start + 3600 * round_index
        self.windows[round_id] = {"start": format_time(start), "end": format_time(start + 1800)}
        terms = {
            "target_kw": generator.choice([10, 10, 40 * len(organization_ids) - 30, 1000]),
            "deadline": format_time(time.time() + generator.uniform(1, 3.5)),
            "window": self.windows[round_id],
            "grace": generator.choice(["PT0.2S", "PT0.2S", "PT3S"]),
        }
        call = self.load_client.call
        if call("open_round", home_id, "PUT", f"/v1/rounds/{name}", terms, round=round_id)["status"] != 200:
            return

        def submit_pledge(key: tuple[str, int]) -> None:
            owner_id, index = key
            pledge_id = f"{owner_id}:{name}-{index}"
            condition = {"requires_pledge": f"{random.Random(pledge_id).choice(organization_ids)}:{name}-0"}
            variant = [{}, {"condition": condition}, {"escrow": "SHARED", "kw": 20}][index]
            body = {"resource": f"{owner_id}:{NAME}", "escrow": "FIRM", "kw": 10, **variant}
            if owner_id in self.survivor_ids:
                self.pledge_rounds[pledge_id] = round_id
            path = get_pledge_path(round_id, pledge_id)
            call("submit_pledge", owner_id, "PUT", path, body, round=round_id, pledge=pledge_id)

        run_in_parallel(submit_pledge, list(itertools.product(organization_ids, range(3))))
        path = f"/v1/rounds/{round_id}?wait=PT7S"
        self.load_client.call_until(is_decided, "read_round", home_id, "GET", path, round=round_id)

    def run_command(self, *arguments: object, organization_id: str | None = None) -> None:
        token = self.cluster.organizations[organization_id].admin_token if organization_id else ""
        arguments += ("--organization", organization_id) if organization_id else ()
        record_command(self.cluster, self.recorder, self.options.troth, *arguments, token=token)

    def retire_lost_organization(self) -> None:
        """The first survivor has no backup, so it can abandon a round whose outcome the others apply."""
        options = self.options
        backup_directory, messages_directory = options.backups / options.lost, options.output / "messages"
        manifest = json.loads((backup_directory / "backup.json").read_text())
        self.recorder.append_entry(
            {"operation": "loss", "lost_id": options.lost, "backup": manifest, "importer_ids": self.survivor_ids[1:]}
        )
        self.run_command("backup", "extract-messages", backup_directory, "--output", messages_directory)

        def retire_at(survivor_id: str) -> None:
            is_importer = survivor_id in self.survivor_ids[1:]
            source = f"--messages={messages_directory}/{survivor_id}.json" if is_importer else "--no-backup"
            arguments = ("organization", "retire", options.lost, source, "--reason", "lost in a test")
            self.run_command(*arguments, organization_id=survivor_id)

        run_in_parallel(retire_at, self.survivor_ids)

    def read_round(self, round_id: str, final: bool = False) -> list[dict]:
        labels = {"round": round_id, "final": final, "precedes_retirement": not final}
        return [
            self.client.call("read_round", each, "GET", f"/v1/rounds/{round_id}", **labels)
            for each in self.survivor_ids
        ]

    def read_final_round(self, round_id: str) -> list[dict]:
        def is_settled_or_absent(entry: dict) -> bool:
            return entry["response"].get("settled") or entry["status"] == 404

        if (home_id := get_organization_id(round_id)) in self.survivor_ids:
            arguments = ("read_round", home_id, "GET", f"/v1/rounds/{round_id}")
            self.client.call_until(is_settled_or_absent, *arguments, round=round_id)
        query = urlencode({f"window_{key}": value for key, value in self.windows[round_id].items()})
        for each in self.survivor_ids:
            # An organization without a pledge can get the outcome after the round has settled.
            self.client.call("read_round", each, "GET", f"/v1/rounds/{round_id}?wait=PT5S", round=round_id)
            arguments = ("read_resource", each, "GET", f"/v1/resources/{NAME}?{query}")
            self.client.call(*arguments, parse_content=parse_free_kw, round=round_id)
        return self.read_round(round_id, final=True)

    def read_final_pledge(self, pledge_id: str) -> None:
        round_id = self.pledge_rounds[pledge_id]
        arguments = ("read_pledge", get_organization_id(pledge_id), "GET", get_pledge_path(round_id, pledge_id))
        self.client.call(*arguments, round=round_id, pledge=pledge_id, final=True)

    def read_feed(self, organization_id: str) -> None:
        page = {"next_cursor": "", "has_more": True}
        replica_id = random.choice(list(self.cluster.organizations[organization_id].replica_urls))
        while page.get("has_more"):
            path = f"/v1/effects?resource={organization_id}:{NAME}&after={page['next_cursor']}"
            page = self.client.call("read_feed", organization_id, "GET", path, replica_id=replica_id)["response"]

    def run_audits(self, final_reads: list[dict]) -> None:
        """Verifies bundles of both sides of the retirement, and replays and cross-checks all the backups."""

        def verify_bundle(entry: dict) -> None:
            path = self.options.output / f"{entry['organization']}-{entry['round'].split(':')[1]}.bundle"
            flags = ["--participant"] if entry["response"]["status"] == "ABANDONED" else []
            self.run_command(
                "audit", "export", entry["round"], "--output", path, *flags, organization_id=entry["organization"]
            )
            self.run_command("audit", "verify", path)

        abandoned = [each for each in final_reads if each["response"].get("status") == "ABANDONED"]
        settled = [each for each in final_reads if "retired_participants" in each["response"]]
        run_in_parallel(verify_bundle, abandoned[:BUNDLES_PER_KIND] + settled[:BUNDLES_PER_KIND], thread_count=4)
        archives = (f"--archive={self.options.backups}/{each}/archive" for each in self.cluster.organizations)
        self.run_command("audit", "cross-check", *archives)


def parse_free_kw(content: bytes) -> dict:
    return {"free_kw": json.loads(content)["free_kw"]}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, required=True, help="the cluster directory")
    parser.add_argument("--troth", required=True, help="the troth launcher")
    parser.add_argument("--output", type=Path, required=True, help="a new directory")
    parser.add_argument(
        "--backups", type=Path, required=True, help="has a followed backup under each organization's id"
    )
    parser.add_argument("--lost", required=True, help="the id of the organization that is lost")
    parser.add_argument("--lost-at", type=float, required=True, help="a Unix time, about 10 s from now")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    options.output.mkdir(parents=True)
    Retirement(options).run()


if __name__ == "__main__":
    main()
