"""Simulates a machine for each replica: a network namespace, an ext4 loop device and a wall clock offset."""

import fcntl
import json
import os
import signal
import struct
import subprocess
import threading
import time
from collections.abc import Callable, Iterable
from pathlib import Path

from client import Cluster, Recorder

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
CLIENT_ADDRESS = "10.77.0.254"
JAVA_OPTIONS = "-Xms512m -Xmx512m -XX:ActiveProcessorCount=4 -XX:TieredStopAtLevel=1 -Dtroth.warmup=false"


def run_command(*arguments: object) -> None:
    subprocess.run([str(each) for each in arguments], check=True, stdin=subprocess.DEVNULL)


def wait_until(condition: Callable[[], object], description: str, timeout_seconds: float = 150) -> None:
    expires_at = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > expires_at:
            raise TimeoutError(f"timeout_seconds={timeout_seconds} elapsed while waiting until {description}")
        time.sleep(0.25)


class Machine:
    def __init__(self, federation: "Federation", organization_id: str, replica_id: str, address: str) -> None:
        self.federation = federation
        self.organization_id = organization_id
        self.replica_id = replica_id
        self.name = f"{organization_id}:{replica_id}"
        self.address = address
        self.namespace = "host" + address.rpartition(".")[2]
        self.directory = federation.cluster_directory / organization_id / replica_id
        self.mount_point = self.directory / "disk"
        self.data_directory = self.mount_point / "data"
        self.image_file = federation.image_directory / f"{self.namespace}.img"
        self.snapshot_directory = federation.image_directory / f"{self.namespace}.snapshot"
        self.shim_file = self.directory / "fault-shim"
        self.log_file = self.directory / "node.log"
        self.launcher = federation.first_launcher
        self.process: subprocess.Popen | None = None
        self.process_lock = threading.RLock()

    def create_devices(self) -> None:
        name = self.namespace
        run_command("ip", "netns", "add", name)
        run_command("ip", "link", "add", "name", name, "type", "veth", "peer", "name", "eth0", "netns", name)
        run_command("ip", "link", "set", "dev", name, "master", "switch", "up")
        run_command("ip", "-n", name, "address", "add", f"{self.address}/24", "dev", "eth0")
        for device in ("lo", "eth0"):
            run_command("ip", "-n", name, "link", "set", "dev", device, "up")
        run_command("truncate", "--size=1G", self.image_file)
        run_command("mkfs.ext4", "-q", "-m", "0", self.image_file)
        self.mount_point.mkdir()
        self.mount_disk()
        self.shim_file.write_bytes(bytes(16))
        self.update_config(data_directory="disk/data", membership_directory="disk/membership")

    def mount_disk(self) -> None:
        run_command("mount", "-o", "loop,discard,commit=30", self.image_file, self.mount_point)

    def update_config(self, **fields: object) -> None:
        config_file = self.directory / "node.json"
        config_file.write_text(json.dumps(json.loads(config_file.read_text()) | fields))

    def set_clock_offset(self, seconds: int) -> None:
        self.write_shim_setting(0, seconds)

    def set_sync_delay(self, millis: int) -> None:
        self.write_shim_setting(8, millis)

    def write_shim_setting(self, byte_offset: int, value: int) -> None:
        with self.shim_file.open("r+b") as file:
            os.pwrite(file.fileno(), struct.pack("q", value), byte_offset)

    def run_nft(self, script: str) -> None:
        run_command("nsenter", f"--net=/run/netns/{self.namespace}", "nft", script)

    def start_replica(self, bootstrap: bool = False) -> None:
        environment = os.environ | {
            "LD_PRELOAD": str(self.federation.shim_library),
            "FAULT_SHIM_FILE": str(self.shim_file),
            "MALLOC_ARENA_MAX": "2",
            "TROTH_JAVA_OPTIONS": JAVA_OPTIONS + (" -Dtroth.bootstrap=true" if bootstrap else ""),
        }
        command = ["nsenter", f"--net=/run/netns/{self.namespace}", self.launcher, "node", "--config", "node.json"]
        with self.process_lock, self.log_file.open("ab") as log:
            # With autogroup scheduling, all processes of one session would get the CPU share of a single process.
            self.process = subprocess.Popen(
                command,
                cwd=self.directory,
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    def stop_replica(self, signal_number: int = signal.SIGKILL) -> None:
        with self.process_lock:
            process, self.process = self.process, None
        if process:
            process.send_signal(signal_number)
            process.wait()

    def send_signal(self, signal_number: int) -> None:
        with self.process_lock:
            if self.process:
                self.process.send_signal(signal_number)

    def restart_exited_replica(self) -> None:
        with self.process_lock:
            if self.process and self.process.poll() is not None:
                self.federation.record_event("unexpected_exit", replica=self.name, exit_status=self.process.returncode)
                self.start_replica()

    def drop_unsynced_writes(self) -> None:
        """Requires that the replica is stopped."""
        descriptor = os.open(self.mount_point, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)
        run_command("umount", self.mount_point)
        self.mount_disk()

    def fetch_status(self) -> dict:
        cluster = self.federation.cluster
        return cluster.fetch_status(cluster.organizations[self.organization_id], self.replica_id)


class Federation:
    """Requires private mount and network namespaces, whose end removes every device and mount."""

    def __init__(self, output_directory: Path, first_launcher: Path, sizes: list[int], base_port: int) -> None:
        self.first_launcher = first_launcher
        self.cluster_directory = output_directory / "cluster"
        self.image_directory = output_directory / "images"
        self.shim_library = output_directory / "fault_shim.so"
        self.recorder = Recorder(output_directory / "faults.jsonl")
        run_command("gcc", "-O2", "-shared", "-fPIC", "-o", self.shim_library, Path(__file__).with_name("fault_shim.c"))
        for directory in (self.image_directory, Path("/run/netns")):
            directory.mkdir(exist_ok=True)
            run_command("mount", "-t", "tmpfs", "tmpfs", directory)
        run_command("ip", "link", "add", "name", "switch", "up", "type", "bridge")
        run_command("ip", "address", "add", f"{CLIENT_ADDRESS}/24", "dev", "switch")
        run_command("ip", "link", "set", "dev", "lo", "up")
        run_command(
            *(first_launcher, "cluster", "init", "--dir", self.cluster_directory, "--base-port", base_port),
            *("--organizations", len(sizes), "--replicas", ",".join(map(str, sizes))),
            *("--hosts", ",".join(f"10.77.0.{index + 1}" for index in range(sum(sizes)))),
        )
        self.cluster = Cluster(self.cluster_directory, max_idle_connections_per_replica=1)
        self.groups = {
            each.id: [
                Machine(self, each.id, replica_id, url.removeprefix("https://").partition(":")[0])
                for replica_id, url in each.replica_urls.items()
            ]
            for each in self.cluster.organizations.values()
        }
        self.machines = [machine for group in self.groups.values() for machine in group]
        for machine in self.machines:
            machine.create_devices()

    def start_replicas(self) -> None:
        for machine in self.machines:
            machine.start_replica(bootstrap=True)
        threading.Thread(target=self.supervise_replicas, daemon=True).start()
        self.wait_until_ready(self.machines)

    def supervise_replicas(self) -> None:
        while True:
            time.sleep(1)
            for machine in self.machines:
                machine.restart_exited_replica()

    def wait_until_ready(self, machines: Iterable[Machine]) -> None:
        for machine in machines:
            wait_until(lambda machine=machine: machine.fetch_status().get("ready"), f"{machine.name} is ready")

    def save_disks(self) -> None:
        """Stops the replicas and copies their disks, which end with the mount namespace."""
        for machine in self.machines:
            machine.stop_replica()
        for machine in self.machines:
            run_command("cp", "--archive", "--sparse=always", machine.mount_point, machine.directory / "saved-disk")

    def record_event(self, operation: str, **details: object) -> None:
        self.recorder.append_entry({"operation": operation, "time": time.time(), **details})

    def count_log_lines(self, text: str) -> int:
        return sum(machine.log_file.read_text(errors="replace").count(text) for machine in self.machines)
