# Accepted terms could not stand their round down

**Found by** a model that followed the leads of a test of dispatch.

**How it showed.** With `required_kw` at the target, `acknowledge_within` 15 s and a start 45 s after the deadline, one pause with the outcome in flight half-executed the round, although the guarantees' table says that it cannot.

**Cause.** The home times an effect out 5 s after `acknowledge_within`, and cancels nothing in the last 30 s before the start. Only `required_kw` alone was checked against that lead.

**Fix** (`CHECKED_ACKNOWLEDGEMENT_LEAD`, blocks of rules version 5). The home refuses such terms, and names the earliest start. The check is part of the admission, because the validation of terms also runs for old rounds.
A decision that another fault delays still shortens the lead. I did not bound the timeout by the start, because that would decline plants that still have time to acknowledge.

**Test.** `StandDownTest.refusesAnAcknowledgementDeadlineThatEndsTooLateForAStandDown`.

**The check counted from the deadline.** A model that checked histories found that the timeout runs from the decision. With a margin of 200 ms, a late shared pledge delayed the decision by 0.6 s, and 6 of 6 rounds were half-executed.
The check now counts from the end of `grace`, or from `decide_by` if that is earlier. The test has both. The promise check's longest lead grew from 42 to 43 s, because the home refuses the former.

**Cost.** A program that sends such terms gets `INVALID_ARGUMENT`, and must shorten `acknowledge_within` or start later.

## A round that parks

A round that parked, or probed its owners after its grace, still decided later. With an owner cut off for 20 s after the deadline, a silent plant was declined 19 s before the start, and the other plant ran below `required_kw`.

**Cause.** Only `decide_by` bounds a decision. The check assumed the earlier of that and the end of `grace`, so it also accepted any `decide_by` beside a short `grace`.

**Fix.** The home gives such terms a default `decide_by`, `acknowledge_within` + 35 s before the start, and refuses a later one. The default is part of the logged terms, so every member and auditor sees it, including those of 0.4.0,
and a round still expires only at `decide_by` or its window's end. A repeated request compares equal with or without the default.

| Option, argued | Why not |
| --- | --- |
| Abort at that time without a `decide_by` | It breaks the promise about expiry, and no view would show the time |
| Require `decide_by` | It refuses every such round of 0.4.0's programs |
| Finalize late, and shorten the timeout or stand down at once | It declines healthy plants for Troth's delay, and consumes their capacity |
| Park from that time on | The round holds its firm pledges until the window's end, although it cannot finalize |
| Lower a later `decide_by` silently | The opener named that time, and would not learn that it is not in force |

**Tests.** In `StandDownTest`, `expiresARoundThatParksUntilASilentPlantCouldNoLongerStandItDown`, `refusesADecideByThatPermitsADecisionTooLateForAStandDown` and `acceptsARepeatOfTermsThatGotTheDefaultDecideBy` fail without the fix.
On real processes, with a start 55 s after the deadline and an owner paused for 25 s, the round finalized and missed its stand-down before, and expired afterwards. With a pause of 6 s it finalized and stood down.

**Cost.** Such a round now expires where it would have finalized late, even if every plant would have acknowledged. With a start 10 minutes after the deadline and a timeout of 20 s, that takes an outage of over 9 minutes. With the shortest lead, it takes one of just over `grace`.
A round that a block of version 4 opened keeps its terms, and so the fault.
