#!/usr/bin/env python3
"""Runs the workload against a running cluster, and writes what clients sent and received to history.jsonl."""

import argparse
import random
from pathlib import Path

from client import Cluster, Recorder, RecordingClient
from final_state import read_final_state, run_audits
from workload import Workload


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, required=True, help="the cluster directory")
    parser.add_argument("--troth", required=True, help="the troth launcher")
    parser.add_argument("--output", type=Path, required=True, help="a new directory")
    parser.add_argument("--seed", type=int, default=1, help="also part of every name: use each once per cluster")
    parser.add_argument("--seconds", type=float, default=300, help="how long new rounds are opened")
    parser.add_argument("--rate", type=float, default=4, help="rounds a second")
    parser.add_argument("--retry-timeout", type=float, default=180, help="seconds; must exceed the longest outage")
    parser.add_argument("--bundles", type=int, default=24, help="how many rounds are exported and verified")
    return parser.parse_args()


def main():
    options = parse_options()
    options.output.mkdir(parents=True)
    cluster = Cluster(options.dir)
    recorder = Recorder(options.output / "history.jsonl")
    client = RecordingClient(cluster, recorder, options.retry_timeout)
    workload = Workload(client, options.seed, int(options.seconds * options.rate), options.rate)
    workload.run()
    print("The workload has ended", flush=True)
    round_ids = read_final_state(workload)
    print(f"Read the final state: {len(round_ids)} settled rounds", flush=True)
    sampled_round_ids = random.Random(options.seed).sample(round_ids, min(options.bundles, len(round_ids)))
    run_audits(cluster, recorder, options.troth, options.output / "audit", sampled_round_ids)
    print("Ran the audit commands", flush=True)


if __name__ == "__main__":
    main()
