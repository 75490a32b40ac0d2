# Late acknowledgements: reassessments at a bounded rate

**Problem.** In a [gate of 50,000 market rounds](full-size-baseline.md), the last acknowledgement took 72 s. An effect that is unacknowledged for 15 s is silent: its round calls standby and warns.
From then on, each acknowledgement made the round search for a call twice and send a warning to about 20 owners, 100 ms later. A home that was 15 s behind thus created more work for itself.

**Result.** With every acknowledgement 16 to 24 s late, the busiest home's fold takes under a third of the time. What acknowledgements add to it no longer grows with their number.
Each round still pays once for its call, its notice and its first and last warning, which is about ten times the cost of timely acknowledgements.

## The rules of version 6

A late acknowledgement only reduces a risk, so its consequences can wait. A loss cannot.

1. An acknowledgement that leaves others outstanding puts its round into a queue of **reassessments**, unless it is there already. It is due after the usual 100 ms, and 4 ms more for each round in the queue.
   A home thus begins about 250 a second, and each covers all acknowledgements since the previous one. They get the work that a block's warnings leave.
2. That backlog is at most an eighth of the time until the window starts. If no call can follow, it may always be 1 s. So a call that an acknowledgement enables precedes the start as it did before. Near the start, only the block's work limits the rate.
3. A round's last acknowledgement, and any while a notice is due, keep the delay of 100 ms. So do all declines, expiries and unreachable owners.
4. No search runs if no standby pledge fits `max_kw` beside the live effects, and none of those can be displaced. Silent effects count toward `max_kw`, so that stays true whatever is acknowledged, and a call usually makes it true.
5. The wait after an evaluation reuses its decision, and does not search again. A round that expects every effect awaits no overdue owner.

In every version, a warning compiles the round's conditions only if its result depends on one (`CommittedEffects`). The first warning, with nothing acknowledged, and the last, with everything, do not.

## Options

| Option | Result |
| --- | --- |
| Evaluate only if a call can become possible | Exact only without conditions: an acknowledgement can let a standby pledge restore a condition that it could not restore alone. Rule 4 is the part that is cheap to prove |
| Double a round's delay with each update | Not built. It bounds the work by a logarithm, but delays a lone round's warning for nothing |
| A work limit for each block alone | It existed. Blocks are as frequent as the fold allows, so it bounds a block and not the load |
| **A delay that grows with the queue** | A lone round is as prompt as before. At 0.5 ms for each round, 2,100 rounds would still get about 7 updates in 8 s instead of 14 (calculated), so it is 4 ms |
| Keep each decided round's solver | Not built. It was 14% of the samples, but no memory is charged for it |

## Measurements

`tools/executor-benchmark -Dorganizations=60 -Dgrid=true -Drate=556 -Dblock-millis=20 -Daligned-rounds=12500 -Dgate=market -Dacknowledgement-millis=16000 -Dacknowledgement-spread-millis=8000`.
The figures are the busiest organization's, from 2.9 to 27 s after the deadline, and include the steady load of that time. Each build made its own recording. They ran one after the other under a profiler, and the machine was busier for the second.

| | Before | Rules 1 to 4, the reuse of rule 5, and [batches](acknowledgement-batches.md) |
| --- | --- | --- |
| Fold, s, in three passes | 10.2, 10.4, 10.2 | 2.9, 3.1, 3.1 |
| Allocated by the fold, GB | 7.7 | 1.8 |
| Messages sent; MB | 646,270; 50 | 249,819; 16 |
| Events | 255,494 | 155,547 |
| Longest fold, ms | 374, 370, 378 | 268, 274, 275 |

The rules were not timed one by one. By their shares of the profiles, in seconds of the fold:

| Part | Before | After | Because of |
| --- | --- | --- | --- |
| Deciding on a call | 3.5 | 0.6 | Rules 1 and 4 |
| The repeated search of the wait | 1.5 | Under 0.1 | Rule 5 |
| Deciding and sending warnings | 2.4 | 0.5 | Rule 1, and fewer compilations |
| Applying the warnings of all homes | 1.2 | 0.7 | Rule 1, only at homes with a long queue |

`LateAcknowledgementTest` counts the updates of 150 rounds, and has a decline that must overtake the queue. The checker allows the backlog only for an update that lowers no `assured_kw` and puts no pledge at more risk.

## What remains

- **The longest fold still takes 115 to 127 ms.** All rounds of a gate fall silent in the same millisecond, and a call's search costs about 300 µs, several times what the round's 50 units of work stand for.
  A search that silence causes is now charged 250 more, which lowered it from 270 ms. What fills that block now was not profiled; no budget limits the warnings that a block receives.
- **A home cannot tell that acknowledgements wait in its own inbox.** If it is 15 s behind, it still calls standby that was not needed.
