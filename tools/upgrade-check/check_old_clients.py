#!/usr/bin/env python3
"""Clears rounds of the new rules with an older release's SDKs and OpenADR adapter, beside one of its organizations.

Exits with 0 if every round finalizes, and the older programs verify receipts that come from a shared batch.
"""

import argparse
import contextlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from check_upgrade import add_release_options, create_releases, report_step
from cluster import CheckError, Cluster, Json, Release, get_owner, require, wait_until
from load import open_round, submit_pledge
from ven import Ven

TOOL_DIRECTORY = Path(__file__).resolve().parent
HOME_ID, JAVA_ID, PYTHON_ID, OLD_ID = "org-01", "org-02", "org-03", "org-04"
NEW_IDS = [HOME_ID, JAVA_ID, PYTHON_ID]
# Enough rounds with one deadline that their summaries form a shared batch.
NEW_ROUNDS = [f"{HOME_ID}:gate-{index}" for index in range(8)]
MIXED_ROUNDS = [f"{HOME_ID}:mixed", f"{OLD_ID}:mixed"]
ADAPTER_RESOURCE = f"{JAVA_ID}:factory"
ADAPTER_PORT_OFFSET = 29


class OldClientCheck:
    def __init__(self, old: Release, new: Release, directory: Path, processes: contextlib.ExitStack) -> None:
        self.old = old
        self.new = new
        self.directory = directory
        self.processes = processes
        self.cluster = Cluster(directory / "cluster")
        self.federation_file = self.cluster.directory / "federation.json"

    def run_check(self, open_seconds: int, adapter_port: int) -> None:
        old_rules_version = self.cluster.read_rules_version(OLD_ID)
        self.upgrade_organizations()
        for organization_id in self.cluster.organizations:
            self.cluster.call_api(organization_id, "PUT", "/resources/plant", {"capacity_kw": 1_000})
        ven = self.start_adapter(adapter_port)
        deadline = time.time() + open_seconds
        # Each target needs every pledge: those of the two SDKs, and the adapter's or the old organization's.
        for round_ids, audience, rules_version in (
            (NEW_ROUNDS, NEW_IDS, self.new.max_rules_version),
            (MIXED_ROUNDS, [*NEW_IDS, OLD_ID], old_rules_version),
        ):
            for round_id in round_ids:
                opened = open_round(self.cluster, round_id, deadline, audience, target_kw=3)
                require(opened.get("rules_version") == rules_version, f"expected version {rules_version}: {opened}")
        clients = {"java": self.start_java_client(), "python": self.start_python_client()}
        effect_ids = {round_id: f"{JAVA_ID}:factory-{index}" for index, round_id in enumerate(NEW_ROUNDS)}
        for round_id, effect_id in effect_ids.items():
            submit_pledge(self.cluster, round_id, effect_id, resource=ADAPTER_RESOURCE)
        for index, round_id in enumerate(MIXED_ROUNDS):
            submit_pledge(self.cluster, round_id, f"{OLD_ID}:mixed-{index}")
        java_rounds, python_rounds = (self.read_outcomes(name, process) for name, process in clients.items())
        self.require_shared_receipts(java_rounds, python_rounds)
        self.require_acknowledgements(ven, effect_ids)
        self.check_audits(java_rounds[0])
        self.check_backup()

    def upgrade_organizations(self) -> None:
        for organization_id in NEW_IDS:
            self.cluster.stop_replicas(self.old, organization_id)
            self.cluster.start_replicas(self.new, organization_id)

        def knows_new_rules() -> bool:
            status = self.cluster.call_api(HOME_ID, "GET", "/status")
            members = [status, *(peer for peer in status.get("peers", []) if peer["organization_id"] in NEW_IDS)]
            versions = [member.get("rules_version") for member in members]
            return versions == [self.new.max_rules_version] * len(NEW_IDS)

        wait_until(knows_new_rules, f"{HOME_ID} knows that {NEW_IDS} have the new rules")
        report_step(f"{NEW_IDS} have rules version {self.new.max_rules_version}, and {OLD_ID} runs the old release")

    def start_process(self, name: str, command: list[object], **environment: str) -> subprocess.Popen[bytes]:
        with (self.directory / f"{name}.out").open("wb") as output, (self.directory / f"{name}.log").open("wb") as log:
            process = subprocess.Popen(
                [str(argument) for argument in command],
                env=os.environ | environment | {"XDG_STATE_HOME": str(self.directory / "state")},
                stdout=output,
                stderr=log,
            )
        self.processes.callback(process.wait)
        self.processes.callback(process.kill)
        return process

    def start_adapter(self, port: int) -> Ven:
        connection = ("--dir", self.cluster.directory)
        self.old.run_command("resource", "put", ADAPTER_RESOURCE, "--capacity", "1MW", "--agent", "vtn", *connection)
        token_file = self.directory / "vtn.token"
        token_file.write_text(self.old.run_command("token", "create", f"{JAVA_ID}:vtn", "--role", "agent", *connection))
        ven = Ven(self.directory, ADAPTER_RESOURCE, port)
        options = ("--organization", JAVA_ID, "--token-file", token_file, "--config", ven.config_file)
        self.start_process("adapter", [self.old.launcher, "openadr", *connection, *options])
        wait_until(ven.try_register, "the adapter listens")
        return ven

    def start_client(
        self, name: str, command: list[object], organization_id: str, **environment: str
    ) -> subprocess.Popen[bytes]:
        arguments = [self.federation_file, organization_id, *NEW_ROUNDS, *MIXED_ROUNDS]
        token = self.cluster.organizations[organization_id]["admin_token"]
        return self.start_process(name, [*command, *arguments], TROTH_TOKEN=token, **environment)

    def start_java_client(self) -> subprocess.Popen[bytes]:
        root = self.old.launcher.parent
        library_directory = root / ("cli/target/lib" if (root / "pom.xml").exists() else "lib/current")
        java = Path(os.environ["JAVA_HOME"], "bin/java") if "JAVA_HOME" in os.environ else "java"
        command = [java, "-cp", library_directory / "*", TOOL_DIRECTORY / "OldJavaClient.java"]
        return self.start_client("java", command, JAVA_ID)

    def start_python_client(self) -> subprocess.Popen[bytes]:
        command: list[object] = [sys.executable, "-B", TOOL_DIRECTORY / "old_python_client.py"]
        return self.start_client("python", command, PYTHON_ID, PYTHONPATH=str(self.old.launcher.parent / "python"))

    def read_outcomes(self, name: str, process: subprocess.Popen[bytes]) -> list[Json]:
        require(process.wait() == 0, f"the {name} client failed: {(self.directory / f'{name}.log').read_text()}")
        rounds = [json.loads(line) for line in (self.directory / f"{name}.out").read_text().splitlines()]
        outcomes = [(each["id"], each["status"], each["committed_kw"], "receipt" in each) for each in rounds]
        expected = [(round_id, "FINALIZED", 3, True) for round_id in NEW_ROUNDS + MIXED_ROUNDS]
        require(outcomes == expected, f"the {name} client has outcomes={outcomes}, expected {expected}")
        report_step(f"the old {name} SDK verified the pledges and outcomes of {len(rounds)} rounds")
        return rounds

    @staticmethod
    def require_shared_receipts(java_rounds: list[Json], python_rounds: list[Json]) -> None:
        """Two receivers get the same salt and path only from a shared batch."""
        shared_count = sum(
            first["receipt"]["message"] == second["receipt"]["message"]
            for first, second in zip(java_rounds, python_rounds, strict=True)
        )
        require(shared_count > 0, "no receipt came from a shared batch")
        report_step(f"{shared_count} of {len(NEW_ROUNDS)} outcomes of the new rules came from a shared batch")

    def require_acknowledgements(self, ven: Ven, effect_ids: dict[str, str]) -> None:
        """The adapter sends an event only after it has verified the outcome's receipt."""

        def are_acknowledged() -> bool:
            ven.accept_events()
            return all(
                pledge.get("effect_response") == "ACKNOWLEDGED"
                for round_id, effect_id in effect_ids.items()
                for pledge in self.cluster.read_round(round_id)["pledges"]
                if pledge["id"] == effect_id
            )

        wait_until(are_acknowledged, "the home has the controller's acknowledgement of each effect")
        report_step(f"the old adapter dispatched and acknowledged {len(effect_ids)} effects")

    def check_audits(self, new_round: Json) -> None:
        connection = ("--dir", self.cluster.directory)
        for index, round_id in enumerate(MIXED_ROUNDS):
            effect_id = f"{OLD_ID}:mixed-{index}"
            require(effect_id in self.cluster.list_effect_ids(OLD_ID), f"{effect_id} of {round_id} is not issued")
        receipt_file, bundle_file = self.directory / "round.json", self.directory / "round.bundle"
        receipt_file.write_text(json.dumps(self.cluster.read_round(new_round["id"], PYTHON_ID)))
        self.old.run_command("audit", "verify", receipt_file, *connection)
        archive = self.cluster.get_replica_directory(f"{JAVA_ID}:replica-1") / "data/archive"
        for source in (("--organization", get_owner(new_round["id"])), ("--participant", "--archive", archive)):
            self.new.run_command("audit", "export", new_round["id"], *source, *connection, "--output", bundle_file)
            report_step(self.new.run_command("audit", "verify", bundle_file, *connection).splitlines()[0])
            self.new.run_command("audit", "explain", bundle_file, *connection)
            bundle_file.unlink()
        print(self.new.run_command("audit", "cross-check", *connection))

    def check_backup(self) -> None:
        """The home's blocks pass through the API, a second archive, a replay and the history index."""
        connection = ("--dir", self.cluster.directory)
        backup, index_file = self.directory / "backup", self.directory / "history.index"
        self.new.run_command("backup", "create", backup, "--organization", HOME_ID, *connection)
        self.new.run_command("audit", "replay", "--archive", backup / "archive", *connection)
        self.new.run_command("history", "update", index_file, "--archive", backup / "archive", *connection)
        listing = self.new.run_command("history", "rounds", index_file, "--status", "finalized")
        missing_ids = [round_id for round_id in NEW_ROUNDS + MIXED_ROUNDS if round_id not in listing]
        require(not missing_ids, f"the history index lacks the finalized rounds {missing_ids}")
        report_step("the home's backup replays, and its history index has every round")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_release_options(parser)
    parser.add_argument("--open-seconds", type=int, default=45, help="must outlast the start of both clients")
    options = parser.parse_args()
    old, new = create_releases(options)
    directory = Path(tempfile.mkdtemp(prefix="troth-old-clients-"))
    cluster_option = ("--dir", directory / "cluster")
    try:
        with contextlib.ExitStack() as processes:
            processes.callback(new.run_unchecked, "cluster", "stop", *cluster_option)
            size_options = ("--organizations", 4, "--base-port", options.base_port, "--heap", "1g")
            old.run_command("cluster", "start", *cluster_option, *size_options)
            check = OldClientCheck(old, new, directory, processes)
            check.run_check(options.open_seconds, options.base_port + ADAPTER_PORT_OFFSET)
    except CheckError as error:
        print(f"FAILED: {error}\nThe cluster's data and logs are in {directory}", file=sys.stderr)
        return 1
    shutil.rmtree(directory)
    report_step("PASSED")
    return 0


if __name__ == "__main__":
    sys.exit(main())
