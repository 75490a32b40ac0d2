#!/usr/bin/env python3
"""Runs a command against a local cluster, and writes its replicas' thread times and metrics as lines of JSON.

Usage: record_run.py CLUSTER_DIRECTORY SAMPLES_FILE COMMAND...
"""

import http.client
import json
import ssl
import subprocess
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

THREAD_INTERVAL_SECONDS = 0.5
METRICS_INTERVAL_SECONDS = 0.2
METRIC_PREFIXES = ("troth_oldest_", "troth_effects_total", "troth_stage_seconds_sum", "troth_stage_seconds_count")
CATEGORY_PREFIXES = {
    "compiler": ("C1 ", "C2 "),
    "collector": ("G1 ", "GC ", "VM Thread"),
    "network": ("troth-network", "troth-peer", "vert.x"),
    "fold": ("troth-fold", "troth-solve"),
    "storage": ("troth-archive", "troth-checkpoin", "troth-index", "troth-raft", "rocksdb"),
}

Sample = dict[str, Any]


def read_threads(pid: int, totals_by_thread: dict[Path, tuple[int, int]]) -> dict[str, float]:
    """Returns the seconds that each category ran and queued since the last call, and whether a thread awaits a disk."""
    result: defaultdict[str, float] = defaultdict(float)
    for thread in Path(f"/proc/{pid}/task").glob("*"):
        try:
            name, state = (thread / "stat").read_text().split("(", 1)[1].rsplit(") ", 1)
            run_nanos, queue_nanos = map(int, (thread / "schedstat").read_text().split()[:2])
        except (FileNotFoundError, ProcessLookupError):
            continue
        category = next((key for key, prefixes in CATEGORY_PREFIXES.items() if name.startswith(prefixes)), "other")
        previous_run_nanos, previous_queue_nanos = totals_by_thread.get(thread, (run_nanos, queue_nanos))
        totals_by_thread[thread] = (run_nanos, queue_nanos)
        result[f"run_{category}"] += (run_nanos - previous_run_nanos) / 1e9
        result[f"queue_{category}"] += (queue_nanos - previous_queue_nanos) / 1e9
        result["is_on_disk"] = max(result["is_on_disk"], state.startswith("D"))
    return result


def sample_threads(organizations: list[Sample], write_sample: Callable[[Sample], None]) -> None:
    totals_by_thread: dict[Path, tuple[int, int]] = {}
    while True:
        time.sleep(THREAD_INTERVAL_SECONDS)
        for organization in organizations:
            for replica in organization["replicas"]:
                threads = read_threads(replica["pid"], totals_by_thread)
                write_sample({"organization": organization["id"], "replica": replica["id"], "threads": threads})


def sample_metrics(organization: Sample, ca_file: str, write_sample: Callable[[Sample], None]) -> None:
    address = urlsplit(organization["replicas"][0]["url"]).netloc
    connection = http.client.HTTPSConnection(address, context=ssl.create_default_context(cafile=ca_file))
    while True:
        time.sleep(METRICS_INTERVAL_SECONDS)
        connection.request("GET", "/metrics", headers={"Authorization": f"Bearer {organization['admin_token']}"})
        lines = connection.getresponse().read().decode().splitlines()
        pairs = (line.rsplit(" ", 1) for line in lines if line.startswith(METRIC_PREFIXES))
        write_sample({"organization": organization["id"], "metrics": {name: float(value) for name, value in pairs}})


def main() -> int:
    cluster_directory, samples_file, *command = sys.argv[1:]
    cluster = json.loads((Path(cluster_directory) / "cluster.json").read_text())
    samples: list[Sample] = []

    def write_sample(sample: Sample) -> None:
        samples.append({"time": time.time(), **sample})

    threading.Thread(target=sample_threads, args=(cluster["organizations"], write_sample), daemon=True).start()
    for organization in cluster["organizations"]:
        arguments = (organization, cluster["ca_file"], write_sample)
        threading.Thread(target=sample_metrics, args=arguments, daemon=True).start()
    exit_status = subprocess.call(command)
    Path(samples_file).write_text("".join(json.dumps(sample) + "\n" for sample in samples[:]))
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
