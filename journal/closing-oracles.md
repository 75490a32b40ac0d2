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

The test first exempted such runs. [Strict properties](#an-earlier-decision-moves-the-exposure) have replaced that.

A small pledge that requires an unneeded owner was suspected of expiring a round. In 30 runs at a 3 s round trip, a fault of that owner left version 3 without any effect. In version 4, none did.

A sample of the first sweep missed the planted bug in which no owner probes the home. Whether a message in flight is lost depends on its receiver's blocks, so a second
sweep isolates the sender before each event of the receiver. Of its 527 runs, version 3 half-executes 67 and reports 7; version 4 half-executes 82 and reports all.

## Does version 4 decide on staler answers?

The exemption allowed an outage from three one-way trips before the decision, which could have hidden that. A later full sweep had 345 exempt runs:

| Runs | Fault | Its start, from version 4's decision |
| --- | --- | --- |
| 195 | A decline, at a 3 s round trip | Afterwards, or at most 1,061 ms earlier at an owner that is 1,500 ms away |
| 132 | A lasting outage, at 3 s | 29 to 1,499 ms afterwards, with the outcome in flight |
| 18 | A lasting outage, at 1 s | 29 to 499 ms afterwards, likewise |

So no fresher answer existed in any of them. Lasting outages half-execute 236 other runs in version 3 alone.

Two faults of version 4 remained, both while a round waits for an owner 1 s away.

| Fault | Options | Result |
| --- | --- | --- |
| In the 18, the slow owner's grant arrived, and the home then probed a near owner again. The slow link had to last 60 ms longer | Accept the older answer, as version 3 does: that is the next fault. Time one probe to the slow owner's round trip: unknown at first contact. **Probe the near owners every 50 ms until the slow one answers or is overdue** | Decides at 1,000 ms, not 1,060. None of the 18 remains |
| A near owner, cut off at 529 ms, stayed fresh although its next answer was 440 ms late. Version 3 does the same, so no comparison showed it | Limit each unanswered probe's age: after a rise in the round trip, some probe is always too old. **Limit the time since the later of that probe and the last answer** | An outage of the near owner is detected in two of its round trips, not in 1 s |

The refresh ends with one answer, not with the round's next evaluation. That would cost up to 10 further probes for each owner of each round that misses its deadline's block.

## An earlier decision moves the exposure

Of 34,654 runs, 363 are still half-executed only in version 4. All have a 3 s round trip, and version 4 decided first. No protocol that is faster avoids them all.

Call an instant *exposed* if a lasting outage of an owner that starts then half-executes the round. Let protocol P give two plants their effects by time `t` without a fault,
and let version 3 still need an answer from both at `t`. An outage from the deadline makes neither act, and one from `t` lets both act. Move its start from `t` back, one arrival at a time.
Each step changes what only one organization has received, and the two are cut off from each other from then on, so at most one plant changes its action. Some step therefore has exactly one
acting: P has an exposed instant before `t`. Version 3 never finalizes in that run, and so gets it right. A decline is simpler: between the two decisions it aborts version 3's round, and comes after P's effects.
Only a protocol that waits for version 3's 12 s passes the comparison.

`FaultSweepTest` therefore requires these of every run, with no exemption:

- A run that is half-executed only in version 4 was decided earlier there. No run delivers in version 3 and has no effect in version 4.
- Whatever version 3 does, a half-execution needs a decline that could not arrive before the decision, or a lasting outage from at most 120 ms before it.
- For each round, link and kind of outage, the exposed instants add up to no more than version 3's. The sum is over the organizations, because under a cap the versions can call different plants.
  For two plants it is 60 ms in both versions at a 60 ms round trip. It falls from 1,940 to 1,090 ms at 1 s, and from 5,940 to 3,060 ms at 3 s.

## A pause of the home made a healthy owner overdue

In 3 runs, version 3 delivered and version 4 expired. The round trip was 3 s, and the home paused from 7,559 to 11,560 ms.
One time for each peer recorded the outage: the oldest unanswered probe's time plus the pause. When that probe was answered, the later ones inherited its age.
At 12,811 ms the owner was overdue, 249 ms before its next answer. The round parked and released its grants, and the new ones came after the limit.

Each probe now has its own start of waiting. The checker had the same formula, and `ProbeOracle` bounds overdue only by block time, so neither could find this.

## Counts for release 0.4.0

`FaultSweepTest` with `-Dtroth.core.sweepStride=1` passes, and no run of version 4 is half-executed without a report:

| Fault | Runs | Rules | Delivered | No effect | Half-executed, every plant told | Half-executed, some plant not told |
| --- | --- | --- | --- | --- | --- | --- |
| Before a block | 34,654 | Version 3 | 22,065 | 10,715 | 1,282 | 592 |
| | | Version 4 | 25,206 | 7,674 | 1,774 | 0 |
| With a message in flight | 479 | Version 3 | 134 | 282 | 9 | 54 |
| | | Version 4 | 214 | 186 | 79 | 0 |

Of the first sweep's runs, 363 are half-executed only in version 4, and 463 only in version 3. Of the second's, 41 and 25.

The random workloads ran with `-Dtroth.core.seeds=10000`:

| Workload | Failed seeds | Cause |
| --- | --- | --- |
| `RandomClosingTest`: plain, at common deadlines, and with postponed rounds | 0 in each | |
| `RandomChainTest` | 3 | The product. A yield on the home's own resource woke a parked round after the block's timers, so it resumed one block late. The block now evaluates it |
| `RandomContingencyTest`: plain, and with postponed rounds | 1 in each | The checker. It applied a notice at its block's end, after a warning that followed the notice |

After the fixes, the chains and the plain closing and contingency workloads pass all 10,000 seeds. The sweeps and the other variants ran before the fix of the yield, which acts only in a block in which a round yields. The other random workloads have no such run.

No random workload found these three bugs:

| Bug | Found by |
| --- | --- |
| Retiring a member with deferred announcements threw in the fold, which would halt every replica of the home | Reading. No random workload fills a window and retires its member |
| A standby call under `max_kw` [caused the stand-down](standby.md#a-stopped-owner-that-has-only-standby) that it should have prevented | Reading. The checker accepted it |
| A longer lead for version 4 also moved the early requests of versions 2 and 3, so their logs did not replay | `ReleasedOutputTest`, and an upgrade under load |

Retirements beside postponed rounds failed 1 of 1,000 seeds, by a fault of the checker. A home declines a replacement with its predecessor, and the owner had retired that home before it could log the same.

## A false alarm beside lost pledges

A model that tested deferred effects saw the history checker reject an honest activation in 3 of 600 seeds of its own workload. In a round with standby, the home logs no freshness for an owner whose committed pledges are all lost,
since that owner supports nothing. `ClosingModel.readEvidence` expects it for every committed pledge. With that message filtered, 1,500 seeds passed. The checker now expects no evidence for a lost or displaced pledge in such a round, and `DeferredTimeoutTest` has the case.
