"""Requests that run beside the rounds: old and unknown names, writes of a resource, and revoked tokens."""

import itertools
import random
import secrets
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from threading import Event

from client import RecordingClient
from identifiers import get_organization_id, get_pledge_path
from round_feed_reads import follow_round_feed

ABANDON_TIMEOUTS_SECONDS = [0.005, 0.3, 0.3]
# For how long after a revocation a replica that is cut off may still answer stale reads.
STALE_TOKEN_SECONDS = 5
LIVE_TOKEN_COUNT = 10


def create_probes(workload):
    """Returns functions that each run until their argument, an Event, is set."""
    organizations = workload.client.cluster.organizations.values()
    probes = [
        partial(probe, workload, each.id)
        for each in organizations
        for probe in (
            repeat_names,
            revoke_tokens,
            read_stale_after_revocation,
            exceed_ceiling,
            name_unknown_ids,
            follow_round_feed,
        )
    ]
    probes += [partial(workload.notice_rounds.move_budget, each.id) for each in organizations]
    return probes + [
        partial(write_resource, workload, each.id, replica_id)
        for each in organizations
        for replica_id in each.replica_urls
    ]


def repeat_name(workload, call, organization_id, **options):
    """Sends a bound name of any age again: unchanged, with another body, or in another round."""
    bound_entries = workload.bound_entries[organization_id]
    if not bound_entries:
        return
    bound = random.choice(bound_entries)
    round_id, body, variant = bound["round"], bound["request"], random.choice(["same", "same", "body", "round"])
    if "pledge" not in bound:
        body = body if variant == "same" else {**body, "target_kw": body["target_kw"] - 1}
        path = f"/v1/rounds/{round_id.split(':')[1]}"
        call("repeat_round", organization_id, "PUT", path, body, round=round_id, **options)
        return
    if variant == "body":
        body = {**body, "kw": body["kw"] + 2}
    if variant == "round":
        # A recent round may still be open, so a forgotten name would be accepted there.
        round_id = bound_entries[-1]["round"]
    pledge_id = bound["pledge"]
    path, token = get_pledge_path(round_id, pledge_id), workload.agent_tokens[get_organization_id(pledge_id)]
    call("repeat_pledge", organization_id, "PUT", path, body, token, round=round_id, pledge=pledge_id, **options)


def repeat_names(workload, organization_id, is_finished):
    while not is_finished.wait(0.1):
        repeat_name(workload, workload.client.call_once, organization_id)


def write_resource(workload, organization_id, replica_id, is_finished):
    """The only writer of one resource. Each PUT has a greater capacity than the last, and is never retried.

    The connection to `replica_id` is taken early, so a pause of that replica leaves a PUT in its socket buffer. The
    first read returns when the pause has ended, so the second shows whether that PUT took effect late.
    """
    client = workload.client
    name = f"{workload.prefix}-written-{replica_id}"
    call = partial(client.call_once, path=f"/v1/resources/{name}", resource=f"{organization_id}:{name}")
    replica_urls = client.cluster.organizations[organization_id].replica_urls
    other_replica_ids = [each for each in replica_urls if each != replica_id]
    capacities = itertools.count(1)
    while not is_finished.is_set():
        call("read_written_resource", organization_id, "GET", replica_id=replica_id)
        connection = client.cluster.take_connection(replica_urls[replica_id])
        is_finished.wait(1)
        current = call("read_written_resource", organization_id, "GET", replica_id=random.choice(other_replica_ids))
        version = current["response"].get("version", 0)
        # Without `if_version`, the abandoned PUT must be refused whenever it arrives.
        condition = {"if_version": version} if version == 0 or random.random() < 0.7 else {}
        put = partial(call, "write_resource", organization_id, "PUT")
        put(
            body={"capacity_kw": next(capacities), **condition},
            replica_id=replica_id,
            connection=connection,
            timeout_seconds=random.choice(ABANDON_TIMEOUTS_SECONDS),
        )
        put(body={"capacity_kw": next(capacities), "if_version": version}, replica_id=random.choice(other_replica_ids))


def exceed_ceiling(workload, organization_id: str, is_finished: Event) -> None:
    """Has the agent raise each limit of a resource that has energy budgets."""
    resource_id = f"{organization_id}:{workload.prefix}-resource-4"
    ceiling = workload.resource_terms[resource_id]
    first_budget, *other_budgets = ceiling["energy_budgets"]
    changes = [
        {"capacity_kw": ceiling["capacity_kw"] + 1},
        {"schedule": [{"window": first_budget["period"], "capacity_kw": ceiling["capacity_kw"] + 1}]},
        {"energy_budgets": [{**first_budget, "energy_kwh": first_budget["energy_kwh"] + 1}, *other_budgets]},
        {"energy_budgets": other_budgets},
    ]
    while not is_finished.wait(1):
        terms = {**ceiling, **random.choice(changes), "if_version": 1}
        workload.put_resource(workload.client.call_once, "exceed_ceiling", resource_id, terms, as_agent=True)


def name_unknown_ids(workload, organization_id: str, is_finished: Event) -> None:
    """Pledges to a round that does not exist, and with a condition on an organization that does not."""
    call = partial(workload.client.call_once, token=workload.agent_tokens[organization_id])
    pledge = {"resource": f"{organization_id}:{workload.prefix}-resource-0", "kw": 1}
    while not is_finished.wait(1):
        round_id = f"{random.choice(workload.organization_ids)}:{workload.prefix}-unknown"
        path = f"/v1/rounds/{round_id}/pledges/{workload.prefix}-unknown"
        call("name_unknown_round", organization_id, "PUT", path, pledge, round=round_id)
        if bound_entries := workload.bound_entries[organization_id]:
            round_id = bound_entries[-1]["round"]
            path = f"/v1/rounds/{round_id}/pledges/{workload.prefix}-reference-{secrets.token_hex(8)}"
            body = {**pledge, "condition": {random.choice(["requires_pledge", "requires_resource"]): "unknown:name"}}
            call("name_unknown_organization", organization_id, "PUT", path, body, round=round_id)


def create_token(client: RecordingClient, organization_id: str, name: str) -> str:
    """Returns the secret."""
    body = {"role": "AUDITOR", "secret": secrets.token_hex(24)}
    client.call("create_token", organization_id, "PUT", f"/v1/tokens/{name}", body, token_name=name)
    return body["secret"]


def revoke_token(client: RecordingClient, organization_id: str, name: str) -> None:
    client.call("revoke_token", organization_id, "DELETE", f"/v1/tokens/{name}", token_name=name)


def revoke_tokens(workload, organization_id, is_finished):
    """Creates and revokes tokens, and reads with the newest one and with older ones."""
    client = workload.client
    token_secrets = {}

    def use_token(name):
        path = f"/v1/resources/{workload.prefix}-resource-0"
        client.call_once("use_token", organization_id, "GET", path, None, token_secrets[name], token_name=name)

    while not is_finished.wait(0.5):
        name = f"{workload.prefix}-token-{len(token_secrets)}"
        token_secrets[name] = create_token(client, organization_id, name)
        use_token(name)
        revoke_token(client, organization_id, name)
        use_token(name)
        use_token(random.choice(list(token_secrets)))


def read_stale_after_revocation(workload, organization_id: str, is_finished: Event) -> None:
    """Revokes tokens some seconds after their creation, so that a replica can be cut off in between."""
    client, path = workload.client, f"/v1/resources/{workload.prefix}-written-replica-1?stale=true"

    def read_stale(name: str, secret: str, replica_id: str) -> None:
        time.sleep(STALE_TOKEN_SECONDS)
        client.call_once("use_token_stale", organization_id, "GET", path, None, secret, replica_id, token_name=name)

    live_tokens: deque[tuple[str, str]] = deque()
    futures = []
    with ThreadPoolExecutor(max_workers=100) as executor:
        for index in itertools.takewhile(lambda _: not is_finished.wait(1), itertools.count()):
            name = f"{workload.prefix}-stale-token-{index}"
            live_tokens.append((name, create_token(client, organization_id, name)))
            if len(live_tokens) > LIVE_TOKEN_COUNT:
                name, secret = live_tokens.popleft()
                revoke_token(client, organization_id, name)
                replica_ids = client.cluster.organizations[organization_id].replica_urls
                futures += [executor.submit(read_stale, name, secret, each) for each in replica_ids]
    for future in futures:
        future.result()
