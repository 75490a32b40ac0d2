# The schema and rules of pooled grants

**Problem.** Under rules version 5 each round has its own grant on each resource. A home that paused 250 ms before a common deadline held four times its caps, and 2,675 of another home's 3,000 rounds expired.
Without a fault, 4,000 resources that were each shared among 30 rounds took 6 to 9 s and 98,000 messages. A simulation with one grant for each home, deadline and resource, and with exact requests, expired 4 of the
3,000, and took 80 ms between two homes. It had one window, and no budget, standby, decline or rejected outcome. The first `grant_pools.proto` added those without a model.

**Result.** That schema could count a kW twice, starve a round, and abort one that fits. `model/pools.pml` checks the corrected rules, with no violation in 6,673,513 states. No Java class implements them yet, and nothing here is a timing.

## Defects of the first schema

They were found by reading it against `GrantDecisions` and the closure format. Each with a name was then planted in the model, which catches it.

| First schema | Failure | Correction | Planted bug |
| --- | --- | --- | --- |
| `complete` releases what the pool holds | It has no round name, so it can overtake a summary that waits for its shared batch. The owner then rejects an honest outcome | The pool keeps the pledges of rounds that are undecided at the owner | `COMPLETE_RELEASES_ALL` |
| The same | The home has finalized a round whose entry the owner rejected. A rival gets its kW | The same | `COMPLETE_DROPS_REJECTED` |
| `requested` is the current demand | After a rejected outcome the owner's pool seems to cover it, so the next round never gets its grant | `requested` is cumulative too. A commitment then changes no request | `REQUEST_NOT_CUMULATIVE` |
| Limits are clipped to the pledges, and the home subtracts its use of all deadlines | With a capacity of 100 MW, a pledge of 40 is clipped to 40. Subtracting 40 that are committed leaves 0 | A limit bounds this pool's `committed`, and the clip includes it | `CLIP_OMITS_COMMITTED`, `OWN_USE_SUBTRACTED_TWICE` |
| No report says that the deadline has passed | A firm hold that was withdrawn before the deadline aborts a round | `closed`, which the owner repeats | `EARLY_LIMIT_ABORTS` |
| `attainable_kw` is beside the home's rounds that have priority | An undecided round aborts another | Only `committed` counts | |
| A bundle has only the home's word for its limits | A home can invent `CAPACITY_TAKEN`. In 0.5.0 it needs a certified report | `AttainableBound` in `Applied` | |
| A report names only homes | `taken_by` documents round ids | It has both | |

## Exact rules

All amounts are step functions of time. Each rule holds at every instant, and for the integral over each budget period. `held = granted - released - committed`, and each side computes it from its own counters.
A pool's **undecided pledges** are the shared pledges, also declined and pending ones, of its rounds whose outcome the owner has not applied. Rules with an asterisk are argued, and not in the model.

### Owner

1. **Lifetime.** The first accepted shared pledge creates the pool.* Its counters stay until it ends by rule 7, also while it holds nothing. They are part of the resource's state, and pruning never removes held kW.*
2. **Request.** Store `requested`, and raise `released`. The element is invalid if `released` falls or exceeds `granted - committed`, or follows `complete`. It then changes nothing, and the next valid one replaces it.*
3. **Grant.** Raise `granted` toward a binding `requested`, from kW that are free beside commitments, standby, firm holds, consumed kW and every grant of any version, while `held` is below the undecided pledges.
   Any order and any partial amount are safe. No timeout lowers a grant. A firm pledge, a claim of an earlier version and new limits* must fit beside `held`.
4. **Report.** `attainable = committed + free`, where `free` ignores undecided grants except the declined kW of other grants. Clip its power to `committed` + the undecided pledges.
   Keep the pointwise minimum of the reports that have `closed`. Answer `closed` even if no pool has changed.
5. **Outcome.** The debit is the called kW of each committed shared pledge, and the whole kW of each that is `STANDBY`. If it exceeds `held`, reject that round alone. Otherwise raise `committed` and record the commitment **in the same event**,
   before the next outcome is checked. Only releases may wait for `hold_ended`. Standby is a firm hold from then on: a call changes no counter, and a release frees the resource, not the pool.
6. **Decline before the outcome.** It changes no counter. It marks `min(the pledge's kW, held - declined)` as `declined`. A release takes declined kW first, and those stay consumed.
   An outcome that commits the declined pledge unmarks its kW, and any outcome lowers `declined` to at most `held`.
7. **End.** After `complete`, and after each later outcome, release what exceeds the undecided pledges. The pool ends when it has none. Retiring the home consumes `held`.
8. **`Applied`.** After all outcomes of the delivered block, compute `AttainableBound` from the minimum of rule 4, minus `committed` and the pledges of rejected outcomes.
   Send it for each resource where it is below the round's live shared pledges and one of those was left out. The model checks aborts; for a finalized round, omit its own debit.*

### Home

1. **Select** for the deadline's undecided rounds in priority order, each within `available - committed` minus the earlier selections.* The demand is the sum of the selections.
2. **Conditions.*** A selection is solved, so it includes every pledge that a called condition needs, of any product, and none whose condition is false. A divisible pledge counts with its called kW, and surplus not at all.
   A round that misses its target requests nothing. Before it finalizes, it is solved again within its grants: dropping an ungranted pledge can make a condition false.
3. **Standby.*** The selection includes the standby that the round would retain, at its whole kW and at the round's priority. Missing standby delays the decision only for the priority wait, and never aborts it.
4. **Request.** After each change and each report, raise `released` by `held - demand` if that is positive, and send `requested = released + committed + demand` if either has changed.
5. **Finalize** after the deadline, within `held`, and raise `committed` in the decision's block. **Abort** for capacity, or state `CAPACITY_TAKEN`, only by `attainable - committed` after a report with `closed`.
6. **Decline.** If the pledge was selected, first release `min(held, its selected kW)`, and only then select again. Otherwise another round of the pool would get the kW of a plant that has just declined.
7. **`complete`** follows the deadline and the last decision, and goes to every owner that has had an accepted shared pledge. If all rounds are cancelled earlier, it still waits, because a new round could reuse the pool. Ignore later reports.

## Questions that were open

- **Does a rejected outcome leave the two `committed` apart for good?** Yes, and that is the safe state. The difference stays held at the owner, as the grant of version 5 does. Cumulative requests make it harmless to the pool's other rounds.
- **How does a decline consume a part of a pool?** By the owner's rule 6. The owner cannot know for which round it granted, so this is weaker than version 5 in two ways. A decision that crosses the decline can commit the marked kW to another round of the pool.
  And a decline can consume kW that were granted for another round, at most the pledge's kW. Neither counts a kW twice. Lowering the grant instead rejects honest outcomes (`DECLINE_LOWERS_POOL`).
- **Which comes first, a pool or a claim of version 5?** The order is (deadline, home, version, round name), so the claim precedes its home's pool. The two never share kW, and the model grants in every order.
  A pool recalls a later claim through `keep_kw`, and a claim lowers a later pool's `available`.*
- **Is a bundle as strong as in 0.5.0?** A settled one is, for amounts. `Applied` proves that the grant covered the outcome, and the bound proves that the owner reported so little. That equals 0.5.0, where a home could also cite an old report.
  The bound uses the lowest report, because the latest would accuse honest homes (`ONLY_LATEST_LIMIT_KEPT`). Two things are weaker: until an owner's `Applied`, its limits are the home's word, and the ids in `taken_by` stay so. Replaying the home's log checks both.

## Options

| Question | Options | Choice, and why |
| --- | --- | --- |
| Rounds of one deadline have different windows | A pool for each window; a vector over segments that the owner defines; a step function | A step function. Pools by window compete with each other at the owner, so a home could not order its own rounds. Owner-defined segments change with every pledge, and a crossing message would then be misread |
| Energy | A second counter; the integral of the power | The integral, since the two could only disagree. Limits do need energy: each of two windows can fit alone while both exceed one budget |
| Crossing messages | Sequence numbers, as in version 5; cumulative counters | Counters. Version 5 ignores a report that crossed a request, which costs a round trip under contention |
| The debit | When the holds end; when the outcome is applied | When it is applied (`DEBIT_AT_HOLD_END`, `COMMITMENT_AT_HOLD_END`). The owner derives it from the dispositions, so `ClosureEntry` needs no field |
| A home's pools of different deadlines | The home subtracts its use of all; they are rivals at the owner | Rivals. Otherwise a home must keep each remote resource's commitments, standby and consumed energy for as long as its owner does. **The cost is unmeasured:** one home's chain across deadlines takes a round trip for each link, where the simulation took 120 ms in all |
| Evidence in a bundle | The pool's report as a cause; only the logged limits; those and a bound in `Applied` | The last. A report discloses the sum of other rounds' amounts, and logged limits alone prove nothing |
| The end of a pool | Release each by name; one flag | One flag for the deadline, since most pools end with nothing to release |

The implementation [departs from these rules](pooled-grants.md#departures-from-the-schema) in five points.

## The model

[model/README.md](../model/README.md#pooled-grants) has the properties and each configuration's states: from 7,167 to 4,003,299 in 13 configurations. All 22 planted bugs are caught.
It leaves out `available`, `final`, `binding`, the priority wait and the backoff. **So it does not show that contending homes make progress**; only the simulation did, for one window.

## Wrong guesses

- **"A late debit lets an honest home commit the same kW twice."** It subtracts its own commitments, so a double count needs a faulty home; with an honest one, the bug only makes the owner's bound wrong. The double count with honest homes comes from the reverse: debiting at once, and recording the commitment when the holds end.
- **"Deleting an empty pool rejects an honest outcome."** The search first found a livelock: the counters restart, and requests and reports answer each other forever.
- **"A declined kW is safe if its slot stays used."** That first form of `CONSUMED_DECLINE` missed its planted bug, because the rival that took the released kW satisfied it.
- **"All faults fit one configuration."** A rejected outcome, two declines and a cancellation in overlapping windows did not finish in 70 s. The configuration has one decline, and no cancellation.

## Faults on real processes

A test written from outside found no defect. It ran 3 organizations of 3 replicas on 4 busy cores, 40 to 60 ms apart, each replica in a network namespace with an ext4 loop device. Its script is not in the repository.
Each of its 30 deadlines had 6 to 300 rounds of all three homes, whose shared pledges oversubscribed resources of 100 kW, half of them with an energy budget. The windows overlapped, and a small case's deadlines were up to 1.5 s apart.
About half of the cases also had firm and divisible pledges, conditions, caps, standby, withdrawals, declines and cancellations.

From 1.1 s before a deadline to 0.35 s after it, one organization was paused, cut off in one or both directions, or lost its power, its leader or a follower's disk. Four cases had no fault.

| Check, over 2,262 rounds and 1,423 effects | Result |
| --- | --- |
| Commitments and standby fit each resource, in every hour and in energy | Held. 207 resources were above 85% of a limit |
| Every member has the same outcome, every acknowledged pledge is in it, and every commitment has its effect or notice | Held. No round expired |
| `free_kw` afterwards is exactly what the commitments leave, on resources without a decline or standby | Held |
| In the plain cases, no aborted round would fit into what remained | Held |
| `troth audit cross-check`, which replays each log, and 3 bundles | Valid |

Not covered: retirements, site recovery, changes of a resource's limits, wrong clocks, and rounds of version 5 on the same resources.
