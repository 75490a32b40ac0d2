# Hard limits on a round

In a trial, a round with a cap of 60 MW bought an indivisible 400 MW at a price of 10^12. The cap only says where the merit order stops.

**A pledge that can never be chosen is refused.** Accepting it and leaving it out would hold its capacity until the decision, and tell the bidder too late to correct it.

**`max_kw` is a separate term.** Making the cap hard would abort rounds that finalize today with a small excess.

**There is no new abort reason.** Clients of 0.3.0 verify the outcome's summary, so a round that can meet its target only above `max_kw` aborts as `TARGET_NOT_MET`.
The home's view adds `smallest_selection_kw`.

**The selection is not exact.** Finding a subset between the target and the maximum is a subset-sum problem with conditions. The rule reruns the merit order under the maximum,
so it can abort although such a subset exists.
