#!/usr/bin/env python3
"""Runs the dispatch workload against a running cluster, and writes what clients sent and received to a file."""

import argparse
import time
from pathlib import Path

from client import Cluster, Recorder, RecordingClient
from dispatch_workload import DispatchWorkload
from final_state import run_in_parallel
from identifiers import get_organization_id, get_pledge_path
from wire import encode_base64

# After the last request, so that its notices and warnings reach every feed.
QUIET_SECONDS = 5


def read_final_state(workload: DispatchWorkload) -> None:
    client = workload.client
    settlement_expires_at = time.time() + 60

    def wait_until_settled(round_id: str) -> None:
        def is_done(entry: dict) -> bool:
            return entry["response"].get("settled") or entry["status"] == 404 or time.time() > settlement_expires_at

        path = f"/v1/rounds/{round_id}"
        client.call_until(is_done, "read_round", get_organization_id(round_id), "GET", path, round=round_id)

    def read_round(round_id: str) -> None:
        path = f"/v1/rounds/{round_id}"
        for organization_id in workload.audiences[round_id]:
            client.call("read_round", organization_id, "GET", path, round=round_id, final=True)
        arguments = ("export_round", get_organization_id(round_id), "GET", f"{path}/bundle")
        client.call(*arguments, parse_content=lambda content: {"bundle": encode_base64(content)}, round=round_id)

    def read_pledge(pledge_id: str) -> None:
        round_id = workload.pledge_rounds[pledge_id]
        arguments = ("read_pledge", get_organization_id(pledge_id), "GET", get_pledge_path(round_id, pledge_id))
        client.call(*arguments, round=round_id, pledge=pledge_id, final=True)

    def read_feed(organization_id: str, replica_id: str) -> None:
        page, token = {"has_more": True}, workload.agent_tokens[organization_id]
        while page.get("has_more"):
            path = "/v1/effects?include_warnings=true" + (f"&after={page['next_cursor']}" if "effects" in page else "")
            page = client.call("read_feed", organization_id, "GET", path, None, token, replica_id)["response"]

    run_in_parallel(wait_until_settled, list(workload.audiences))
    workload.join_tasks()
    time.sleep(QUIET_SECONDS)
    workload.stop_agents()
    run_in_parallel(read_round, list(workload.audiences))
    run_in_parallel(read_pledge, list(workload.pledge_rounds))
    for organization in client.cluster.organizations.values():
        for replica_id in organization.replica_urls:
            read_feed(organization.id, replica_id)
        client.call("read_status", organization.id, "GET", "/v1/status", final=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, required=True, help="the cluster directory")
    parser.add_argument("--output", type=Path, required=True, help="a new file")
    parser.add_argument("--seed", type=int, default=1, help="also part of every name: use each once per cluster")
    parser.add_argument("--seconds", type=float, default=300, help="how long new rounds are opened")
    parser.add_argument("--rate", type=float, default=2, help="rounds a second")
    parser.add_argument("--retry-timeout", type=float, default=180, help="seconds; must exceed the longest outage")
    parser.add_argument(
        "--busy-home",
        help="an organization that opens half of the rounds, and an unconditional one each second, for all",
    )
    options = parser.parse_args()
    client = RecordingClient(Cluster(options.dir), Recorder(options.output), options.retry_timeout)
    workload = DispatchWorkload(client, options.seed, options.rate, options.busy_home)
    try:
        workload.run(options.seconds)
        read_final_state(workload)
    finally:
        workload.is_finished.set()


if __name__ == "__main__":
    main()
