"""Times the calls of docs/fleets.md through HTTP, gRPC and both SDKs, against a running cluster on this host.

The cluster's first organization is the home, and its last owns the fleet. Each interface has its own agent, resources and
round, and the interfaces run one after another. A run fails unless every item succeeds. Raw HTTP and gRPC send four
batches of 1,000 at a time, and verify no receipt. A cell has the elapsed seconds, and then the CPU seconds of all replicas
and of the client.
"""

import argparse
import http.client
import json
import os
import secrets
import ssl
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(REPOSITORY / "python"))

from troth import Client, Device, EffectRunner, Federation, TrothError

INTERFACES = ("http", "grpc", "python", "java")
# The runner goes first among the calls that need an outcome, so that it finds no effect acknowledged.
DECIDED_OPERATIONS = ("run", "respond", "lookup", "list", "report")
BATCH_SIZE, THREAD_COUNT = 1_000, 4
MAX_RESOURCE_COUNT = 10_000
ROUTES = {
    "submit": ("pledges", "pledges"),
    "lookup": ("pledge-lookups", "pledges"),
    "respond": ("effect-responses", "responses"),
    "report": ("delivery-reports", "reports"),
}


@dataclass(frozen=True)
class Fleet:
    """Its agent, product and round are named `name`. Pledge N is `name-N`, on the resource `name-(N % resource_count)`."""

    name: str
    token: str
    round_id: str
    pledge_count: int
    resource_count: int


class Cluster:
    def __init__(self, directory: Path) -> None:
        manifest = json.loads((directory / "cluster.json").read_bytes())
        self.federation_file = manifest["federation_file"]
        self.federation = Federation.load(self.federation_file)
        home, owner = manifest["organizations"][0], manifest["organizations"][-1]
        self.process_ids = [replica["pid"] for each in manifest["organizations"] for replica in each["replicas"]]
        self.home_id, self.owner_id = home["id"], owner["id"]
        self.operator = Client(self.federation, home["id"], home["admin_token"])
        self.admin = Client(self.federation, owner["id"], owner["admin_token"])

    def create_fleet(self, pledge_count: int) -> Fleet:
        name = "f" + secrets.token_hex(4)
        resource_count = min(pledge_count, MAX_RESOURCE_COUNT)
        terms: Any = {"capacity_kw": 1_000, "product": name, "agents": [name]}
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(lambda index: self.admin.put_resource(f"{name}-{index}", terms), range(resource_count)))
        return Fleet(
            name, self.admin.create_token(name, "AGENT"), f"{self.home_id}:{name}", pledge_count, resource_count
        )

    def open_round(self, fleet: Fleet, deadline: float) -> None:
        start, end = (datetime.fromtimestamp(deadline + delay, UTC).isoformat() for delay in (0, 3_600))
        terms: Any = {"target_kw": fleet.pledge_count, "product": fleet.name, "deadline": start}
        self.operator.open_round(fleet.name, {**terms, "window": {"start": start, "end": end}})
        self.admin.get_round(fleet.round_id, wait=0.1)

    def create_items(self, operation: str, fleet: Fleet) -> list[Any]:
        prefix = f"{self.owner_id}:{fleet.name}"
        create_item: Callable[[int], Any] = {
            "submit": lambda index: {
                "round_id": fleet.round_id,
                "name": f"{fleet.name}-{index}",
                "resource": f"{prefix}-{index % fleet.resource_count}",
                "kw": 1,
            },
            "lookup": lambda index: {"round_id": fleet.round_id, "name": f"{fleet.name}-{index}"},
            "respond": lambda index: {"effect_id": f"{prefix}-{index}", "response": "ACKNOWLEDGED"},
            "report": lambda index: {"effect_id": f"{prefix}-{index}", "delivered_kwh": 1},
        }[operation]
        return [create_item(index) for index in range(fleet.pledge_count)]


class CountingDevice(Device):
    """Ends the run once every effect is acknowledged."""

    def __init__(self, expected_count: int) -> None:
        self.expected_count, self.scheduled_count = expected_count, 0

    def on_scheduled(self, effect: Any) -> None:
        self.scheduled_count += 1
        if self.scheduled_count == self.expected_count:
            raise SystemExit

    def on_start(self, effect: Any) -> None:
        pass

    def on_stop(self, effect_id: str) -> None:
        pass

    def on_warning(self, warning: Any) -> None:
        pass


def call_python(cluster: Cluster, operation: str, fleet: Fleet) -> int:
    """Like the other two `call_` functions, it returns the number of items that have succeeded."""
    with Client(cluster.federation, cluster.owner_id, fleet.token) as client:
        if operation == "eligible":
            return len(client.list_round_updates({"eligible": True})["updates"])
        if operation == "list":
            return sum(1 for _ in client.list_pledges())
        if operation == "run":
            device = CountingDevice(fleet.pledge_count)
            with tempfile.TemporaryDirectory() as directory:
                try:
                    EffectRunner(client, "", Path(directory, "cursor"), device).run()
                except SystemExit:
                    pass
            return device.scheduled_count
        send: Any = {
            "submit": client.submit_pledges,
            "lookup": client.get_pledges,
            "respond": client.respond_to_effects,
            "report": client.report_deliveries,
        }[operation]
        results = send(cluster.create_items(operation, fleet))
        return sum(not isinstance(result, TrothError) and result.get("status") != "PENDING" for result in results)


def call_http(cluster: Cluster, operation: str, fleet: Fleet) -> int:
    context = ssl.create_default_context(cadata=cluster.federation.get_ca_certificate(cluster.owner_id))
    address = cluster.federation.get_urls(cluster.owner_id)[0].removeprefix("https://")
    local = threading.local()

    def send_request(target: str, body: Any = None) -> Any:
        if not hasattr(local, "connection"):
            local.connection = http.client.HTTPSConnection(address, context=context)
        headers = {"Authorization": f"Bearer {fleet.token}"}
        local.connection.request("POST" if body else "GET", f"/v1/{target}", body and json.dumps(body), headers)
        return json.load(local.connection.getresponse())

    def send_batch(items: list[Any]) -> int:
        route, field_name = ROUTES[operation]
        results = send_request(route, {field_name: items})["results"]
        return sum("error" not in result and result.get("status") != "PENDING" for result in results)

    if operation == "eligible":
        return len(send_request("round-updates?eligible=true")["updates"])
    if operation == "list":
        page = send_request("pledges?limit=5000")
        count = len(page["pledges"])
        while page["next_cursor"]:
            page = send_request(f"pledges?limit=5000&after={page['next_cursor']}")
            count += len(page["pledges"])
        return count
    items = cluster.create_items(operation, fleet)
    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        return sum(
            pool.map(send_batch, (items[start : start + BATCH_SIZE] for start in range(0, len(items), BATCH_SIZE)))
        )


def call_java(driver: subprocess.Popen[str], interface: str, operation: str, fleet: Fleet) -> int:
    assert driver.stdin and driver.stdout
    print(interface, operation, *vars(fleet).values(), file=driver.stdin, flush=True)
    return int(driver.stdout.readline())


def read_cpu_seconds(process_ids: list[int]) -> float:
    rows = [Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split() for process_id in process_ids]
    return sum(int(row[11]) + int(row[12]) for row in rows) / os.sysconf("SC_CLK_TCK")


def measure_size(
    cluster: Cluster, driver: subprocess.Popen[str], pledge_count: int, options: argparse.Namespace
) -> None:
    interfaces = options.interfaces
    # The runners have fleets of their own, because they acknowledge too.
    fleets = {(interface, False): cluster.create_fleet(pledge_count) for interface in interfaces}
    fleets |= {(name, True): cluster.create_fleet(pledge_count) for name in ("python", "java") if name in interfaces}
    cells: dict[str, dict[str, str]] = {}

    def read_times() -> list[float]:
        return [time.monotonic(), read_cpu_seconds(cluster.process_ids), read_cpu_seconds([os.getpid(), driver.pid])]

    def run_operation(interface: str, operation: str, fleet: Fleet) -> str:
        start_times = read_times()
        if interface in ("grpc", "java"):
            count = call_java(driver, interface, operation, fleet)
        else:
            count = (call_http if interface == "http" else call_python)(cluster, operation, fleet)
        expected_count = 1 if operation == "eligible" else pledge_count
        if count != expected_count:
            raise SystemExit(f"{operation} through {interface}: {count} items succeeded, expected {expected_count}")
        elapsed, replica_cpu, client_cpu = (end - start for start, end in zip(start_times, read_times()))
        return f"{elapsed:.2f} ({replica_cpu:.1f} + {client_cpu:.1f})"

    deadline = time.time() + 20 + len(fleets) * pledge_count / options.min_rate
    for (interface, has_runner), fleet in fleets.items():
        cluster.open_round(fleet, deadline)
        for operation in ("eligible", "submit"):
            cell = run_operation("java" if has_runner else interface, operation, fleet)
            if not has_runner:
                cells.setdefault(operation, {})[interface] = cell
    for fleet in fleets.values():
        cluster.admin.await_outcome(fleet.round_id, deadline + 60 - time.time())
    for operation in DECIDED_OPERATIONS:
        for (interface, has_runner), fleet in fleets.items():
            if has_runner == (operation == "run"):
                cells.setdefault(operation, {})[interface] = run_operation(interface, operation, fleet)
    for operation, row in cells.items():
        print(
            "|",
            " | ".join([f"{pledge_count:,}", operation, *(row.get(name, "") for name in interfaces)]),
            "|",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, required=True, help="the cluster directory")
    parser.add_argument("--sizes", type=int, nargs="+", default=[100, 10_000, 100_000])
    parser.add_argument("--interfaces", nargs="+", choices=INTERFACES, default=list(INTERFACES))
    parser.add_argument("--min-rate", type=int, default=6_000, help="pledges a second for which the deadline allows")
    options = parser.parse_args()
    cluster = Cluster(options.dir)
    java = Path(os.environ["JAVA_HOME"], "bin", "java")
    source_file = Path(__file__).with_name("JavaDriver.java")
    command = [
        java,
        "-Xmx2g",
        "--enable-native-access=ALL-UNNAMED",
        "--sun-misc-unsafe-memory-access=allow",
        "-cp",
        f"{REPOSITORY}/cli/target/lib/*",
        source_file,
        cluster.federation_file,
    ]
    with subprocess.Popen(
        [*command, cluster.owner_id], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as driver:
        assert driver.stdout and driver.stdout.readline() == "ready\n"
        print("| Items | Seconds to |", " | ".join(options.interfaces), "|")
        for pledge_count in options.sizes:
            measure_size(cluster, driver, pledge_count, options)


if __name__ == "__main__":
    main()
