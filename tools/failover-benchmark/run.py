#!/usr/bin/env python3
"""Times the loss of a leader on real processes, and counts the elections of healthy runs.

Usage, as root in the checkout to measure: unshare --net run.py DIRECTORY SCENARIO... [-- CLUSTER_OPTION...]
It needs iproute2, and nftables for the cuts.
A scenario is healthy, gate, pause, cut, cut-group or kill. A killed replica is not restarted, so kill comes last.
"""

import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import sys
import time
import urllib.request
from dataclasses import dataclass
from pathlib import Path

RATE = os.environ.get("RATE", "5560")
GATE_ROUND_COUNT = os.environ.get("GATE_ROUND_COUNT", "5000")
# A list for taskset. A short one models an oversubscribed machine.
REPLICA_CORES = os.environ.get("REPLICA_CORES", "")
# After the start of the driver. Each fault hits another organization.
FAULT_START_SECONDS = (10, 16)
FAULT_DURATION_SECONDS = 2
REPORT_FIELDS = (
    "ack_p99_ms",
    "ack_max_ms",
    "deadline_to_effect_p99_ms",
    "deadline_to_effect_max_ms",
    "refused_late",
)


@dataclass(frozen=True)
class Replica:
    api_port: int
    is_leader: bool
    term: int


def fetch_replicas(directory: Path) -> list[list[Replica]]:
    """Returns the running replicas of each organization."""
    context = ssl.create_default_context(cafile=directory / "ca.pem")
    groups = []
    for organization in json.loads((directory / "cluster.json").read_text())[
        "organizations"
    ]:
        group = []
        for replica in organization["replicas"]:
            headers = {"Authorization": f"Bearer {organization['admin_token']}"}
            request = urllib.request.Request(
                replica["url"] + "/v1/status", headers=headers
            )
            try:
                with urllib.request.urlopen(
                    request, context=context, timeout=20
                ) as response:
                    status = json.load(response)
            except OSError:
                continue
            api_port = int(replica["url"].rsplit(":", 1)[1])
            group.append(
                Replica(
                    api_port, status["role"].endswith("LEADER"), int(status["term"])
                )
            )
        groups.append(group)
    return groups


def sum_terms(directory: Path) -> int:
    return sum(
        max(replica.term for replica in group) for group in fetch_replicas(directory)
    )


def list_sockets(state: str) -> list[tuple[int, str, str]]:
    """Returns the process ID, the local port and the remote port of each socket."""
    output = subprocess.check_output(["ss", "-Htnp", "state", state], text=True)
    return [
        (int(pid), local, remote)
        for local, remote, pid in re.findall(r":(\d+) +\S+:(\S+) .*?pid=(\d+)", output)
    ]


def find_process_id(replica: Replica) -> int:
    return next(
        pid
        for pid, port, _ in list_sockets("listening")
        if int(port) == replica.api_port
    )


def cut_connections(process_id: int, remote_process_ids: set[int] | None) -> None:
    """Drops the packets of the open connections. Without `remote_process_ids` it covers all, and new inbound ones."""
    sockets = list_sockets("established")
    process_ids = {(local, remote): pid for pid, local, remote in sockets}
    pairs = [
        f"{local} . {remote}, {remote} . {local}"
        for pid, local, remote in sockets
        if pid == process_id
        and (
            remote_process_ids is None
            or process_ids.get((remote, local)) in remote_process_ids
        )
    ]
    rules = [f"tcp sport . tcp dport {{ {', '.join(pairs)} }} drop"]
    if remote_process_ids is None:
        rules += [
            f"tcp dport {port} drop"
            for pid, port, _ in list_sockets("listening")
            if pid == process_id
        ]
    table = (
        "table inet fault { chain input { type filter hook input priority 0\n"
        + "\n".join(rules)
        + "\n}\n}\n"
    )
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)


def inject_fault(scenario: str, group: list[Replica]) -> None:
    leader_id = find_process_id(next(replica for replica in group if replica.is_leader))
    if scenario == "kill":
        os.kill(leader_id, signal.SIGKILL)
    elif scenario == "pause":
        os.kill(leader_id, signal.SIGSTOP)
        time.sleep(FAULT_DURATION_SECONDS)
        os.kill(leader_id, signal.SIGCONT)
    else:
        cut_connections(
            leader_id,
            set(map(find_process_id, group)) if scenario == "cut-group" else None,
        )
        time.sleep(FAULT_DURATION_SECONDS)
        subprocess.run(["nft", "delete", "table", "inet", "fault"], check=True)


def run_scenario(directory: Path, scenario: str, seed: int) -> None:
    initial_term_sum = sum_terms(directory)
    if scenario == "gate":
        workload = [
            "aligned",
            "--aligned-rounds",
            GATE_ROUND_COUNT,
            "--preload-rate",
            "10000",
            "--seconds",
            "6",
        ]
    else:
        workload = ["steady", "--seconds", "17"]
    ramp_seconds = "20" if seed == 1 else "1"
    options = [
        "--rate",
        RATE,
        "--ramp",
        ramp_seconds,
        "--warmup",
        "3",
        "--seed",
        str(seed),
        "--no-replay",
    ]
    command = ["./troth", "bench", *workload, *options, "--dir", str(directory)]
    start_time = time.monotonic()
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
    ) as driver:
        if scenario not in ("healthy", "gate"):
            for index, start_seconds in enumerate(FAULT_START_SECONDS):
                time.sleep(max(0, start_time + start_seconds - time.monotonic()))
                inject_fault(scenario, fetch_replicas(directory)[index])
        report = json.loads(driver.communicate()[0] or "{}")
    figures = " ".join(
        f"{name}={report.get(name)}"
        for name in (*REPORT_FIELDS, "server_cpu_s_per_1000", "correct")
    )
    print(
        f"{scenario}: {figures} elections={sum_terms(directory) - initial_term_sum}",
        flush=True,
    )


def main() -> None:
    arguments = [*sys.argv[1:], "--"]
    separator_index = arguments.index("--")
    directory, scenarios = Path(arguments[0]), arguments[1:separator_index]
    if directory.exists():
        sys.exit(f"directory={directory} exists, and would be deleted")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    affinity = ["taskset", "-c", REPLICA_CORES] if REPLICA_CORES else []
    start = [
        "./troth",
        "cluster",
        "start",
        "--dir",
        str(directory),
        "--jvm-option=-Dtroth.warmup=false",
    ]
    try:
        subprocess.run(
            [*affinity, *start, *arguments[separator_index + 1 : -1]],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        for seed, scenario in enumerate(scenarios, start=1):
            run_scenario(directory, scenario, seed)
    finally:
        subprocess.run(
            ["./troth", "cluster", "stop", "--dir", str(directory)],
            check=False,
            stdout=subprocess.DEVNULL,
        )
        shutil.rmtree(directory, ignore_errors=True)


if __name__ == "__main__":
    main()
