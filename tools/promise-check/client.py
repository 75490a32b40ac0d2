"""An HTTP/JSON client that records every attempt."""

import contextlib
import functools
import http.client
import json
import random
import select
import ssl
import threading
import time
from collections import deque
from dataclasses import dataclass
from datetime import UTC, datetime
from urllib.parse import urlsplit

REQUEST_TIMEOUT_SECONDS = 8
NO_RESPONSE = 0
UNKNOWN_RESULT_STATUSES = {NO_RESPONSE, 202, 429, 500, 503}


def format_time(epoch_seconds):
    return datetime.fromtimestamp(epoch_seconds, UTC).isoformat(timespec="milliseconds")


@functools.cache
def parse_time(text):
    return datetime.fromisoformat(text).timestamp()


def get_error_code(entry):
    response = entry["response"]
    return response.get("refusal", response).get("code")


def is_name_bound(entry):
    """Whether the response shows that the name belongs to this request for good."""
    return entry["status"] in (200, 409) and get_error_code(entry) != "ID_CONFLICT"


@dataclass
class Organization:
    id: str
    admin_token: str
    replica_urls: dict


class Cluster:
    """The addresses and credentials in a cluster directory."""

    def __init__(self, directory, max_idle_connections_per_replica=8):
        self.federation_file = directory / "federation.json"
        self.tls_context = ssl.create_default_context(cafile=directory / "ca.pem")
        manifest = json.loads((directory / "cluster.json").read_text())
        self.organizations = {
            entry["id"]: Organization(
                entry["id"], entry["admin_token"], {replica["id"]: replica["url"] for replica in entry["replicas"]}
            )
            for entry in manifest["organizations"]
        }
        # A handshake costs this process several times as much CPU as a request, so connections are reused.
        self._idle_connections = {
            url: deque(maxlen=max_idle_connections_per_replica)
            for organization in self.organizations.values()
            for url in organization.replica_urls.values()
        }
        self._upgraded_versions: dict[tuple[str, str], int] = {}

    def take_connection(self, url, timeout_seconds=REQUEST_TIMEOUT_SECONDS):
        """Returns a connection that has completed its handshake, or None."""
        with contextlib.suppress(IndexError):
            while True:
                connection = self._idle_connections[url].pop()
                # An idle connection is readable only if the replica has closed it.
                poller = select.poll()
                poller.register(connection.sock, select.POLLIN)
                if not poller.poll(0):
                    return connection
                connection.close()
        connection = http.client.HTTPSConnection(
            urlsplit(url).netloc, timeout=timeout_seconds, context=self.tls_context
        )
        with contextlib.suppress(OSError):
            connection.connect()
            return connection
        connection.close()
        return None

    def send_request(
        self, url, token, method, path, body=None, timeout_seconds=REQUEST_TIMEOUT_SECONDS, connection=None
    ):
        """Returns (status, response bytes). The status is NO_RESPONSE after a timeout or a connection error."""
        connection = connection or self.take_connection(url, timeout_seconds)
        if not connection:
            return NO_RESPONSE, b"{}"
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        try:
            connection.sock.settimeout(timeout_seconds)
            connection.request(method, path, None if body is None else json.dumps(body), headers)
            response = connection.getresponse()
            content = response.read()
        except (OSError, http.client.HTTPException):
            connection.close()
            return NO_RESPONSE, b"{}"
        if not response.will_close:
            self._idle_connections[url].append(connection)
        return response.status, content

    def fetch_status(self, organization: Organization, replica_id: str) -> dict:
        url = organization.replica_urls[replica_id]
        return json.loads(self.send_request(url, organization.admin_token, "GET", "/v1/status", None, 0.5)[1])

    def get_max_rules_version(self, organization_id: str, replica_id: str) -> int | None:
        """Asks the replica until it supports version 4. Returns None if it does not answer."""
        key = organization_id, replica_id
        if key in self._upgraded_versions:
            return self._upgraded_versions[key]
        version = self.fetch_status(self.organizations[organization_id], replica_id).get("max_rules_version")
        if version and version >= 4:
            self._upgraded_versions[key] = version
        return version


class Recorder:
    """Appends JSON lines to a file, from any thread."""

    def __init__(self, path):
        self._file = path.open("a", encoding="utf-8", buffering=1)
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

    def call_once(
        self,
        operation,
        organization_id,
        method,
        path,
        body=None,
        token=None,
        replica_id=None,
        timeout_seconds=REQUEST_TIMEOUT_SECONDS,
        connection=None,
        parse_content=json.loads,
        **labels,
    ):
        """Sends one request, by default to a random replica, and returns its entry. `labels` are added to the entry."""
        organization = self.cluster.organizations[organization_id]
        replica_id = replica_id or random.choice(list(organization.replica_urls))
        url, token = organization.replica_urls[replica_id], token or organization.admin_token
        sent_at = time.time()
        status, content = self.cluster.send_request(url, token, method, path, body, timeout_seconds, connection)
        entry = {
            "operation": operation,
            "organization": organization_id,
            "replica": replica_id,
            "sent_at": sent_at,
            "received_at": time.time(),
            "request": body,
            "status": status,
            "response": parse_content(content) if status == 200 else json.loads(content),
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
