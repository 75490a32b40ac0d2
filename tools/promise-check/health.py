"""Records which replicas respond and are ready, so that availability can be reported by an organization's health."""

import contextlib
import threading
import time
from collections.abc import Iterator

from client import Cluster, Organization, Recorder

SAMPLE_INTERVAL_SECONDS = 0.2


def record_health_changes(
    cluster: Cluster, recorder: Recorder, organization: Organization, replica_id: str, is_finished: threading.Event
) -> None:
    previous_health = None
    while not is_finished.is_set():
        sent_at = time.time()
        status = cluster.fetch_status(organization, replica_id)
        health = {
            "responds": bool(status),
            "ready": status.get("ready", False),
            "reachable": [peer["organization_id"] for peer in status.get("peers", []) if peer["reachable"]],
        }
        if health != previous_health:
            recorder.append_entry(
                {
                    "operation": "health",
                    "organization": organization.id,
                    "replica": replica_id,
                    "time": time.time() if status else sent_at,
                    "wait_reason": status.get("wait_reason", status.get("message")),
                    **health,
                }
            )
        previous_health = health
        is_finished.wait(SAMPLE_INTERVAL_SECONDS)


@contextlib.contextmanager
def record_health(cluster: Cluster, recorder: Recorder) -> Iterator[None]:
    is_finished = threading.Event()
    for organization in cluster.organizations.values():
        for replica_id in organization.replica_urls:
            arguments = (cluster, recorder, organization, replica_id, is_finished)
            threading.Thread(target=record_health_changes, args=arguments, daemon=True).start()
    try:
        yield
    finally:
        is_finished.set()
