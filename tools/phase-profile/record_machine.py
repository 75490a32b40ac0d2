#!/usr/bin/env python3
"""Samples this machine's CPU time, and the threads and metrics of a cluster's replicas on it, until SIGTERM or SIGINT.

It writes gzipped lines of JSON, which summarize_run.py reads. A copy of the file is readable at any time.
"""

import argparse
import gzip
import http.client
import json
import os
import signal
import ssl
import threading
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

CPU_INTERVAL_SECONDS = 0.2
METRICS_INTERVAL_SECONDS = 1.0
DISCOVERY_INTERVAL_SECONDS = 5.0
METRICS_TIMEOUT_SECONDS = 20.0
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
METRIC_PREFIXES = (
    "troth_certified_height",
    "troth_oldest_undecided_round_seconds",
    "troth_stage_seconds_count",
    "troth_stage_seconds_sum",
    "troth_term",
)
# Linux keeps 15 characters of a thread's name. A replica's workers run one another's stages, so theirs say too little
# to separate the fold from the other stages.
THREAD_PREFIXES = {
    "compiler": ("C1 ", "C2 "),
    "collector": ("G1 ", "GC ", "VM Thread"),
    "network": ("troth-peer", "troth-network", "troth-group"),
    "storage": ("troth-archive", "troth-checkpoin", "troth-index", "troth-raft", "rocksdb"),
}

JsonObject = dict[str, Any]


@dataclass
class ThreadTimes:
    category: str
    run_nanos: int
    queue_nanos: int


class ReplicaThreads:
    """Reads the scheduler's statistics of one process."""

    def __init__(self, pid: str) -> None:
        self._task_directory = f"/proc/{pid}/task"
        self._times_by_thread: dict[str, ThreadTimes] = {}
        self.read_micros()

    def read_micros(self) -> Counter[str]:
        """Returns the time since the last call that each category ran, and as `queued` the time that all were runnable."""
        micros: Counter[str] = Counter()
        try:
            thread_ids = os.listdir(self._task_directory)
        except FileNotFoundError:
            return micros
        for thread_id in thread_ids:
            try:
                run_nanos, queue_nanos = map(int, self._read_file(thread_id, "schedstat").split()[:2])
                times = self._times_by_thread.get(thread_id)
                if times is None:
                    times = self._times_by_thread[thread_id] = ThreadTimes(self._classify_thread(thread_id), 0, 0)
            except (FileNotFoundError, ProcessLookupError):
                continue
            micros[times.category] += (run_nanos - times.run_nanos) // 1000
            micros["queued"] += (queue_nanos - times.queue_nanos) // 1000
            times.run_nanos, times.queue_nanos = run_nanos, queue_nanos
        return +micros

    def _classify_thread(self, thread_id: str) -> str:
        name = self._read_file(thread_id, "comm").decode(errors="replace")
        return next((category for category, prefixes in THREAD_PREFIXES.items() if name.startswith(prefixes)), "other")

    def _read_file(self, thread_id: str, name: str) -> bytes:
        with open(f"{self._task_directory}/{thread_id}/{name}", "rb", buffering=0) as file:
            return file.read(128)


def find_replicas(cluster_directory: Path) -> dict[str, str]:
    """Returns "ORGANIZATION/REPLICA" by the pid of each running replica."""
    replicas = {}
    for process in Path("/proc").glob("[0-9]*"):
        try:
            arguments = os.fsdecode((process / "cmdline").read_bytes()).split("\0")
        except OSError:
            continue
        for argument in arguments:
            if argument.startswith(f"{cluster_directory}/") and argument.endswith("/node.json"):
                replicas[process.name] = "/".join(Path(argument).parts[-3:-1])
    return replicas


def read_cpu_ticks() -> Counter[str]:
    with open("/proc/stat") as file:
        return Counter(dict(zip(CPU_STATES, map(int, file.readline().split()[1:]), strict=False)))


def sample_metrics(name: str, cluster: JsonObject, ca_file: Path, write_sample: Callable[[JsonObject], None]) -> None:
    organization_id, replica_id = name.split("/")
    organization = next(entry for entry in cluster["organizations"] if entry["id"] == organization_id)
    url = next(replica["url"] for replica in organization["replicas"] if replica["id"] == replica_id)
    connection = http.client.HTTPSConnection(
        urlsplit(url).netloc, context=ssl.create_default_context(cafile=ca_file), timeout=METRICS_TIMEOUT_SECONDS
    )
    previous: dict[str, float] = {}
    while True:
        time.sleep(METRICS_INTERVAL_SECONDS)
        try:
            connection.request("GET", "/metrics", headers={"Authorization": f"Bearer {organization['admin_token']}"})
            lines = connection.getresponse().read().decode().splitlines()
        except (OSError, http.client.HTTPException):
            connection.close()
            continue
        pairs = (line.removeprefix("troth_").rsplit(" ", 1) for line in lines if line.startswith(METRIC_PREFIXES))
        metrics = {metric: round(float(value), 3) for metric, value in pairs}
        changes = {metric: value for metric, value in metrics.items() if previous.get(metric) != value}
        write_sample({"replica": name, "metric_changes": changes})
        previous = metrics


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster_directory", type=Path)
    parser.add_argument("samples_file", type=Path, help="its name, without .jsonl.gz, names this machine")
    arguments = parser.parse_args()
    directory: Path = arguments.cluster_directory.absolute()
    try:
        cluster = json.loads((directory / "cluster.json").read_text())
        output = gzip.open(arguments.samples_file, "wt")  # noqa: SIM115
    except OSError as error:
        parser.error(str(error))

    stopped, lock = threading.Event(), threading.Lock()
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(signal_number, lambda *_: stopped.set())

    def write_sample(sample: JsonObject) -> None:
        with lock:
            if not stopped.is_set():
                output.write(json.dumps({"time": round(time.time(), 3), **sample}, separators=(",", ":")) + "\n")

    write_sample({"core_count": os.cpu_count()})
    threads_by_pid: dict[str, tuple[str, ReplicaThreads]] = {}
    sampled_names: set[str] = set()
    previous_ticks, next_discovery_time = read_cpu_ticks(), 0.0
    while not stopped.wait(CPU_INTERVAL_SECONDS):
        ticks = read_cpu_ticks()
        millis_by_replica = {
            name: {category: round(micros / 1000, 1) for category, micros in threads.read_micros().items()}
            for name, threads in threads_by_pid.values()
        }
        write_sample({"ticks": ticks - previous_ticks, "thread_millis": millis_by_replica})
        previous_ticks = ticks
        if time.monotonic() >= next_discovery_time:
            next_discovery_time = time.monotonic() + DISCOVERY_INTERVAL_SECONDS
            replicas = find_replicas(directory)
            threads_by_pid = {
                pid: threads_by_pid.get(pid) or (name, ReplicaThreads(pid)) for pid, name in replicas.items()
            }
            for name in set(replicas.values()) - sampled_names:
                sampled_names.add(name)
                sampler_arguments = (name, cluster, directory / "ca.pem", write_sample)
                threading.Thread(target=sample_metrics, args=sampler_arguments, daemon=True).start()
            with lock:
                output.flush()
    with lock:
        output.close()


if __name__ == "__main__":
    main()
