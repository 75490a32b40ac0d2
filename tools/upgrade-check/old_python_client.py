"""Pledges 1 kW to each round, and prints each outcome as a line of JSON. The SDK verifies every receipt.

Arguments: FEDERATION_FILE ORGANIZATION_ID ROUND_ID... The token is in TROTH_TOKEN.
"""

import json
import os
import sys

from troth import Client, Federation

OUTCOME_TIMEOUT_SECONDS = 300


def main() -> None:
    federation_file, organization_id, *round_ids = sys.argv[1:]
    client = Client(Federation.load(federation_file), organization_id, os.environ["TROTH_TOKEN"])
    for round_id in round_ids:
        name = "python-" + round_id.replace(":", "-")
        client.submit_pledge(round_id, name, {"resource": f"{organization_id}:plant", "kw": 1})
    for round_id in round_ids:
        print(json.dumps(client.await_outcome(round_id, timeout=OUTCOME_TIMEOUT_SECONDS)))


if __name__ == "__main__":
    main()
