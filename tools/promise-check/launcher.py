"""Runs `troth` as an operator would. `options` has the launcher in `troth` and the cluster directory in `dir`."""

import json
import os
import subprocess
from argparse import Namespace
from pathlib import Path


def start_replica(
    options: Namespace, replica_directory: Path, log_path: Path, bootstrap: bool = False
) -> subprocess.Popen:
    """With `bootstrap`, the process may begin a history, as after `troth cluster start --bootstrap`."""
    environment = dict(os.environ)
    if bootstrap:
        environment["TROTH_JAVA_OPTIONS"] = environment.get("TROTH_JAVA_OPTIONS", "") + " -Dtroth.bootstrap=true"
    with open(log_path, "ab") as log_file:
        command = [options.troth, "node", "--config", replica_directory / "node.json"]
        return subprocess.Popen(command, env=environment, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file)


def run_replica_command(options: Namespace, command: str, *arguments: str) -> dict:
    """Runs a subcommand of `troth replica` that changes the key set, and returns the fields of its history entry."""
    command_line = [options.troth, "replica", command, *arguments, "--dir", options.dir, "--json"]
    result = subprocess.run(command_line, stdin=subprocess.DEVNULL, capture_output=True, text=True, check=False)
    output = {"error": result.stderr + result.stdout} if result.returncode else {"key_set": json.loads(result.stdout)}
    return {"command": command, "exit_status": result.returncode, **output}
