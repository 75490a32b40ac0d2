#!/usr/bin/env python3
"""Repeatedly adds a replica to one organization of a test cluster, replaces it with another, and removes that.

Run it on a host that has no other replica of that organization. After a power loss, run the same command again.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

from client import Cluster, Recorder
from launcher import run_replica_command, start_replica

STEPS_PER_CYCLE = 3


class MemberChanger:
    """Step N adds the replica `added-N` and removes that of step N - 1. The last step of a cycle adds none."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.cluster = Cluster(options.dir, max_idle_connections_per_replica=0)
        self.organization = self.cluster.organizations[options.organization]
        self.recorder = Recorder(options.output / "faults.jsonl")
        self.progress_file = options.output / "progress.json"
        self.processes: dict[str, subprocess.Popen] = {}

    def run(self) -> None:
        options = self.options
        step, due_at = 0, time.time() + options.delay
        end_time = due_at + options.seconds
        if self.progress_file.exists():
            step, due_at, end_time = json.loads(self.progress_file.read_text())
        while True:
            self.progress_file.write_text(json.dumps([step, due_at, end_time]))
            if due_at >= end_time and step % STEPS_PER_CYCLE == 0:
                return
            self.run_step(step, due_at)
            step, due_at = step + 1, min(end_time, time.time() + options.interval)

    def run_step(self, step: int, due_at: float) -> None:
        removed_id = self.create_replica(step - 1) if step % STEPS_PER_CYCLE else None
        time.sleep(max(0, due_at - time.time()))
        added_id = self.create_replica(step) if (step + 1) % STEPS_PER_CYCLE else None
        if added_id:
            arguments = ["add", str(self.get_directory(added_id)), *(["--replaces", removed_id] if removed_id else [])]
        else:
            arguments = ["remove", f"{self.organization.id}:{removed_id}"]
        while True:
            result = run_replica_command(self.options, *arguments)
            self.record_event("change_key_set", added_id or removed_id, removed_id=removed_id, **result)
            self.restart_exited_replicas()
            # Unlike `add`, a repeated `remove` fails if an earlier attempt took effect.
            if result["exit_status"] == 0 or (not added_id and self.has_left_group(removed_id)):
                break
            time.sleep(1)
        if removed_id:
            process = self.processes.pop(removed_id)
            process.kill()
            process.wait()

    def get_directory(self, replica_id: str) -> Path:
        return self.options.dir / self.organization.id / replica_id

    def get_log_path(self, replica_id: str) -> Path:
        return self.options.output / f"{replica_id}.log"

    def create_replica(self, step: int) -> str:
        """Creates the replica of `step` unless it has run before, starts it unless it runs, and returns its id."""
        replica_id = f"added-{step}"
        directory = self.get_directory(replica_id)
        if not self.get_log_path(replica_id).exists():
            # A power loss may have interrupted an earlier attempt.
            shutil.rmtree(directory, ignore_errors=True)
            address = f"{self.options.host}:{self.options.base_port + 2 * step}"
            subprocess.run([self.options.troth, "replica", "create", directory, "--address", address], check=True)
            os.sync()
        if replica_id not in self.processes:
            self.start_process(replica_id)
        return replica_id

    def start_process(self, replica_id: str) -> None:
        log_path = self.get_log_path(replica_id)
        self.processes[replica_id] = start_replica(self.options, self.get_directory(replica_id), log_path)

    def restart_exited_replicas(self) -> None:
        for replica_id, process in self.processes.items():
            # SIGKILL comes from a simulated power loss, which ends this program too.
            if process.poll() not in (None, -signal.SIGKILL):
                self.record_event("unexpected_exit", replica_id, exit_status=process.returncode)
                self.start_process(replica_id)

    def has_left_group(self, replica_id: str | None) -> bool:
        statuses = [self.cluster.fetch_status(self.organization, each) for each in self.organization.replica_urls]
        return all(
            status.get("ready")
            and replica_id not in status["voter_ids"] + [each["id"] for each in status["key_set"]["members"]]
            for status in statuses
        )

    def record_event(self, operation: str, replica_id: str | None, **details: object) -> None:
        replica = f"{self.organization.id}:{replica_id}"
        self.recorder.append_entry({"operation": operation, "replica": replica, "time": time.time(), **details})


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, required=True, help="this host's copy of the cluster directory")
    parser.add_argument("--organization", required=True, help="an organization of 3 or 4 replicas")
    parser.add_argument("--host", required=True, help="this host's name")
    parser.add_argument("--base-port", type=int, default=7600, help="each step uses the next 2 ports")
    parser.add_argument("--troth", required=True, help="the troth launcher")
    parser.add_argument("--output", type=Path, required=True, help="a directory for logs, on another disk than --dir")
    parser.add_argument("--delay", type=float, default=30, help="seconds before the first change")
    parser.add_argument("--seconds", type=float, default=300, help="for how long new cycles begin")
    parser.add_argument("--interval", type=float, default=20, help="seconds between changes")
    return parser.parse_args()


if __name__ == "__main__":
    MemberChanger(parse_options()).run()
