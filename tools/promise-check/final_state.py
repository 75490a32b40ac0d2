"""After the faults have ended: reads everything back, and runs the audit commands."""

import json
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import compress
from urllib.parse import quote

from identifiers import get_organization_id, get_pledge_path
from probes import repeat_name
from round_feed_reads import read_round_feed
from wire import encode_base64

REPEATED_NAMES_PER_REPLICA = 200
MAX_READ_PASSES = 5


def run_in_parallel(function, items, thread_count=32):
    with ThreadPoolExecutor(thread_count) as executor:
        return list(executor.map(function, items))


def read_final_state(workload):
    """Returns the ids of the settled rounds."""
    client = workload.client
    # By replica or resource id. A repeated pass continues each feed where the previous one ended.
    feed_cursors: dict[tuple[str, str] | str, str] = {}

    def is_settled_or_absent(entry):
        return entry["response"].get("settled") or entry["status"] == 404 or time.time() > settlement_expires_at

    def wait_until_settled(round_id):
        arguments = ("read_round", get_organization_id(round_id), "GET", f"/v1/rounds/{round_id}")
        return client.call_until(is_settled_or_absent, *arguments, round=round_id)["response"].get("settled")

    def read_round(round_id):
        for organization_id in workload.audiences[round_id]:
            client.call("read_round", organization_id, "GET", f"/v1/rounds/{round_id}", round=round_id, final=True)

    def read_pledge(pledge_id):
        round_id = workload.pledge_rounds[pledge_id]
        arguments = ("read_pledge", get_organization_id(pledge_id), "GET", get_pledge_path(round_id, pledge_id))
        client.call(*arguments, round=round_id, pledge=pledge_id, final=True)

    def read_status(replica: tuple[str, str]) -> None:
        organization_id, replica_id = replica
        client.call("read_status", organization_id, "GET", "/v1/status", replica_id=replica_id)

    def read_feed(replica):
        organization_id, replica_id = replica
        previous_cursor, cursor = None, feed_cursors.get(replica, "")
        while cursor != previous_cursor:
            previous_cursor = cursor
            _, cursor = workload.read_feed_page(
                client.call, "read_feed", organization_id, cursor, replica_id=replica_id
            )
        feed_cursors[replica] = cursor

    def read_filtered_feed(resource_id):
        organization_id = get_organization_id(resource_id)
        previous_cursor, cursor = None, feed_cursors.get(resource_id, "")
        while cursor != previous_cursor:
            previous_cursor = cursor
            path = f"/v1/effects?resource={resource_id}&limit=50" + (f"&after={cursor}" if cursor else "")
            page = client.call("filter_feed", organization_id, "GET", path, resource=resource_id)["response"]
            cursor = page.get("next_cursor", cursor)
        feed_cursors[resource_id] = cursor

    def parse_round_page(content):
        """Drops the rounds of other clients, such as a benchmark."""
        page = json.loads(content)
        return {**page, "rounds": [each for each in page["rounds"] if each["id"] in workload.audiences]}

    def list_rounds(replica):
        organization_id, replica_id = replica
        rounds, cursor = [], None
        while cursor != "":
            path = "/v1/rounds?decided=true" + (f"&after={quote(cursor)}" if cursor else "")
            arguments = ("read_round_page", organization_id, "GET", path)
            page = client.call(*arguments, replica_id=replica_id, parse_content=parse_round_page)["response"]
            rounds, cursor = rounds + page.get("rounds", []), page.get("next_cursor", "")
        client.recorder.append_entry(
            {"operation": "list_rounds", "organization": organization_id, "replica": replica_id, "rounds": rounds}
        )

    def repeat_name_at(replica):
        organization_id, replica_id = replica
        repeat_name(workload, client.call, organization_id, replica_id=replica_id)

    def export_round(round_id):
        arguments = ("export_round", get_organization_id(round_id), "GET", f"/v1/rounds/{round_id}/bundle")
        client.call(*arguments, parse_content=lambda content: {"bundle": encode_base64(content)}, round=round_id)

    organizations = client.cluster.organizations.values()
    replicas = [(each.id, replica_id) for each in organizations for replica_id in each.replica_urls]
    resource_ids = list(workload.resource_terms)
    # Replicas can decline an overdue effect at any time after its window, so the reads that show declines are
    # consistent only if none was added from before the flush until after the last of them.
    declined_ids = workload.notice_rounds.read_declined_ids()
    for _ in range(MAX_READ_PASSES):
        workload.notice_rounds.flush_streams()
        round_ids = list(workload.audiences)
        settlement_expires_at = time.time() + client.retry_timeout_seconds
        settled_round_ids = list(compress(round_ids, run_in_parallel(wait_until_settled, round_ids)))
        run_in_parallel(read_round, round_ids)
        run_in_parallel(read_pledge, list(workload.pledge_rounds))
        run_in_parallel(read_feed, replicas)
        run_in_parallel(read_filtered_feed, resource_ids)
        run_in_parallel(export_round, settled_round_ids)
        previous_ids, declined_ids = declined_ids, workload.notice_rounds.read_declined_ids()
        if declined_ids <= previous_ids:
            break
        print(f"Declined during the final reads: {sorted(declined_ids - previous_ids)}", flush=True)
    run_in_parallel(partial(workload.read_resource, client.call, final=True), resource_ids)
    run_in_parallel(workload.notice_rounds.put_and_read_budget, workload.organization_ids)
    run_in_parallel(partial(read_round_feed, workload), replicas)
    run_in_parallel(list_rounds, replicas)
    run_in_parallel(repeat_name_at, replicas * REPEATED_NAMES_PER_REPLICA)
    run_in_parallel(read_status, replicas)
    return settled_round_ids


def run_audits(cluster, recorder, troth, output_directory, round_ids):
    """Verifies a bundle of each of `round_ids`, and replays and cross-checks a backup of each organization."""

    def run_command(*arguments, token=""):
        command = [str(each) for each in arguments]
        environment = {**os.environ, "TROTH_FEDERATION": str(cluster.federation_file), "TROTH_TOKEN": token}
        result = subprocess.run([troth, *command], env=environment, capture_output=True, text=True, check=False)
        output = result.stderr[-500:] + result.stdout[-1000:]
        recorder.append_entry(
            {"operation": "audit", "command": command, "exit_status": result.returncode, "output": output}
        )

    def verify_bundle(round_id):
        bundle_file = output_directory / f"{round_id.replace(':', '-')}.bundle"
        home = cluster.organizations[get_organization_id(round_id)]
        options = ("--output", bundle_file, "--organization", get_organization_id(round_id))
        run_command("audit", "export", round_id, *options, token=home.admin_token)
        run_command("audit", "verify", bundle_file)

    def create_backup(organization_id):
        backup_directory = output_directory / organization_id
        token = cluster.organizations[organization_id].admin_token
        run_command("backup", "create", backup_directory, "--organization", organization_id, token=token)
        return backup_directory / "archive"

    output_directory.mkdir()
    archives = run_in_parallel(create_backup, cluster.organizations)
    commands = [("audit", "cross-check", *(f"--archive={archive}" for archive in archives))]
    commands += [("audit", "replay", "--archive", archive) for archive in archives]
    tasks = [partial(run_command, *command) for command in commands]
    tasks += [partial(verify_bundle, round_id) for round_id in round_ids]
    run_in_parallel(lambda task: task(), tasks, thread_count=len(commands))
