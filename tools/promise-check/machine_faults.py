"""Injects overlapping faults into simulated machines, within the fault model of docs/guarantees.md."""

import contextlib
import itertools
import random
import shutil
import signal
import threading
import time
from argparse import Namespace
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from launcher import run_replica_command
from machines import Federation, Machine, run_command
from timing import sleep_until

REPLICA_FAULTS = ["kill", "pause", "power_loss", "empty_disk", "old_disk", "slow_disk", "isolate_replica", "rotate_key"]
ORGANIZATION_FAULTS = ["pause_organization", "power_loss_organization", "power_loss_and_old_disk"]
LINK_FAULTS = ["cut_organization", "cut_inbound", "cut_outbound", "cut_pair", "packet_loss", "cut_organization"]
CLOCK_OFFSETS_SECONDS = [2, 5, 60, 3600, 400 * 86_400]
SHORT_DURATIONS_SECONDS = [0.5, 1, 2, 4, 7]
# The longer ones last from a dispatch round's deadline into its window.
LINK_DURATIONS_SECONDS = [2, 7, 18, 25]

Link = tuple[Machine, Machine]


def list_links(first: list[Machine], second: list[Machine]) -> list[Link]:
    """Returns (source, target) for both directions."""
    return [*itertools.product(first, second), *itertools.product(second, first)]


def sleep_until_deadline(generator: random.Random) -> None:
    """Returns shortly before a multiple of 2 s, when rounds close, so that a fault finds outcomes in flight."""
    sleep_until((time.time() // 2 + 1) * 2 - generator.uniform(0, 0.03))


class MachineFaults:
    def __init__(self, federation: Federation, seed: int) -> None:
        self.federation = federation
        self.seed = seed
        self.group_locks = {each: threading.Lock() for each in federation.groups}
        self.injected_kinds: set[str] = set()
        self.table_indexes = itertools.count()

    def inject_until(self, end_time: float, gap_seconds: float) -> None:
        """`gap_seconds` is the mean time between two faults of one organization's replicas.

        A kind that has not occurred by `end_time` is injected then, without a gap.
        """
        organization_ids = list(self.federation.groups)
        order_generator = random.Random(self.seed)
        group_kinds, link_kinds = (
            order_generator.sample(each, len(each)) for each in (REPLICA_FAULTS + ORGANIZATION_FAULTS, LINK_FAULTS)
        )
        # The organizations start at evenly spaced offsets, so that their first faults cover every kind.
        loops = []
        for index, organization_id in enumerate(organization_ids):
            offset = index * len(group_kinds) // len(organization_ids)
            kinds = group_kinds[offset:] + group_kinds[:offset]
            loops.append((organization_id, partial(self.inject_group_fault, organization_id), kinds, gap_seconds))
        loops += [
            (f"{each}:clock", partial(self.inject_clock_fault, each), ["wrong_clock"], 2 * gap_seconds)
            for each in organization_ids
        ]
        loops.append(("links", self.inject_link_fault, link_kinds, gap_seconds))
        power_loss_time = end_time - 0.3 * (end_time - time.time())

        def repeat_faults(name: str, inject: Callable, kinds: list[str], mean_gap_seconds: float) -> None:
            generator = random.Random(f"{self.seed}:{name}")
            for kind in itertools.cycle(kinds):
                due_at = time.time() + mean_gap_seconds * generator.uniform(0.5, 1.5)
                if due_at > end_time:
                    break
                sleep_until(due_at)
                inject(kind, generator)
            for kind in kinds:
                if kind not in self.injected_kinds:
                    inject(kind, generator)

        with ThreadPoolExecutor(len(loops)) as executor:
            results = executor.map(lambda loop: repeat_faults(*loop), loops)
            sleep_until(power_loss_time)
            self.inject_power_loss("power_loss_federation", random.Random(self.seed))
            list(results)
        self.federation.wait_until_ready(self.federation.machines)

    def list_missing_kinds(self) -> list[str]:
        kinds = {*REPLICA_FAULTS, *ORGANIZATION_FAULTS, *LINK_FAULTS, "wrong_clock", "power_loss_federation"}
        return sorted(kinds - self.injected_kinds)

    @contextlib.contextmanager
    def record_fault(self, kind: str, machines: list[Machine], **details: object) -> Iterator[None]:
        started_at = time.time()
        yield
        self.injected_kinds.add(kind)
        replicas = [each.name for each in machines]
        self.federation.record_event("fault", kind=kind, replicas=replicas, started_at=started_at, **details)

    @contextlib.contextmanager
    def drop_packets(self, links: list[Link], loss_percent: int = 100) -> Iterator[None]:
        table = f"ip fault{next(self.table_indexes)}"
        targets = list({target for _, target in links})

        def add_table(target: Machine) -> None:
            sources = ", ".join(source.address for source, each in links if each is target)
            rule = f"ip saddr {{ {sources} }} numgen random mod 100 <= {loss_percent - 1} drop"
            target.run_nft(f"table {table} {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}")

        with ThreadPoolExecutor(len(targets)) as executor:
            list(executor.map(add_table, targets))
            yield
            list(executor.map(lambda target: target.run_nft(f"delete table {table}"), targets))

    @contextlib.contextmanager
    def cut_organization(self, organization_id: str) -> Iterator[None]:
        group = self.federation.groups[organization_id]
        links = list_links(group, self.list_other_machines(group))
        with self.record_fault("cut_organization", group), self.drop_packets(links):
            yield

    def list_other_machines(self, group: list[Machine]) -> list[Machine]:
        return [each for each in self.federation.machines if each not in group]

    @staticmethod
    def choose_machine(group: list[Machine], generator: random.Random) -> Machine:
        machine, prefers_leader = generator.choice(group), generator.random() < 0.6
        leaders = (each for each in group if prefers_leader and each.fetch_status().get("role") == "LEADER")
        return next(leaders, machine)

    def inject_group_fault(self, organization_id: str, kind: str, generator: random.Random) -> None:
        group = self.federation.groups[organization_id]
        duration_seconds = generator.choice(SHORT_DURATIONS_SECONDS)
        with self.group_locks[organization_id]:
            if kind.endswith(("empty_disk", "old_disk")):
                # A second loss before the first is repaired would be outside the fault model.
                self.federation.wait_until_ready(group)
            machine = self.choose_machine(group, generator)
            machines = group if kind in ORGANIZATION_FAULTS else [machine]
            if kind.endswith("old_disk") and not machine.snapshot_directory.exists():
                self.take_snapshot(machine)
                time.sleep(duration_seconds)
            sleep_until_deadline(generator)
            with self.record_fault(kind, machines):
                if kind.startswith("pause"):
                    self.pause_replicas(machines, duration_seconds)
                elif kind == "slow_disk":
                    machine.set_sync_delay(generator.choice([30, 120, 600]))
                    time.sleep(duration_seconds)
                    machine.set_sync_delay(0)
                elif kind == "rotate_key":
                    options = Namespace(troth=machine.launcher, dir=self.federation.cluster_directory)
                    result = run_replica_command(options, "rotate-key", str(machine.directory))
                    self.federation.record_event("change_key_set", replica=machine.name, **result)
                elif kind == "isolate_replica":
                    with self.drop_packets(list_links(machines, self.list_other_machines(machines))):
                        time.sleep(duration_seconds)
                else:
                    self.restart_replicas(kind, machines, machine)

    @staticmethod
    def pause_replicas(machines: list[Machine], duration_seconds: float) -> None:
        for machine in machines:
            machine.send_signal(signal.SIGSTOP)
        time.sleep(duration_seconds)
        for machine in machines:
            machine.send_signal(signal.SIGCONT)

    @staticmethod
    def take_snapshot(machine: Machine) -> None:
        machine.send_signal(signal.SIGSTOP)
        # Until every thread has stopped, one can still delete a file that is being copied.
        time.sleep(0.1)
        run_command("cp", "--archive", "--sparse=always", machine.data_directory, machine.snapshot_directory)
        machine.send_signal(signal.SIGCONT)

    def restart_replicas(self, kind: str, machines: list[Machine], damaged: Machine | None) -> None:
        with ThreadPoolExecutor(len(machines)) as executor:
            list(executor.map(Machine.stop_replica, machines))
        if kind.startswith("power_loss"):
            for machine in machines:
                machine.drop_unsynced_writes()
        if damaged and kind.endswith(("empty_disk", "old_disk")):
            shutil.rmtree(damaged.data_directory)
            if kind.endswith("old_disk"):
                run_command("mv", damaged.snapshot_directory, damaged.data_directory)
            run_command("sync", "--file-system", damaged.mount_point)
        for machine in machines:
            machine.start_replica()
        self.federation.wait_until_ready(machines)

    def inject_power_loss(self, kind: str, generator: random.Random) -> None:
        with contextlib.ExitStack() as stack:
            for lock in self.group_locks.values():
                stack.enter_context(lock)
            sleep_until_deadline(generator)
            with self.record_fault(kind, self.federation.machines):
                self.restart_replicas(kind, self.federation.machines, None)

    def inject_clock_fault(self, organization_id: str, kind: str, generator: random.Random) -> None:
        machine = self.choose_machine(self.federation.groups[organization_id], generator)
        offset_seconds = generator.choice([-1, 1]) * generator.choice(CLOCK_OFFSETS_SECONDS)
        with self.record_fault(kind, [machine], offset_seconds=offset_seconds):
            machine.set_clock_offset(offset_seconds)
            time.sleep(2 * generator.choice(SHORT_DURATIONS_SECONDS))
            machine.set_clock_offset(0)

    def inject_link_fault(self, kind: str, generator: random.Random) -> None:
        group, other_group = generator.sample(list(self.federation.groups.values()), 2)
        others = self.list_other_machines(group)
        links = {
            "cut_inbound": list(itertools.product(others, group)),
            "cut_outbound": list(itertools.product(group, others)),
            "cut_pair": list_links(group, other_group),
        }.get(kind, list_links(group, others))
        sleep_until_deadline(generator)
        machines = group + other_group if kind == "cut_pair" else group
        with self.record_fault(kind, machines), self.drop_packets(links, 10 if kind == "packet_loss" else 100):
            time.sleep(generator.choice(LINK_DURATIONS_SECONDS))
