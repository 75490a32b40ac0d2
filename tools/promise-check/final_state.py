"""After the faults have ended: reads everything back, and runs the audit commands."""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from workload import get_organization_id, get_pledge_path


def run_in_parallel(function, items, thread_count=32):
    with ThreadPoolExecutor(thread_count) as executor:
        return list(executor.map(function, items))


def read_final_state(workload):
    """Returns the ids of the settled rounds."""
    client = workload.client
    settlement_expires_at = time.time() + client.retry_timeout_seconds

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

    def read_resource(resource_id):
        organization_id, name = resource_id.split(":")
        client.call("read_resource", organization_id, "GET", f"/v1/resources/{name}", resource=resource_id, final=True)

    def read_feed(replica):
        organization_id, replica_id = replica
        previous_cursor, cursor = None, ""
        while cursor != previous_cursor:
            previous_cursor = cursor
            _, cursor = workload.read_feed_page(
                client.call, "read_feed", organization_id, cursor, replica_id=replica_id
            )

    round_ids = list(workload.audiences)
    settled_flags = run_in_parallel(wait_until_settled, round_ids)
    run_in_parallel(read_round, round_ids)
    run_in_parallel(read_pledge, list(workload.pledge_rounds))
    run_in_parallel(read_resource, workload.resource_ids)
    organizations = client.cluster.organizations.values()
    run_in_parallel(read_feed, [(each.id, replica_id) for each in organizations for replica_id in each.replica_urls])
    return [round_id for round_id, is_settled in zip(round_ids, settled_flags, strict=True) if is_settled]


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
        run_command("audit", "export", round_id, "--output", bundle_file, token=home.admin_token)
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
