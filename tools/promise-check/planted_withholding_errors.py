"""Planted errors that need a withheld receipt, which only rules versions before 6 have."""

import api_checks
from planting import plant_error


@plant_error(api_checks.check_agent_views, lambda entry: "receipt_withheld" in entry["response"])
def show_withheld_receipt(entry: dict) -> None:
    entry["response"]["receipt"] = entry["response"].pop("receipt_withheld")
