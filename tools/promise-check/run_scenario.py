#!/usr/bin/env python3
"""Runs the whole promise check on one Linux machine, as root: an upgrade, faults and a retirement, all under load.

The exit status is 0 only if every recorder, checker and audit passes.
"""

import argparse
import contextlib
import itertools
import os
import random
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from client import Cluster, RecordingClient
from final_state import run_audits
from machine_faults import MachineFaults, sleep_until_deadline
from machines import CLIENT_ADDRESS, JAVA_OPTIONS, Federation, Machine, wait_until

TOOL_DIRECTORY = Path(__file__).resolve().parent
NAMESPACE_VARIABLE = "PROMISE_CHECK_HAS_NAMESPACES"
# Staggered, so that rounds of both rules versions compete meanwhile.
UPGRADE_DELAYS_SECONDS = [20, 20, 35, 35]
# The rounds that open after the faults show that the federation has recovered.
RECOVERY_SECONDS = 15
# The benchmark's checker expects no other writer, so its load outlasts the recorders' last windows and final reads.
BENCHMARK_TAIL_SECONDS = 110
RETIREMENT_SECONDS = 70
TRANSFER_MESSAGES = ["Downloading the live state", "Copied and verified the state's history"]
OFFLOAD_MESSAGE = "Offloaded a segment"
# A segment has 16,384 blocks, and the last full one stays on the replica.
OFFLOAD_HEIGHT = 2 * 16_384 + 1
WRITER_COUNT = 4


class Scenario:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.output_directory: Path = options.output
        self.started_at = time.monotonic()
        first_launcher = options.old_troth or options.troth
        self.federation = Federation(options.output, first_launcher, options.replicas, options.base_port)
        self.faults = MachineFaults(self.federation, options.seed)
        self.client = RecordingClient(self.federation.cluster, self.federation.recorder, 60)
        self.programs: dict[str, subprocess.Popen] = {}

    def report_step(self, text: str) -> None:
        print(f"{time.monotonic() - self.started_at:5.0f} s  {text}", flush=True)

    def start_program(self, name: str, *arguments: object, environment: dict[str, str] | None = None) -> None:
        with (self.output_directory / f"{name}.log").open("wb") as log:
            command = [str(each) for each in arguments]
            self.programs[name] = subprocess.Popen(
                command,
                cwd=self.output_directory,
                env=os.environ | (environment or {}),
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    def start_tool(
        self, name: str, script_name: str, *arguments: object, environment: dict[str, str] | None = None
    ) -> None:
        self.start_program(
            name, sys.executable, "-B", TOOL_DIRECTORY / script_name, *arguments, environment=environment
        )

    def wait_for_programs(self, *names: str) -> None:
        for name in names:
            self.report_step(f"{name} exited with {self.programs[name].wait()}")

    def start_dispatch(self, name: str, seed: int, seconds: float, *other_arguments: object) -> None:
        arguments = ("--dir", "cluster", "--output", f"{name}.jsonl", "--seed", seed, "--seconds", seconds)
        self.start_tool(f"record-{name}", "record_dispatch.py", *arguments, *other_arguments)

    def start_checker(self, name: str, script_name: str, *arguments: str) -> None:
        common_arguments = ("--federation", "cluster/federation.json", "--plant-errors")
        self.start_tool(f"check-{name}", script_name, *arguments, *common_arguments)

    def run(self) -> bool:
        options = self.options
        self.federation.start_replicas()
        self.report_step(f"{len(self.federation.machines)} replicas are ready")
        load_seconds = UPGRADE_DELAYS_SECONDS[0] + options.fault_seconds + RECOVERY_SECONDS
        load_end_time = time.time() + load_seconds
        self.start_tool(
            *("record-history", "record_history.py", "--dir", "cluster", "--troth", options.troth, "--output", "run"),
            *("--seed", options.seed, "--seconds", load_seconds, "--rate", options.rate, "--bundles", 6),
        )
        self.start_dispatch("dispatch", options.seed, load_seconds, "--rate", options.dispatch_rate)
        self.start_program(
            *("benchmark", options.troth, "bench", "steady", "--dir", "cluster", "--grid", "--seed", options.seed),
            *("--rate", options.pledge_rate, "--seconds", load_seconds + BENCHMARK_TAIL_SECONDS),
            *("--drain-seconds", 120, "--no-replay"),
        )
        self.start_member_changes()
        with ThreadPoolExecutor(len(self.federation.groups)) as executor:
            groups = self.federation.groups.values() if options.old_troth else []
            upgrades = executor.map(self.upgrade_group, groups, itertools.cycle(UPGRADE_DELAYS_SECONDS))
            self.wait_for_programs("change-members")
            self.faults.inject_until(load_end_time - RECOVERY_SECONDS, options.gap_seconds)
            list(upgrades)
        self.report_step("the faults have ended")
        self.wait_for_programs("record-dispatch", "record-history")
        self.start_checker("history", "check_history.py", "run/history.jsonl", "faults.jsonl")
        self.start_checker("dispatch", "check_dispatch.py", "dispatch.jsonl", "faults.jsonl")
        self.wait_for_programs("benchmark")
        if options.old_troth:
            self.fill_two_segments()
        self.retire_last_organization()
        self.wait_for_programs("check-history", "check-dispatch", "check-retirement")
        # Only the upgrade configures history stores.
        messages = [*TRANSFER_MESSAGES, OFFLOAD_MESSAGE] if options.old_troth else TRANSFER_MESSAGES
        counts = {each: self.federation.count_log_lines(each) for each in messages}
        missing_kinds = self.faults.list_missing_kinds() + [each for each in messages if not counts[each]]
        self.report_step(f"log lines: {counts}; not covered: {missing_kinds}")
        return not missing_kinds and not any(each.returncode for each in self.programs.values())

    def start_member_changes(self) -> None:
        """The added replicas run on the clients' host, which suffers no fault, so the changes precede the faults."""
        launcher, organization_id = self.federation.first_launcher, list(self.federation.groups)[-1]
        self.start_tool(
            *("change-members", "change_members.py", "--dir", "cluster", "--organization", organization_id),
            *("--host", CLIENT_ADDRESS, "--base-port", self.options.base_port + 100, "--troth", launcher),
            *("--output", ".", "--delay", 0, "--seconds", 1),
            environment={"TROTH_JAVA_OPTIONS": JAVA_OPTIONS},
        )

    def upgrade_group(self, group: list[Machine], delay_seconds: float) -> None:
        """Meanwhile the organization suffers only faults of its links and clocks."""
        organization_id, rules_version = group[0].organization_id, self.options.rules_version
        store_directories = [self.output_directory / "stores" / f"{organization_id}-{index}" for index in range(2)]
        for directory in store_directories:
            directory.mkdir(parents=True)
        stores = [{"directory": str(each)} for each in store_directories]
        with self.faults.group_locks[organization_id]:
            time.sleep(delay_seconds)
            if organization_id == list(self.federation.groups)[-1]:
                self.programs["change-members"].wait()
            for machine in group:
                with self.faults.record_fault("upgrade", [machine]):
                    machine.stop_replica(signal.SIGTERM)
                    machine.launcher = self.options.troth
                    machine.update_config(history_storage={"local_retention": "PT1S", "stores": stores})
                    machine.update_config(max_rules_version=rules_version)
                    machine.start_replica()
                    self.federation.wait_until_ready(group)
        wait_until(lambda: group[0].fetch_status().get("rules_version") == rules_version, f"{organization_id} upgrades")
        self.report_step(f"{organization_id} has activated rules version {rules_version}")

    def fill_two_segments(self) -> None:
        """A slow machine makes fewer and larger blocks, so the load alone may not reach OFFLOAD_HEIGHT.

        The first segment may move only in the next step, whose messages acknowledge the last ones of the load.
        """

        def fetch_height(machine: Machine) -> int:
            return int(machine.fetch_status().get("certified_height", 0))

        if self.federation.count_log_lines(OFFLOAD_MESSAGE):
            return
        cluster, is_finished = Cluster(self.federation.cluster_directory), threading.Event()
        # The last organization is about to be retired.
        *member_groups, _ = self.federation.groups.values()
        group = max(member_groups, key=lambda machines: max(map(fetch_height, machines)))
        organization = cluster.organizations[group[0].organization_id]
        leader = next((each for each in group if each.fetch_status().get("role") == "LEADER"), group[0])

        def write_resource(writer_index: int) -> None:
            url, path = organization.replica_urls[leader.replica_id], f"/v1/resources/offload-{writer_index}"
            for capacity_kw in itertools.takewhile(lambda _: not is_finished.is_set(), itertools.count(1)):
                cluster.send_request(url, organization.admin_token, "PUT", path, {"capacity_kw": capacity_kw})

        self.report_step(f"no segment has moved; writing to {organization.id} from height {fetch_height(leader)}")
        with ThreadPoolExecutor(WRITER_COUNT) as executor:
            writers = executor.map(write_resource, range(WRITER_COUNT))
            try:
                while (height := fetch_height(leader)) < OFFLOAD_HEIGHT:
                    target_height = min(height + 100, OFFLOAD_HEIGHT)
                    description = f"{leader.name} has certified_height={target_height}"
                    wait_until(lambda expected=target_height: fetch_height(leader) >= expected, description)
            finally:
                is_finished.set()
            list(writers)
        self.report_step(f"{organization.id} is at height {height}")

    def retire_last_organization(self) -> None:
        """It keeps running, so that its clients record what it decided. One member is cut off from it 6 s earlier."""
        *member_ids, retired_id = self.federation.groups
        generator = random.Random(self.options.seed)
        self.start_dispatch(
            "retirement", self.options.seed + 1, RETIREMENT_SECONDS, "--rate", 5, "--busy-home", retired_id
        )
        time.sleep(25)
        sleep_until_deadline(generator)
        with contextlib.ExitStack() as first_cut, contextlib.ExitStack() as second_cut:
            first_cut.enter_context(self.faults.cut_organization(member_ids[0]))
            time.sleep(6)
            second_cut.enter_context(self.faults.cut_organization(retired_id))
            first_cut.close()
            for member_id in member_ids:
                time.sleep(3)
                path, body = f"/v1/organizations/{retired_id}/retire", {"reason": "the site burned", "force": True}
                self.client.call("retire_organization", member_id, "POST", path, body, retired=retired_id)
            self.faults.inject_group_fault(member_ids[0], "power_loss_organization", generator)
            self.faults.inject_group_fault(member_ids[1], "empty_disk", generator)
            time.sleep(10)
        self.report_step(f"{retired_id} is retired, and its links have returned")
        self.wait_for_programs("record-retirement")
        audit_directory = self.output_directory / "final-audit"
        run_audits(self.federation.cluster, self.federation.recorder, self.options.troth, audit_directory, [])
        self.start_checker("retirement", "check_dispatch.py", "retirement.jsonl", "faults.jsonl")


def parse_options() -> argparse.Namespace:
    def parse_path(text: str) -> Path:
        return Path(text).resolve()

    def parse_sizes(text: str) -> list[int]:
        return [int(each) for each in text.split(",")]

    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--troth", type=parse_path, required=True, help="the launcher of a built release")
    parser.add_argument("--old-troth", type=parse_path, help="that of release 0.5.0; without it, nothing is upgraded")
    parser.add_argument("--rules-version", type=int, default=6, help="of the replicas that run --troth")
    parser.add_argument("--output", type=parse_path, required=True, help="a new directory")
    parser.add_argument("--replicas", type=parse_sizes, default="3,5,3,3", help="of 3 or more organizations")
    parser.add_argument("--base-port", type=int, default=7400, help="in private network namespaces")
    parser.add_argument("--seed", type=int, default=1, help="of the workloads and the faults")
    parser.add_argument("--fault-seconds", type=int, default=420, help="how long faults are injected")
    parser.add_argument("--gap-seconds", type=float, default=22, help="between two faults of one organization")
    parser.add_argument("--rate", type=float, default=1, help="rounds a second of record_history.py")
    parser.add_argument("--dispatch-rate", type=float, default=2, help="rounds a second of record_dispatch.py")
    parser.add_argument("--pledge-rate", type=int, default=556, help="pledges a second of the benchmark")
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    if NAMESPACE_VARIABLE not in os.environ:
        # The end of the PID namespace's first process ends every replica and client.
        command = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child", sys.executable, "-B", *sys.argv]
        environment = {NAMESPACE_VARIABLE: "1", "TROTH_SKIP_BUILD": "1"}
        # Release 0.5.0 ignores this variable.
        environment["TROTH_RULES_VERSION"] = str(options.rules_version)
        os.execvpe(command[0], command, os.environ | environment)
    options.output.mkdir(parents=True)
    scenario = Scenario(options)
    has_passed = False
    try:
        has_passed = scenario.run()
    finally:
        if not has_passed:
            scenario.federation.save_disks()
    scenario.report_step("PASSED" if has_passed else f"FAILED; the logs are in {options.output}")
    return 0 if has_passed else 1


if __name__ == "__main__":
    sys.exit(main())
