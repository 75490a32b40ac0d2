"""A local cluster whose replicas run either of two releases."""

import http.client
import json
import ssl
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

Json = dict[str, Any]

REQUEST_TIMEOUT_SECONDS = 8
RETRY_TIMEOUT_SECONDS = 60
UNKNOWN_RESULT_STATUSES = {202, 429, 503}


class CheckError(Exception):
    """The upgrade broke a guarantee."""


def require(condition: object, message: str) -> None:
    if not condition:
        raise CheckError(message)


def wait_until(condition: Callable[[], object], description: str, timeout_seconds: float = 60) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        require(time.monotonic() < deadline, f"timeout after {timeout_seconds:.0f} s waiting until {description}")
        time.sleep(0.2)


class Release:
    """Its replicas get `max_rules_version`, or the release's default if that is None."""

    def __init__(self, directory: Path, max_rules_version: int | None = None) -> None:
        self.launcher = directory / "troth"
        self.max_rules_version = max_rules_version

    def run_unchecked(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        command = [str(self.launcher), *map(str, arguments)]
        return subprocess.run(command, capture_output=True, text=True, check=False)

    def run_command(self, *arguments: object) -> str:
        """Returns the standard output, and requires exit status 0."""
        result = self.run_unchecked(*arguments)
        require(
            result.returncode == 0, f"{result.args} exited with {result.returncode}: {result.stdout}{result.stderr}"
        )
        return result.stdout


class Cluster:
    """Thread-safe. Each thread keeps one connection to each replica."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        summary = json.loads((directory / "cluster.json").read_text())
        self.organizations = {organization["id"]: organization for organization in summary["organizations"]}
        self.tls_context = ssl.create_default_context(cafile=summary["ca_file"])
        self.thread_state = threading.local()

    def list_replicas(self, organization_id: str) -> list[str]:
        return [f"{organization_id}:{replica['id']}" for replica in self.organizations[organization_id]["replicas"]]

    def get_replica_directory(self, replica_id: str) -> Path:
        return self.directory.joinpath(*replica_id.split(":"))

    def configure_replicas(self, release: Release, selection: str) -> None:
        """`selection` is the id of an organization or of a replica."""
        for replica_id in [selection] if ":" in selection else self.list_replicas(selection):
            config_file = self.get_replica_directory(replica_id) / "node.json"
            config = json.loads(config_file.read_text())
            config.pop("max_rules_version", None)
            if release.max_rules_version is not None:
                config["max_rules_version"] = release.max_rules_version
            config_file.write_text(json.dumps(config))

    def start_replicas(self, release: Release, selection: str) -> None:
        self.configure_replicas(release, selection)
        release.run_command("cluster", "start", "--dir", self.directory, "--only", selection)

    def stop_replicas(self, release: Release, selection: str) -> None:
        release.run_command("cluster", "stop", "--dir", self.directory, "--only", selection)

    def send_request(self, organization_id: str, method: str, path: str, body: Json | None = None) -> tuple[int, Json]:
        """Tries the organization's replicas in turn until one gives a definite result."""
        deadline = time.monotonic() + RETRY_TIMEOUT_SECONDS
        replicas = self.organizations[organization_id]["replicas"]
        attempt = hash(path)
        while time.monotonic() < deadline:
            attempt += 1
            url = replicas[attempt % len(replicas)]["url"]
            connections = self.thread_state.__dict__.setdefault("connections", {})
            if url not in connections:
                connections[url] = http.client.HTTPSConnection(
                    urlsplit(url).netloc, timeout=REQUEST_TIMEOUT_SECONDS, context=self.tls_context
                )
            headers = {
                "Authorization": "Bearer " + self.organizations[organization_id]["admin_token"],
                "Content-Type": "application/json",
            }
            try:
                connections[url].request(method, "/v1" + path, None if body is None else json.dumps(body), headers)
                response = connections[url].getresponse()
                content = json.loads(response.read())
                if response.status not in UNKNOWN_RESULT_STATUSES:
                    return response.status, content
            except (OSError, http.client.HTTPException):
                connections.pop(url).close()
            time.sleep(0.02)
        raise CheckError(f"{method} {path} has no result at {organization_id} after {RETRY_TIMEOUT_SECONDS} s")

    def call_api(self, organization_id: str, method: str, path: str, body: Json | None = None) -> Json:
        """As `send_request`, and requires status 200."""
        status, content = self.send_request(organization_id, method, path, body)
        require(status == 200, f"{method} {path} at {organization_id} got {status}: {content}")
        return content

    def read_round(self, round_id: str, organization_id: str | None = None) -> Json:
        return self.call_api(organization_id or get_owner(round_id), "GET", f"/rounds/{round_id}")

    def read_rules_version(self, organization_id: str) -> int:
        return int(self.call_api(organization_id, "GET", "/status").get("rules_version", 1))

    def list_effect_ids(self, organization_id: str) -> list[str]:
        return [effect["id"] for effect in self.list_effects(organization_id)]

    def list_effects(self, organization_id: str) -> list[Json]:
        effects: list[Json] = []
        query = ""
        while True:
            page = self.call_api(organization_id, "GET", f"/effects?limit=1000{query}")
            if not page["effects"] and not page.get("has_more"):
                return effects
            effects += page["effects"]
            query = "&after=" + page["next_cursor"]


def get_owner(object_id: str) -> str:
    return object_id.partition(":")[0]
