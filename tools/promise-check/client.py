"""An HTTP/JSON client that records every attempt."""

import http.client
import json
import random
import ssl
import threading
import time
from dataclasses import dataclass
from datetime import datetime, timezone
from pathlib import Path
from urllib.parse import urlsplit

REQUEST_TIMEOUT_SECONDS = 8
NO_RESPONSE = 0
UNKNOWN_RESULT_STATUSES = {NO_RESPONSE, 202, 429, 500, 503}


def format_time(epoch_seconds):
    return datetime.fromtimestamp(epoch_seconds, timezone.utc).isoformat(timespec="milliseconds")


def parse_time(text):
    return datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp()


@dataclass
class Organization:
    id: str
    admin_token: str
    replica_urls: dict


class Cluster:
    """The addresses and credentials in a cluster directory."""

    def __init__(self, directory):
        self.federation_file = directory / "federation.json"
        self.tls_context = ssl.create_default_context(cafile=directory / "ca.pem")
        manifest = json.loads((directory / "cluster.json").read_text())
        self.organizations = {
            entry["id"]: Organization(
                entry["id"], entry["admin_token"], {replica["id"]: replica["url"] for replica in entry["replicas"]}
            )
            for entry in manifest["organizations"]
        }

    def send_request(self, url, token, method, path, body=None, timeout_seconds=REQUEST_TIMEOUT_SECONDS):
        """Returns (status, response bytes). The status is NO_RESPONSE after a timeout or a connection error."""
        connection = http.client.HTTPSConnection(
            urlsplit(url).netloc, timeout=timeout_seconds, context=self.tls_context
        )
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        try:
            connection.request(method, path, None if body is None else json.dumps(body), headers)
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException):
            return NO_RESPONSE, b"{}"
        finally:
            connection.close()


class Recorder:
    """Appends JSON lines to a file, from any thread."""

    def __init__(self, path):
        self._file = open(path, "a", encoding="utf-8", buffering=1)
        self._lock = threading.Lock()

    def append_entry(self, entry):
        line = json.dumps(entry, separators=(",", ":")) + "\n"
        with self._lock:
            self._file.write(line)


class RecordingClient:
    def __init__(self, cluster, recorder, retry_timeout_seconds):
        self.cluster = cluster
        self.recorder = recorder
        self.retry_timeout_seconds = retry_timeout_seconds

    def call_once(self, operation, organization_id, method, path, body=None, token=None, replica_id=None, **labels):
        """Sends one request, by default to a random replica, and returns its entry. `labels` are added to the entry."""
        organization = self.cluster.organizations[organization_id]
        replica_id = replica_id or random.choice(list(organization.replica_urls))
        sent_at = time.time()
        status, content = self.cluster.send_request(
            organization.replica_urls[replica_id], token or organization.admin_token, method, path, body
        )
        entry = {
            "operation": operation,
            "organization": organization_id,
            "replica": replica_id,
            "sent_at": sent_at,
            "received_at": time.time(),
            "request": body,
            "status": status,
            "response": json.loads(content),
            **labels,
        }
        self.recorder.append_entry(entry)
        return entry

    def call_until(self, is_done, *arguments, **options):
        """Repeats a request until `is_done(entry)` or the retry timeout, and returns the last entry."""
        expires_at = time.time() + self.retry_timeout_seconds
        delay_seconds = 0.05
        while True:
            entry = self.call_once(*arguments, **options)
            if is_done(entry) or time.time() > expires_at:
                return entry
            time.sleep(delay_seconds)
            delay_seconds = min(2 * delay_seconds, 2)

    def call(self, *arguments, **options):
        """Repeats a request until its result is known."""
        return self.call_until(lambda entry: entry["status"] not in UNKNOWN_RESULT_STATUSES, *arguments, **options)
