"""One process bids, acknowledges, delivers and reports for a fleet, while the replica that it uses is killed.

It needs a running cluster on this host, whose last organization owns the fleet. It exits with 1 unless every device
has started once and stopped, and the log has each pledge, acknowledgement and report once.
"""

import argparse
import http.client
import json
import logging
import os
import random
import signal
import subprocess
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from pathlib import Path

from troth import Client, Device, EffectRunner, Federation, TrothError

TIMEOUT_SECONDS = 300
ROUTES_BY_PHASE = {
    "bid": "/pledges",
    "verify": "/pledge-lookups",
    "acknowledge": "response",
    "deliver": "/effects?",
    "report": "deliver",
}


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, required=True, help="the cluster directory")
    parser.add_argument("--devices", type=int, default=10_000)
    parser.add_argument("--seed", type=int, default=1, help="selects the devices' power, and the time of each kill")
    parser.add_argument("--kill", default="bid,acknowledge,deliver,report", help=f"phases of {list(ROUTES_BY_PHASE)}")
    parser.add_argument("--troth", help="the command that restarts a killed replica; default: it stays down")
    parser.add_argument("--deadline", type=float, default=60, help="seconds from the round's opening")
    parser.add_argument("--lead", type=float, default=0, help="seconds from the deadline to the window's start")
    parser.add_argument("--window", type=float, default=0, help="seconds; default: until all run, then a stand-down")
    parser.add_argument("--freeze-file", type=Path, help="exists while the fleet bids; see BlockTimeAgent")
    parser.add_argument("--upgrade", action="store_true", help="the cluster starts at 0.5.0, which has no listings")
    return parser.parse_args()


def format_time(seconds):
    return datetime.fromtimestamp(seconds, UTC).isoformat()


def wait_until(is_satisfied, description):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not is_satisfied():
        require(time.monotonic() < deadline, f"timeout={TIMEOUT_SECONDS} s elapsed before {description}")
        time.sleep(0.02)


def require(condition, message):
    if not condition:
        raise SystemExit(f"FAILED: {message}")


def require_results(results):
    failures = [result for result in results if isinstance(result, TrothError)]
    require(not failures, f"{len(failures)} items failed, such as {failures[:1]}")
    return results


class ReplicaKiller:
    """Kills the replica that has just been sent a request of an armed phase."""

    def __init__(self, options, generator):
        self.options, self.generator = options, generator
        self.phases = set(filter(None, options.kill.split(",")))
        self.lock = threading.Lock()
        self.phase, self.remaining_count = None, 0
        self.killed_phases, self.restart = set(), None
        send_request = http.client.HTTPSConnection.request

        def send_and_kill(connection, method, target, *arguments):
            send_request(connection, method, target, *arguments)
            self.count_request(connection.port, target)

        http.client.HTTPSConnection.request = send_and_kill

    def arm(self, *phases):
        for phase in self.phases.intersection(phases):
            self.await_restart()
            with self.lock:
                request_count = 1 if phase == "deliver" else max(1, self.options.devices // 2_000)
                self.phase, self.remaining_count = phase, self.generator.randrange(request_count)

    def await_restart(self):
        require(not self.restart or self.restart.wait() == 0, "a replica did not restart")

    def count_request(self, port, target):
        with self.lock:
            if not self.phase or ROUTES_BY_PHASE[self.phase] not in target:
                return
            self.remaining_count -= 1
            if self.remaining_count >= 0:
                return
            phase, self.phase = self.phase, None
            self.killed_phases.add(phase)
        time.sleep(self.generator.uniform(0, 0.03))
        replicas = read_manifest(self.options.dir)["organizations"][-1]["replicas"]
        replica = next(replica for replica in replicas if replica["url"].endswith(f":{port}"))
        os.kill(replica["pid"], signal.SIGKILL)
        print(f"killed {replica['id']} in phase {phase}", flush=True)
        if self.options.troth:
            command = [self.options.troth, "cluster", "start", "--dir", self.options.dir]
            self.restart = subprocess.Popen(command, stdout=subprocess.DEVNULL)


class Fleet(Device):
    """Counts every callback, and deduplicates none."""

    def __init__(self):
        self.scheduled_ids, self.running_ids = set(), set()
        self.start_counts, self.warning_counts = Counter(), Counter()
        self.start_times, self.stop_times = {}, {}

    def on_scheduled(self, effect):
        self.scheduled_ids.add(effect["id"])

    def on_start(self, effect):
        self.start_counts[effect["resource"]] += 1
        self.start_times[effect["id"]] = time.time()
        self.running_ids.add(effect["id"])

    def on_stop(self, effect_id):
        if effect_id in self.running_ids:
            self.running_ids.remove(effect_id)
            self.stop_times[effect_id] = time.time()

    def on_warning(self, warning):
        self.warning_counts[warning["reason"]] += 1


def read_manifest(directory):
    return json.loads((directory / "cluster.json").read_bytes())


def run_scenario(options, work_directory):
    manifest = read_manifest(options.dir)
    home, owner = manifest["organizations"][0], manifest["organizations"][-1]
    federation = Federation.load(manifest["federation_file"])

    def create_client(organization, token):
        return Client(federation, organization["id"], token, timeout=120, state_directory=work_directory)

    generator = random.Random(options.seed)
    prefix = f"fleet{options.seed}"
    kw_by_name = {f"{prefix}-{index}": generator.randint(2, 12) for index in range(options.devices)}
    total_kw = sum(kw_by_name.values())
    operator, admin = create_client(home, home["admin_token"]), create_client(owner, owner["admin_token"])
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda name: admin.put_resource(name, {"capacity_kw": 12, "agents": [prefix]}), kw_by_name))
    agent = create_client(owner, admin.create_token(prefix, "AGENT"))
    killer, fleet = ReplicaKiller(options, generator), Fleet()
    runner = EffectRunner(agent, "", work_directory / "fleet.cursor", fleet)
    threading.Thread(target=runner.run, daemon=True).start()

    if options.freeze_file:
        options.freeze_file.touch()
    deadline = time.time() + options.deadline
    start, end = deadline + options.lead, deadline + options.lead + (options.window or 3_600)
    terms = {"target_kw": total_kw, "deadline": format_time(deadline)}
    if options.lead >= 70:  # The round stands down unless every device is acknowledged in time.
        terms.update(required_kw=total_kw, acknowledge_within="PT30S")
    round_id = operator.open_round(prefix, {**terms, "window": {"start": format_time(start), "end": format_time(end)}})[
        "id"
    ]

    if not options.upgrade:
        wait_until(lambda: round_id in str(agent.list_round_updates({"eligible": True})), "the round is eligible")
    killer.arm("bid")
    start_time = time.time()
    bids = [
        {"round_id": round_id, "name": name, "resource": f"{owner['id']}:{name}", "kw": kw}
        for name, kw in kw_by_name.items()
    ]
    pledges = require_results(agent.submit_pledges(bids))
    print(f"bid in {time.time() - start_time:.2f} s", flush=True)
    require({pledge["status"] for pledge in pledges} == {"ACCEPTED"}, "a pledge is not accepted")
    if not options.upgrade:
        listed_ids = [pledge["id"] for pledge in agent.list_pledges(undecided=True)]
        require(sorted(listed_ids) == sorted(pledge["id"] for pledge in pledges), "the listing differs from the bids")
    killer.arm("verify", "acknowledge")
    if options.freeze_file:
        options.freeze_file.unlink()

    wait_until(lambda: len(fleet.scheduled_ids) == options.devices, "every effect is acknowledged")
    print(f"acknowledged {time.time() - deadline:.2f} s after the deadline", flush=True)
    wait_until(lambda: len(fleet.start_times) == options.devices, "every device has started")
    print(f"started {max(fleet.start_times.values()) - start:.2f} s after the window's start", flush=True)
    killer.arm("deliver")
    if not options.window:
        end = time.time()
        operator.end_round(round_id, "the scenario has ended")
    wait_until(lambda: not fleet.running_ids, "every device has stopped")
    print(f"stopped {max(fleet.stop_times.values()) - end:.2f} s after the window's end", flush=True)

    # The devices can stop before the runner's next poll, and arming another phase would cancel that poll's kill.
    wait_until(lambda: killer.phase != "deliver", "the runner has polled again")
    killer.arm("report")
    start_time = time.time()
    require_results(agent.report_deliveries({"effect_id": each["id"], "delivered_kwh": each["kw"]} for each in pledges))
    print(f"reported in {time.time() - start_time:.2f} s; warnings: {dict(fleet.warning_counts)}", flush=True)

    require(killer.killed_phases == killer.phases, f"only the phases {killer.killed_phases} had a kill")
    require(fleet.start_counts == Counter(bid["resource"] for bid in bids), "a device did not start exactly once")
    require(min(fleet.start_times.values()) >= start - 0.001, "a device started before its window")
    require(min(fleet.stop_times.values()) >= end - 0.001, "a device stopped before the end")
    require(not options.window or max(fleet.stop_times.values()) < end + 2, "a device ran on for over 2 s")
    # A stand-down declines each effect.
    expected_response = "ACKNOWLEDGED" if options.window else "DECLINED"
    for pledge in require_results(agent.get_pledges({"round_id": round_id, "name": name} for name in kw_by_name)):
        state = (pledge["effect_response"], pledge["committed_kw"], pledge["delivered_kwh"], pledge["delivery_version"])
        require(state == (expected_response, pledge["kw"], pledge["kw"], 1), f"{pledge['id']} has {state}")
    wait_until(
        lambda: operator.get_round(round_id).get("delivery_count") == options.devices, "the home has each report"
    )
    outcome = operator.get_round(round_id)
    totals = (outcome["pledge_count"], outcome["committed_kw"], outcome["delivered_kwh"])
    require(totals == (options.devices, total_kw, total_kw), f"the home has the totals {totals}")
    killer.await_restart()
    print(f"PASSED: each of {options.devices} devices ran once")


if __name__ == "__main__":
    logging.basicConfig(format="%(asctime)s %(message).300s")
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        run_scenario(parse_options(), Path(directory))
