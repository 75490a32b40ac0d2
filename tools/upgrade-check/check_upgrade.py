#!/usr/bin/env python3
"""Upgrades a federation of real processes from an older release to this tree, under load, one replica at a time.

Exits with 0 if nothing was lost, no message was logged as invalid, and what the older release wrote verifies as before.
"""

import argparse
import json
import os
import shutil
import sys
import tempfile
import time
from pathlib import Path

from cluster import CheckError, Cluster, Release, get_owner, require, wait_until
from load import CAPACITY_KW_BY_RESOURCE, Load, open_round, submit_pledge

FIRST_IDS = ["org-01", "org-02", "org-03"]
# Runs the old release until the first three have activated the new rules and served with it for a while.
LATE_ID = "org-04"
# Is stopped for as long, which keeps one round closing and one effect deferred. It returns with the old release.
STOPPED_ID = "org-05"

OLD_ROUND, OPEN_ROUND, CLOSING_ROUND, DEFERRED_ROUND = (
    f"org-01:{name}" for name in ("old", "open", "closing", "deferred")
)
DEFERRED_PLEDGE = "org-02:dependent"
MIXED_SECONDS = 10
START_TIME = time.monotonic()


def report_step(text: str) -> None:
    print(f"{time.monotonic() - START_TIME:5.0f} s  {text}", flush=True)


def normalize_verdict(output: str) -> str:
    """Returns the first line of `output`, with a bundle's last height worded as releases up to 0.2.0 word it."""
    verdict = output.splitlines()[0].partition("; later declines")[0]
    return verdict.replace(", with every event before height ", " through height ")


class UpgradeCheck:
    def __init__(self, old: Release, new: Release, directory: Path) -> None:
        self.old = old
        self.new = new
        self.cluster = Cluster(directory / "cluster")
        self.federation_file = self.cluster.directory / "federation.json"
        self.old_rules_version = self.cluster.read_rules_version(FIRST_IDS[0])
        self.bundle = directory / "old.bundle"
        self.backup = directory / "backup"
        self.receipts = [directory / "pledge.json", directory / "round.json"]

    def run_check(self, open_seconds: int) -> None:
        for organization_id in self.cluster.organizations:
            for name, capacity_kw in CAPACITY_KW_BY_RESOURCE.items():
                self.cluster.call_api(organization_id, "PUT", f"/resources/{name}", {"capacity_kw": capacity_kw})
        self.write_old_files()
        open_deadline = time.time() + open_seconds
        self.create_unfinished_rounds(open_deadline)
        load = Load(self.cluster, [*FIRST_IDS, LATE_ID])
        try:
            self.create_backup(self.old)
            old_audit = self.run_audit(self.old)
            self.upgrade_first_organizations()
            self.require_unfinished_rounds()
            report_step(f"{STOPPED_ID} returns with the old release")
            self.cluster.start_replicas(self.old, STOPPED_ID)
            load.organization_ids = list(self.cluster.organizations)
            self.require_finalized(CLOSING_ROUND, "org-05:needed")
            self.require_finalized(DEFERRED_ROUND, DEFERRED_PLEDGE)
            time.sleep(MIXED_SECONDS)
            print(self.new.run_command("cluster", "status", "--dir", self.cluster.directory))
            for organization_id in (LATE_ID, STOPPED_ID):
                for replica_id in self.cluster.list_replicas(organization_id):
                    self.install_release(self.new, replica_id)
                self.wait_for_activation(organization_id)
            require(self.run_audit(self.new) == old_audit, "the old files verify or replay differently")
            self.check_old_release_exits()
            self.restore_old_backup()
            time.sleep(max(MIXED_SECONDS, open_deadline - time.time()))
        finally:
            load.stop()
        self.require_finalized(OPEN_ROUND, "org-02:early")
        report_step(load.check_results())
        self.check_final_logs()

    def pledge_all(self, round_id: str, pledge_ids: list[str], **terms: object) -> None:
        for pledge_id in pledge_ids:
            reply = submit_pledge(self.cluster, round_id, pledge_id, **terms)
            require(reply.get("status") == "ACCEPTED", f"{pledge_id} was not accepted: {reply}")

    def write_old_files(self) -> None:
        open_round(self.cluster, OLD_ROUND, time.time() + 6, FIRST_IDS, target_kw=2)
        pledge_ids = ["org-02:old", "org-03:old"]
        self.pledge_all(OLD_ROUND, pledge_ids)
        for pledge_id in pledge_ids:
            self.require_finalized(OLD_ROUND, pledge_id)
            # From rules version 4, an unacknowledged effect adds an event to the round's log after the export.
            self.acknowledge_effect(OLD_ROUND, pledge_id)
        self.old.run_command("audit", "export", OLD_ROUND, "--dir", self.cluster.directory, "--output", self.bundle)
        for file, path in zip(self.receipts, ("/pledges/old", ""), strict=True):
            file.write_text(json.dumps(self.cluster.call_api("org-02", "GET", f"/rounds/{OLD_ROUND}{path}")))

    def acknowledge_effect(self, round_id: str, effect_id: str) -> None:
        """Returns when the round's home has logged the acknowledgement."""
        self.cluster.call_api(
            get_owner(effect_id), "PUT", f"/effects/{effect_id}/response", {"response": "ACKNOWLEDGED"}
        )

        def is_acknowledged() -> bool:
            pledges = self.cluster.read_round(round_id)["pledges"]
            return any(pledge["id"] == effect_id and pledge.get("effect_response") for pledge in pledges)

        wait_until(is_acknowledged, f"{round_id} shows the acknowledgement of {effect_id}")

    def create_unfinished_rounds(self, open_deadline: float) -> None:
        audience = list(self.cluster.organizations)
        deadline = time.time() + 12
        open_round(self.cluster, OPEN_ROUND, open_deadline, audience, target_kw=2)
        open_round(self.cluster, CLOSING_ROUND, deadline, audience, target_kw=2)
        open_round(self.cluster, DEFERRED_ROUND, deadline, audience, target_kw=1, grace="PT1S")
        self.pledge_all(OPEN_ROUND, ["org-02:early", "org-04:early"])
        self.pledge_all(CLOSING_ROUND, ["org-03:waiting", "org-05:needed"], escrow="SHARED")
        self.pledge_all(DEFERRED_ROUND, ["org-01:enough", "org-05:line"])
        self.pledge_all(DEFERRED_ROUND, [DEFERRED_PLEDGE], condition={"requires_pledge": "org-05:line"})
        self.cluster.stop_replicas(self.old, STOPPED_ID)
        wait_until(lambda: self.cluster.read_round(DEFERRED_ROUND)["status"] == "FINALIZED", "a round defers an effect")
        self.require_unfinished_rounds()

    def require_unfinished_rounds(self) -> None:
        statuses = [self.cluster.read_round(name)["status"] for name in (OPEN_ROUND, CLOSING_ROUND, DEFERRED_ROUND)]
        require(statuses == ["OPEN", "CLOSING", "FINALIZED"], f"the rounds are {statuses}; raise --open-seconds")
        require(DEFERRED_PLEDGE not in self.cluster.list_effect_ids("org-02"), f"{DEFERRED_PLEDGE} is not deferred")
        report_step("one round is open, one is closing, and one has a deferred effect")

    def require_finalized(self, round_id: str, effect_id: str) -> None:
        wait_until(lambda: self.cluster.read_round(round_id).get("settled"), f"{round_id} is settled")
        require(self.cluster.read_round(round_id)["status"] == "FINALIZED", f"{round_id} was aborted")
        wait_until(lambda: effect_id in self.cluster.list_effect_ids(get_owner(effect_id)), f"{effect_id} is issued")

    def install_release(self, release: Release, replica_id: str) -> None:
        report_step(f"{replica_id} restarts with the {'new' if release is self.new else 'old'} release")
        self.cluster.stop_replicas(self.new, replica_id)
        self.cluster.start_replicas(release, replica_id)

    def upgrade_first_organizations(self) -> None:
        for organization_id in FIRST_IDS:
            first, second, last = self.cluster.list_replicas(organization_id)
            self.install_release(self.new, first)
            self.install_release(self.new, second)
            if organization_id == FIRST_IDS[0]:
                self.install_release(self.old, first)
                self.install_release(self.new, first)
            rules_version = self.cluster.read_rules_version(organization_id)
            require(rules_version == self.old_rules_version, f"{organization_id} activated early")
            self.install_release(self.new, last)
            self.wait_for_activation(organization_id)

    def wait_for_activation(self, organization_id: str) -> None:
        def has_newest_rules() -> bool:
            status = self.cluster.call_api(organization_id, "GET", "/status")
            return bool(self.old_rules_version < status["rules_version"] == status["max_rules_version"])

        wait_until(has_newest_rules, f"{organization_id} has the newest rules")
        report_step(f"{organization_id} has activated the new rules")

    def create_backup(self, release: Release) -> None:
        release.run_command(
            "backup", "create", self.backup, "--dir", self.cluster.directory, "--organization", "org-01"
        )

    def run_audit(self, release: Release) -> list[str]:
        """Returns the first line of each verdict on the old release's files. That of a replay has its last hashes."""
        commands = [("verify", file) for file in (self.bundle, *self.receipts)]
        return [
            normalize_verdict(release.run_command("audit", *command, "--federation", self.federation_file))
            for command in (*commands, ("replay", "--archive", self.backup / "archive"))
        ]

    def check_old_release_exits(self) -> None:
        replica_id = "org-02:replica-3"
        self.cluster.stop_replicas(self.new, replica_id)
        self.cluster.configure_replicas(self.old, replica_id)
        result = self.old.run_unchecked("cluster", "start", "--dir", self.cluster.directory, "--only", replica_id)
        require(result.returncode != 0, "the old release serves a log with newer rules")
        last_line = (self.cluster.get_replica_directory(replica_id) / "node.log").read_text().splitlines()[-1]
        report_step(f"the old release exits on the new data: {json.loads(last_line)['throwable']['message']}")
        self.install_release(self.new, replica_id)

    def restore_old_backup(self) -> None:
        replica_id = "org-01:replica-2"
        report_step(f"{replica_id} is restored from the old release's backup")
        self.cluster.stop_replicas(self.new, replica_id)
        replica_directory = self.cluster.get_replica_directory(replica_id)
        shutil.rmtree(replica_directory / "data")
        self.new.run_command("backup", "restore", self.backup, replica_directory)
        self.cluster.start_replicas(self.new, replica_id)

    def check_final_logs(self) -> None:
        directory = self.cluster.directory
        exported = self.bundle.with_name("new.bundle")
        self.new.run_command("audit", "export", OLD_ROUND, "--dir", directory, "--output", exported)
        require(exported.read_bytes() == self.bundle.read_bytes(), f"the bundle of {OLD_ROUND} has changed")
        for round_id in (OPEN_ROUND, CLOSING_ROUND, DEFERRED_ROUND):
            exported.unlink()
            self.new.run_command("audit", "export", round_id, "--dir", directory, "--output", exported)
            self.new.run_command("audit", "verify", exported, "--dir", directory)
        self.create_backup(self.new)
        self.new.run_command("audit", "replay", "--archive", self.backup / "archive", "--dir", directory)
        # A benchmark ends with the history checker, which reads each log from genesis and rejects any invalid message.
        benchmark = self.new.run_command("bench", "steady", "--dir", directory, "--rate", 200, "--seconds", 3)
        verdict = json.loads(benchmark.splitlines()[-1])
        report_step(f"history checker: {verdict['checked_blocks']} blocks, violations {verdict['violations']}")
        print(self.new.run_command("audit", "cross-check", "--dir", directory))


def add_release_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("old_release", type=Path, help="a directory with the older release's `troth`")
    parser.add_argument(
        "--new-release", type=Path, default=Path(__file__).resolve().parents[2], help="default: this tree"
    )
    parser.add_argument("--new-rules-version", type=int, default=6, help="the new release's max_rules_version")
    parser.add_argument(
        "--base-port", type=int, default=os.environ.get("TROTH_BASE_PORT", "7400"), help="the first of 30 ports"
    )


def create_releases(options: argparse.Namespace) -> tuple[Release, Release]:
    """Returns the old and the new release."""
    return Release(options.old_release.resolve()), Release(options.new_release.resolve(), options.new_rules_version)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_release_options(parser)
    parser.add_argument("--open-seconds", type=int, default=240, help="must outlast the upgrade of three organizations")
    options = parser.parse_args()
    old, new = create_releases(options)
    directory = Path(tempfile.mkdtemp(prefix="troth-upgrade-"))
    cluster_option = ("--dir", directory / "cluster")
    try:
        report_step(f"from {old.run_command('--version').strip()} to {new.run_command('--version').strip()}")
        old.run_command(
            "cluster", "start", *cluster_option, "--organizations", 5, "--base-port", options.base_port, "--heap", "1g"
        )
        UpgradeCheck(old, new, directory).run_check(options.open_seconds)
    except CheckError as error:
        print(f"FAILED: {error}\nThe cluster's data and logs are in {directory}", file=sys.stderr)
        return 1
    finally:
        new.run_unchecked("cluster", "stop", *cluster_option)
    shutil.rmtree(directory)
    report_step("PASSED")
    return 0


if __name__ == "__main__":
    sys.exit(main())
