"""Planted errors that need a precommit, which only rules versions before 4 have."""

import api_checks
from bundles import get_precommitted_numbers
from planted_errors import is_home_read
from planting import plant_error


def has_precommit(history, outcome):
    events = history.bundles.get(outcome["id"])
    return isinstance(events, list) and get_precommitted_numbers(events)


@plant_error(api_checks.check_bundles, is_home_read, has_precommit)
def release_precommitted_lock(entry):
    for pledge in entry["response"]["pledges"]:
        pledge.pop("committed_kw", None)
