# Accepted terms could not stand their round down

**Found by** a model that followed the leads of a test of dispatch.

**How it showed.** With `required_kw` at the target, `acknowledge_within` 15 s and a start 45 s after the deadline, one pause with the outcome in flight half-executed the round, although the guarantees' table says that it cannot.

**Cause.** The home times an effect out 5 s after `acknowledge_within`, and cancels nothing in the last 30 s before the start. Only `required_kw` alone was checked against that lead.

**Fix** (`CHECKED_ACKNOWLEDGEMENT_LEAD`, blocks of rules version 5). The home refuses such terms, and names the earliest start. The check is part of the admission, because the validation of terms also runs for old rounds.
A decision that another fault delays still shortens the lead. I did not bound the timeout by the start, because that would decline plants that still have time to acknowledge.

**Test.** `StandDownTest.refusesAnAcknowledgementDeadlineThatEndsTooLateForAStandDown`.

**The check counted from the deadline.** A model that checked histories found that the timeout runs from the decision. With a margin of 200 ms, a late shared pledge delayed the decision by 0.6 s, and 6 of 6 rounds were half-executed.
The check now counts from the end of `grace`, or from `decide_by` if that is earlier. The test has both. The promise check's longest lead grew from 42 to 43 s, because the home refuses the former.

A round that parks, or probes its owners after its grace, still decides later. Only `decide_by` bounds that. Aborting it without one would break the promise that a round expires only at `decide_by` or its window's end.
Requiring `decide_by` would refuse every such round of 0.4.0's programs. Neither was built.
`StandDownTest.missesTheStandDownForASilentPlantIfTheRoundParks` passes while the fault exists.

**Cost.** A program that sends such terms gets `INVALID_ARGUMENT`, and must shorten `acknowledge_within` or start later.
