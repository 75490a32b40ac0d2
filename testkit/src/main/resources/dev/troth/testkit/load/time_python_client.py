"""Times the Python client, with receipt verification. Arguments: a cluster directory, an open round and a resource."""

import itertools
import json
import statistics
import sys
import time
from pathlib import Path

from troth import Client, Federation

CALL_COUNT = 50

directory, round_id, resource_id = sys.argv[1:]
cluster = json.loads(Path(directory, "cluster.json").read_text(encoding="utf-8"))
federation = Federation.load(cluster["federation_file"])
home, participant = (Client(federation, entry["id"], entry["admin_token"]) for entry in cluster["organizations"][:2])
name_prefix = round_id.partition(":")[2] + "-python"
names = (f"{name_prefix}{index}" for index in itertools.count())


def time_call(call):
    """Returns the median of CALL_COUNT calls, in milliseconds."""
    latencies = []
    for _ in range(CALL_COUNT):
        start = time.perf_counter()
        call()
        latencies.append(time.perf_counter() - start)
    return round(1000 * statistics.median(latencies), 1)


def submit_pledge():
    pledge = participant.submit_pledge(round_id, next(names), {"resource": resource_id, "kw": 1})
    if pledge["status"] != "ACCEPTED":
        raise RuntimeError(f"pledge {pledge['id']} has status {pledge['status']}")


report = {
    "round_ms": time_call(lambda: home.get_round(round_id)),
    "submit_pledge_ms": time_call(submit_pledge),
    "pledge_ms": time_call(lambda: participant.get_pledge(round_id, f"{name_prefix}0")),
    "empty_effects_ms": time_call(lambda: participant.list_effects(resource_id)),
}
print(json.dumps(report))
