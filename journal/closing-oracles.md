# Checking the closing of rules version 4

## Problem

The earlier oracles judged an outcome by its own dispositions. A round that aborted, parked or expired although it could have finalized passed all of them.

## Oracles

`ClosingOracle` enumerates subsets after each block of the home, and derives freshness from the streams. `LivenessOracle` reads only pledges and the injected outages,
so it also fails when the home and an owner agree on something wrong. Only it caught the planted bug in which a closing round stops probing.

| Finding | Seeds | Cause |
| --- | --- | --- |
| A restarted replica had an earlier timer | 35 of 200 | The product. A replacement after the early request asked for an evaluation, and scheduled none |
| `CONDITION_UNMET` for pledges whose conditions hold together | 1 of 450 | The old oracle. Each fitted the grant, and both did not |
| A capped round decided up to 461 ms after its bound | 3 of 10,000 | The new oracle. It ignored an awaited owner whose pledge was declined or withdrawn |

The rarest planted bug, an `expected_kw` from a superseded report, fails 2 of 400 seeds, so 400 is the default. The random rounds are too small to reach the search limit.
`LimitedSearchTest` constructs the case in which a search succeeds only with fewer owners. It also shows the limit's cost: 30 equal pledges make a round park
although one other pledge meets its target.

## One fault at every block

`FaultSweepTest` has six rounds, each with four combinations of window and link. It starts a partition or a pause, of 4 s or without end, or a decline before each block of
the faulty organization, and also ends an outage at every 250 ms. A run is half-executed if plants act and miss the target, or one acts with a false condition.

| Of 23,092 runs | Delivered | No effect | Half-executed, every plant told | Half-executed, some plant not told |
| --- | --- | --- | --- | --- |
| Version 3 | 15,259 | 6,718 | 774 | 341 |
| Version 4 | 17,217 | 4,646 | 1,211 | 18 |

Of those 18, 10 are declines less than one trip before the window's end. In the other 8, the plants that were not told had lost neither their condition nor the target.
The test now omits such declines, and requires no report to such plants. By that definition, 330 of 23,081 runs are unreported in version 3, and none in version 4.

**I expected that no run is half-executed in version 4 alone. That is false**, and must be for any two protocols that decide at different times
([last-message-can-be-lost.md](last-message-can-be-lost.md)).

| Slowest round trip | Such runs | Why |
| --- | --- | --- |
| 60 ms | 0 | Both decide at 60 ms |
| 1 s | 18 | Version 4 decides 60 ms later, so another instant loses its outcome |
| 3 s | 326 | Version 4 typically decides at 7.6 s, and version 3 at 12 s. A fault in between aborts version 3's round, or lets it call another plant |

The test therefore accepts such a run only if the decision times differ, and the fault is a decline or never ends, and began too late for the decision to observe.
In 3 runs, version 3 delivers and version 4 expires: the round trip is 3 s, and the home pauses for 4 s just before it would decide.

A small pledge that requires an unneeded owner was suspected of expiring a round. In 30 runs at a 3 s round trip, a fault of that owner left version 3 without any effect. In version 4, none did.

A sample of the first sweep missed the planted bug in which no owner probes the home. Whether a message in flight is lost depends on its receiver's blocks, so a second
sweep isolates the sender before each event of the receiver. Of its 527 runs, version 3 half-executes 67 and reports 7; version 4 half-executes 82 and reports all.
