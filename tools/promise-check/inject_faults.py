#!/usr/bin/env python3
"""Runs one replica of a test cluster, and injects process, disk and clock faults into it.

Run it on each replica's host with the same --seed. The replicas of an organization derive the same schedule, in which
each interval has one fault for one replica. After a power loss, run the same command again: it undoes an interrupted
fault and resumes the schedule. full_disk and clock_step affect the whole host, so use them on disposable hosts only.
"""

import argparse
import contextlib
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

from client import Cluster, Recorder
from launcher import run_replica_command, start_replica

FAULT_KINDS = ["kill", "pause", "empty_disk", "old_disk", "corrupt_disk", "full_disk", "clock_step"]
DISK_FAILURE_EXIT_STATUS = 70
MAX_CLOCK_SKEW_MILLIS = 1000
# A leader whose clock steps hands over at once. Its successor did not lead this long before, and so keeps its clock.
LEADER_CHECK_ADVANCE_SECONDS = 1.0


def draw_nonzero_position(path, last_count=None):
    """Returns the position of a random nonzero byte, or of one of the last `last_count`, or 0 if there is none.

    Most of a Raft segment is zero padding, which no checksum covers.
    """
    content = path.read_bytes()
    nonzero_count = len(content) - content.count(0)
    if nonzero_count == 0:
        return 0
    positions_from_end = itertools.compress(reversed(range(len(content))), reversed(content))
    index = random.randrange(min(nonzero_count, last_count or nonzero_count))
    return next(itertools.islice(positions_from_end, index, None))


class FaultInjector:
    def __init__(self, options):
        self.options = options
        # A connection that a power loss has broken would make a ready replica look unavailable.
        self.cluster = Cluster(options.dir, max_idle_connections_per_replica=0)
        organization_id, self.replica_id = options.replica.split(":")
        self.organization = self.cluster.organizations[organization_id]
        self.replica_directory = options.dir / organization_id / self.replica_id
        self.data_directory = self.replica_directory / "data"
        self.snapshot_directory = self.replica_directory / "data.snapshot"
        self.filler_file = self.replica_directory / "filler"
        self.log_file = options.output / "node.log"
        self.recorder = Recorder(options.output / "faults.jsonl")
        self.process = None

        # The schedule follows the monotonic clock, because the system clock is subject to faults.
        origin_file = options.output / "origin.json"
        self.is_first_start = not origin_file.exists()
        if self.is_first_start:
            origin_file.write_text(json.dumps({"clock_offset": time.time() - time.monotonic(), "start": time.time()}))
        self.origin = json.loads(origin_file.read_text())

    def get_true_time(self):
        return time.monotonic() + self.origin["clock_offset"]

    def run(self):
        self.filler_file.unlink(missing_ok=True)
        if "clock_step" in self.options.kinds and abs(time.time() - self.get_true_time()) > 60:
            self.set_clock(0)
        self.start_replica()
        threading.Thread(target=self.rotate_keys, daemon=True).start()
        schedule = random.Random(f"{self.options.seed}:{self.organization.id}")
        first_fault_at = self.origin["start"] + self.options.delay + schedule.uniform(0, self.options.interval)
        for index in range(int(self.options.seconds / self.options.interval)):
            kind = schedule.choice(self.options.kinds)
            target = schedule.choice(["leader", schedule.choice(list(self.organization.replica_urls))])
            duration_seconds = schedule.uniform(0.1, 0.5) * self.options.interval
            due_at = first_fault_at + index * self.options.interval
            if due_at < self.get_true_time():
                continue
            steps_leader_clock = (kind, target) == ("clock_step", "leader")
            self.supervise_until(due_at - min(LEADER_CHECK_ADVANCE_SECONDS, self.options.interval / 4))
            was_leader = steps_leader_clock and self.is_target("leader") and self.get_true_time() < due_at
            self.supervise_until(due_at)
            if not self.is_target(target):
                continue
            if steps_leader_clock and not (was_leader and self.is_only_clock_target()):
                kind = "pause"
            getattr(self, f"inject_{kind}")(duration_seconds)
        self.supervise_until(float("inf"))

    def rotate_keys(self) -> None:
        """Follows a schedule of its own, so that a rotation can overlap any fault, or another replica's rotation."""
        options = self.options
        schedule = random.Random(f"{options.seed}:{options.replica}:rotate-key")
        for offset_seconds in sorted(schedule.uniform(0, options.seconds) for _ in range(options.key_rotations)):
            remaining_seconds = self.origin["start"] + options.delay + offset_seconds - self.get_true_time()
            if remaining_seconds > 0:
                time.sleep(remaining_seconds)
                result = run_replica_command(options, "rotate-key", str(self.replica_directory))
                self.record_event("change_key_set", **result)

    def is_target(self, target):
        if target == "leader":
            return self.fetch_status(self.replica_id).get("role") == "LEADER"
        return target == self.replica_id

    def is_only_clock_target(self):
        """Returns whether this replica leads and none reports a wrong clock. Two would be outside the fault model."""
        statuses = [self.fetch_status(replica_id) for replica_id in self.organization.replica_urls]
        are_clocks_right = all(
            abs(status.get("clock_skew_millis", 0)) <= MAX_CLOCK_SKEW_MILLIS for status in statuses if status
        )
        return are_clocks_right and self.is_target("leader")

    def fetch_status(self, replica_id):
        return self.cluster.fetch_status(self.organization, replica_id)

    def is_group_ready(self):
        """Losing a disk before the previous loss is repaired would be outside the fault model."""
        return all(self.fetch_status(replica_id).get("ready") for replica_id in self.organization.replica_urls)

    def record_event(self, operation, **details):
        self.recorder.append_entry(
            {"operation": operation, "replica": self.options.replica, "time": self.get_true_time(), **details}
        )

    def start_replica(self):
        self.process = start_replica(self.options, self.replica_directory, self.log_file, self.is_first_start)
        self.is_first_start = False

    def kill_replica(self):
        self.process.kill()
        self.process.wait()

    def supervise_until(self, end_time):
        while (remaining_seconds := end_time - self.get_true_time()) > 0:
            with contextlib.suppress(subprocess.TimeoutExpired):
                exit_status = self.process.wait(min(remaining_seconds, 1))
                # SIGKILL comes from outside, such as a simulated power loss.
                if exit_status != -signal.SIGKILL:
                    self.record_event("unexpected_exit", exit_status=exit_status)
                time.sleep(1)
                self.start_replica()

    def set_clock(self, error_seconds):
        time.clock_settime(time.CLOCK_REALTIME, self.get_true_time() + error_seconds)

    def delete_directory(self, directory):
        """Renames first, so that a power loss leaves all of `directory` or none of it."""
        trash_directory = self.replica_directory / "data.deleted"
        shutil.rmtree(trash_directory, ignore_errors=True)
        if directory.exists():
            directory.rename(trash_directory)
            shutil.rmtree(trash_directory)

    def take_snapshot(self):
        partial_directory = self.replica_directory / "data.partial"
        self.delete_directory(partial_directory)
        shutil.copytree(self.data_directory, partial_directory)
        os.sync()
        partial_directory.rename(self.snapshot_directory)

    def inject_kill(self, duration_seconds):
        self.record_event("fault", kind="kill")
        self.kill_replica()
        time.sleep(duration_seconds)
        self.start_replica()

    def inject_pause(self, duration_seconds):
        self.record_event("fault", kind="pause")
        self.process.send_signal(signal.SIGSTOP)
        time.sleep(duration_seconds)
        self.process.send_signal(signal.SIGCONT)

    def inject_empty_disk(self, duration_seconds):
        if not self.is_group_ready():
            return self.inject_pause(duration_seconds)
        self.record_event("fault", kind="empty_disk")
        self.kill_replica()
        self.delete_directory(self.data_directory)
        self.start_replica()

    def inject_old_disk(self, duration_seconds):
        """Copies the disk, lets the replica acknowledge more writes, and restarts it from the copy."""
        if not self.is_group_ready():
            return self.inject_pause(duration_seconds)
        if not self.snapshot_directory.exists():
            self.process.send_signal(signal.SIGSTOP)
            # Until every thread has stopped, one can still delete a file that is being copied.
            with contextlib.suppress(ChildProcessError):
                os.waitid(os.P_PID, self.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            self.take_snapshot()
            self.process.send_signal(signal.SIGCONT)
            time.sleep(duration_seconds)
        self.record_event("fault", kind="old_disk")
        self.kill_replica()
        self.delete_directory(self.data_directory)
        self.snapshot_directory.rename(self.data_directory)
        self.start_replica()

    def inject_corrupt_disk(self, duration_seconds):
        """Overwrites bytes of the newest Raft and archive segments and of the name index, and truncates a segment."""
        if not self.is_group_ready():
            return self.inject_pause(duration_seconds)
        self.record_event("fault", kind="corrupt_disk")
        self.kill_replica()
        segments = [max((self.data_directory / name).glob("*.log")) for name in ("raft", "archive")]
        indexes = list(self.data_directory.rglob("packs-*"))
        for path in segments + indexes:
            with open(path, "r+b") as file:
                file.seek(draw_nonzero_position(path))
                file.write(random.randbytes(random.choice([1, 4096])))
        truncated_segment = random.choice(segments)
        os.truncate(truncated_segment, draw_nonzero_position(truncated_segment, last_count=100_000))
        self.start_replica()

    def inject_full_disk(self, duration_seconds):
        self.record_event("fault", kind="full_disk")
        with open(self.filler_file, "wb", buffering=0) as filler:
            filled_bytes = 0
            for size_exponent in range(40, 11, -1):
                with contextlib.suppress(OSError):
                    while shutil.disk_usage(self.replica_directory).free >> size_exponent or size_exponent < 30:
                        os.posix_fallocate(filler.fileno(), filled_bytes, 1 << size_exponent)
                        filled_bytes += 1 << size_exponent
        time.sleep(duration_seconds)
        self.filler_file.unlink()
        with contextlib.suppress(subprocess.TimeoutExpired):
            exit_status = self.process.wait(1)
            is_expected = exit_status == DISK_FAILURE_EXIT_STATUS
            self.record_event("full_disk_exit" if is_expected else "unexpected_exit", exit_status=exit_status)
            self.start_replica()

    def inject_clock_step(self, duration_seconds):
        error_hours = random.choice([-9, -3, -1, 1, 3, 9])
        self.record_event("fault", kind="clock_step", error_hours=error_hours)
        self.set_clock(3600 * error_hours)
        time.sleep(duration_seconds)
        self.set_clock(0)


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, required=True, help="this host's copy of the cluster directory")
    parser.add_argument("--replica", required=True, help="ORGANIZATION:REPLICA")
    parser.add_argument("--troth", required=True, help="the troth launcher")
    parser.add_argument("--output", type=Path, required=True, help="a directory for logs, on another disk than --dir")
    parser.add_argument("--kinds", nargs="+", choices=FAULT_KINDS, required=True)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--delay", type=float, default=30, help="seconds before the first fault")
    parser.add_argument("--seconds", type=float, default=300, help="the length of the schedule")
    parser.add_argument("--interval", type=float, default=8, help="seconds between an organization's faults")
    parser.add_argument("--key-rotations", type=int, default=3, help="attempts to rotate this replica's signing key")
    return parser.parse_args()


if __name__ == "__main__":
    FaultInjector(parse_options()).run()
