"""Runs `troth` as an operator would. `options` has the launcher in `troth` and the cluster directory in `dir`."""

import json
import os
import subprocess
from argparse import Namespace
from pathlib import Path

from client import Cluster, Recorder


def start_replica(troth: str, replica_directory: Path, log_path: Path) -> subprocess.Popen:
    with open(log_path, "ab") as log_file:
        command = [troth, "node", "--config", replica_directory / "node.json"]
        return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file)


def run_replica_command(options: Namespace, command: str, *arguments: str) -> dict:
    """Runs a subcommand of `troth replica` that changes the key set, and returns the fields of its history entry."""
    command_line = [options.troth, "replica", command, *arguments, "--dir", options.dir, "--json"]
    result = subprocess.run(command_line, stdin=subprocess.DEVNULL, capture_output=True, text=True, check=False)
    output = {"error": result.stderr + result.stdout} if result.returncode else {"key_set": json.loads(result.stdout)}
    return {"command": command, "exit_status": result.returncode, **output}


def record_command(cluster: Cluster, recorder: Recorder, troth: str, *arguments: object, token: str = "") -> None:
    """Runs a command that must succeed, and records it as an `audit` entry."""
    command = [str(each) for each in arguments]
    environment = {**os.environ, "TROTH_FEDERATION": str(cluster.federation_file), "TROTH_TOKEN": token}
    result = subprocess.run([troth, *command], env=environment, capture_output=True, text=True, check=False)
    output = result.stderr[-500:] + result.stdout[-1000:]
    recorder.append_entry(
        {"operation": "audit", "command": command, "exit_status": result.returncode, "output": output}
    )
