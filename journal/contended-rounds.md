# The chain of waits among contended rounds

## Problem

A round waits for the vote of every shared pledge, and a queued pledge cannot vote until the round that holds the lock
has an outcome. That round may itself be queued elsewhere. At a common deadline, rounds therefore resolved one after
another, a round trip each.

## Measurement

Commit 3e87640 has the experiment and all four variants. It runs 8 organizations of 3 replicas in the simulation, 40 ms
apart, with 5 ms blocks. After building that commit:

```sh
java -cp 'cli/target/lib/*' [-Dno-precommit=true] [-Dhash=true] [-Deager=true] \
    dev.troth.testkit.simulation.federation.ClosingExperiment SEED contended 20
```

- `contended P`: 300 rounds with a target of 80% of their pledges. P% of each round's capacity is shared, on resources
  that are each offered to about 30 rounds. The rest is firm.
- `adjacent N`: 96 rounds in a row. Each shares one resource with either neighbor, and needs N of the two.

Deadline-to-effect p99 in ms for seeds 1, 2 and 3. An uncontended round takes about 100.

| Workload | Before | Hashed priority | Eager | **Precommit** | Precommit and hash |
| --- | --- | --- | --- | --- | --- |
| `contended 20` | 669, 557, 597 | 744, 530, 678 | 152, 123, 109 | 255, 265, 255 | 273, 246, 308 |
| `contended 100` | 662, 612, 522 | 511, 502, 541 | 478, 474, 350 | 464, 446, 324 | 376, 413, 413 |
| `adjacent 0` | 3,036, 3,036, 3,077 | 375, 355, 385 | 91, 97, 95 | 154, 168, 160 | 154, 172, 159 |
| `adjacent 1` | 3,034, 3,070, 3,042 | 362, 328, 373 | 95, 96, 98 | 178, 201, 165 | 157, 172, 167 |
| `adjacent 2` | 3,255, 3,419, 3,494 | 372, 316, 371 | as before | as before | 372, 316, 371 |

| Outcomes | Before | Hashed priority | Eager | **Precommit** |
| --- | --- | --- | --- | --- |
| `contended 100`, MW committed | 17.4 to 17.5 | 17.3 to 17.7 | 16.4 to 16.9 | as before |
| `adjacent 0`, MW committed | 19.3 | 19.3 | 16.4 to 16.9 | as before |
| `adjacent 1`, rounds finalized | 96 | 66 | 96 | as before |
| `adjacent 2`, rounds finalized | 47 to 48 | 43 | as before | as before |

## Options

**Hashed priority** breaks ties between deadlines by a hash of the round id. In a random order, chains are short. I expected
this to be the remedy. It does nothing when the conflicts are random already, and where they are regular it finalizes
up to a third fewer rounds, because a round can win on both sides and starve two neighbors.

**Eager** finalizes as soon as the target is met, without the queued pledges. It is the fastest, and it breaks the rule
that a shared pledge counts unless another round took it or grace elapsed: up to 15% of the capacity went unused. It was
built as a bound, and showed that most of the waiting is by rounds whose own result is no longer in doubt.

**Precommit** uses that. Conditions are monotone, so once the locked and confirmed pledges meet the target, later votes
can only add to them. The round says so to the owners, who then answer `TAKEN` to the rounds behind it. It still waits for
its own queued pledges, so it commits what it would have committed anyway. The chain becomes a few parallel steps.

## Decision

Precommit: the median fell from 493-569 to 215-221 ms in `contended 20`, and from 2.3-2.4 s to 150 ms in `adjacent 0` and
`adjacent 1`, with the same totals. Uncontended rounds send nothing more, because the rule needs a `BUSY` vote.

Its price:

- A round that has precommitted cannot be cancelled. Otherwise its rivals could have aborted for capacity that nobody
  took. Allowing that was rejected, although a firm hold that is later released has the same effect.
- A recall that crosses a precommit loses, as one that crosses an outcome always has.
- Rounds with `cap_kw` or `decide_by` cannot be certain, and do not precommit.

**Not solved:** `adjacent 2`, in which no round meets its target until its predecessor is decided. It takes 3.4 s, and a
third of the rounds park. Adding the hash would cut that to 0.4 s and lose rounds in `adjacent 1`. A round that aborts
seemed worse than one that is late, so the order stays by id.

## Checks

Spin explores precommits that cross recalls, cancellations and timeouts, and catches three planted bugs. The history
checker accepts a `TAKEN` vote that rests on a precommitted lock, and in return requires that the lock is committed in
full.

`ContendedChainTest` runs a chain that outlasts the grace: 40 rounds, a round trip of 60 ms and a grace of 500 ms. Rounds park and
resume, every second one finalizes, which is the most that can, and the last is decided after 3.5 s. So such a chain costs about 1.5 round
trips for each round, and no outcome unless a round expires meanwhile. Each result depends on the one before it, so only another order could shorten it.

## Yielding, in rules version 4

Each result depends on the one before it, but a home knows all of its own rounds, so it can compute the chain instead of waiting for it.

| Option | Objection |
| --- | --- |
| Abort the predicted losers | A wrong prediction would be an avoidable abort |
| Park them, as an unreleased version did | A parked round that still expects its target starts an attempt at once, and it would give up the request that it waits with |
| Predict from the state alone | The first link's holder is decided and gone, and its successor learns of that only when it can decide too |
| **Request 0 for the claims that a predicted winner needs** | A wrong prediction inverts the priority of two rounds |

After a block that decides a round with claims, the home predicts the outcomes of its waiting rounds, in priority order. A round that will abort, three or more links down a chain,
**yields** the claims that a later round needs: it logs `grants_yielded`, and requests 0 for them. That ends when they are all that it lacks, or halfway through the first grace.

No owner changes, and an abort still needs the owner's report. The first two links do not yield, so ordinary contention keeps its strict order.
`ContendedChainTest`'s 40 rounds are decided within 400 ms in place of 3.5 s, with the same 20 winners.
On six replica processes that shared 4 cores, without added delay, one run of `troth bench gridlock --adjacent 2 --rate 100` finalized 48 of 96 with a p99 of 536 ms, and passed the checker.

Nothing predicts a chain of capped rounds, or one whose neighbors have different homes. I expected the latter to finalize every second round too. With deadlines 1 ms apart it finalizes
17 of 40 under both versions, and none parks. I did not trace why; a round that has both grants can decide before a recall arrives. Every round that aborts has a finalized neighbor.

## Wrong predictions, in rules version 5

A model that reviewed this journal listed the inverted priority as a wrong outcome: cancel the third round of a chain just after the first is decided, and the fifth gets what the fourth should have.

No prediction can be certain. A report is capped at the claim's total, so the home does not know what is left after its own rounds commit, and another home's round can release capacity.
Holding the winner back until the yielding round has aborted needs that owner's report, which is the round trip that yielding saves.

Without any yield, a chain takes about 1.5 round trips a round, and with a `decide_by` of 1 s, 28 of 40 rounds expired and 6 finalized in place of 20, with no fault at all. That is worse than an inversion, in which as many rounds finalize.
So with `YIELDS_ONLY_NEAR_LIMIT` rounds yield only if some round of the prediction has less than 1 s left for each link before it. They also yield [if the chain would outlast grace](#a-chain-that-outlasts-grace-in-rules-version-5).

**Tests.** `GrantPriorityTest.finalizesTheEarlierRoundOfAChainAfterACancellation`, and `ContendedChainTest.decidesAChainAtOnceIfWaitingWouldReachDecideBy`. The remaining inversion has an expected-failure test in `GrantPriorityTest`.

**Cost.** Without yields, `ContendedChainTest`'s 40 rounds took 3,295 ms in place of 175 ms. Version 3 takes 3,533 ms.

## A chain that outlasts grace, in rules version 5

**Found by** a model that tested the fixes above. `troth bench gridlock --adjacent 2` finalized 43 of its 96 rounds in place of 48, on an overloaded machine. Late pledges were the first guess,
but two more runs had none, and each finalized 46.

**Cause.** The chain's limit was a day away, so no round yielded, and it resolved at about 80 ms a round. After `grace` the waiting requests timed out. A round whose report then expected 0 kW
parked and released its other grant, which the next round committed. The audit bundles showed round 52 parking behind round 51, which aborted 0.6 s later, after round 53 had taken the capacity.
The earlier tests missed it: with one owner, all requests time out in one block and the order survives.

**Fix.** Rounds also yield if some round of the prediction has at most 250 ms of `grace` for each link before it, which is 12 links by default.

**Tests.** `GrantPriorityTest.finalizesEverySecondRoundOfAChainThatWouldOutlastGrace` fails without it. `ContendedChainTest` now requires the latency of version 4 for its chain that outlasts grace, and `RandomChainTest` requires yields under both versions.

**Cost.** Such a chain can be predicted wrongly again, which takes a cancellation or a fault. A chain that nothing predicts, or whose links take over 250 ms, can still lose its order after `grace`.

## Capped chains, in rules version 5

**Found by** the same model. In a chain of 60 rounds with a cap and a grace of 1 s, later rounds took the capacity of parked ones.

**Cause.** The prediction assumed that a cap can release any grant, so it predicted nothing behind a capped round.

**Fix** (`CAPPED_PREDICTIONS`). A round commits at least its target, so a cap releases at most the pledged kW beyond it. The rest of a grant counts as committed.

**Tests.** `GrantPriorityTest.finalizesEverySecondRoundOfAChainThatWouldOutlastGrace` has a case with a cap, which was the expected failure. Under version 5,
`ContendedChainTest.parksAndResumesAChainOfCappedRounds` gives each round a pledge whose condition is false, so that it still covers parking.

**Cost.** A capped chain can now be predicted wrongly, like any other. A capped round whose pledges exceed its target by a whole grant is still not predicted.

## The work of a prediction

A model that read the code suspected that any number of rounds could yield in one block. They cannot: a block predicts once, for at most 5,000 pledges, so it sends at most 5,000 requests for yields.

The searches were not bounded, though. Each of 80 rounds of 60 pledges could take two searches of 3 x 2^20 steps, which would be several seconds in one block (argued; most results are cached).
With `BOUNDED_PREDICTION_STEPS`, a prediction that has used 12 x 2^20 steps skips the rounds that may need a search. `PredictionWorkTest` fails without that.
The cost: behind about four waiting rounds whose searches reach their limit, a chain with several pledges in a claim resolves one round after another.

## Three inversions that remain

In each, an earlier round gives up capacity because it is expected to abort, and the expectation is wrong. The later round does commit the capacity, and `taken_by` names it.
Each fix below was built and passes the case of its expected failure. Each makes the later round wait for an outcome that a paused organization, or the chain's length, can delay beyond `decide_by`.
The figures are from state machines 60 ms apart, with rounds that need both of their resources.

| Inversion | Fix that was built | Chain | Finalized and expired with it | Without it |
| --- | --- | --- | --- | --- |
| A round parks for an intent, and the intending round is cancelled | Within grace, park only if the target is not attainable | 20 rounds behind the rival of a stalled round. From the third on, `decide_by` is 1 s | 1 and 18 | 10 and 0 |
| The same | For half of its grace, a parked claim counts before later grants, unless a waiting round of that resource could expire | The same | 1 and 18 | 10 and 0 |
| A wrong prediction | No round yields | 40 rounds, a `decide_by` of 1 s, no fault | 6 and 28 | 20 and 0 |
| A chain of two homes outlasts grace | Requests time out only after 30 s | 20 rounds behind a paused home's grant, a `decide_by` of 10 s | 0 and 20 | 10 and 0 |

The second fix passed every test of `GrantPriorityTest`, because none had a round without `decide_by` between the parked round and the one that expires. `finalizesTheOnlyRoundOfAChainThatHasDecideByBehindAParkedRound` now catches it.
Without any `decide_by`, the first two delay the last finalization from 0.4 s to 4.6 and 3.1 s. The last inversion costs little: 29 of 60 rounds finalize in place of 30, after 1.8 s in place of 4.6 s.

Not built: a cancellation could revoke all yields of its home, and lower the grants that their successors have not committed yet. That needs two new events, and covers only the round trip after a yield.
A predicted winner that stalls would still invert the order.

The expected failures are `IntentKnownIssueTest.abortsARoundThatParkedForTheIntentOfACancelledRound`, and in `GrantPriorityTest`, `finalizesTheLaterRoundAfterAWrongPredictionIfTheChainCouldReachDecideBy` and
`finalizesLaterRoundsOfAChainOfAlternatingHomesThatOutlastsGrace`.

## Chains of several homes, in rules version 5

The 17 of 40 above were a race, and no prediction. The first request of `north:c101` reached the owner 1 ms before that of the earlier `home:c100`, got both grants, and decided in the block of that report. The recall came too late.

The owner already knows the earlier round's pledges and deadline. With `MERGED_PRIORITY` it raises no later grant into their kW until that round's first request arrives, or 250 ms after its deadline. It recalls nothing for them.
The bound is necessary: the owner cannot tell a slow request from a home that is cut off, and waiting for that one is the gridlock that shared pledges exist to avoid. A request that is later than that can still lose the race, and so can any request [beside a round that could expire](expiry-by-a-wait-for-priority.md).

**Tests.** `GrantPriorityTest.finalizesEverySecondRoundOfAChainOfAlternatingHomes` has 20 of 40, and `stopsAwaitingTheRequestOfAnUnreachableHome` the bound. `GrantOracle` recomputes the rule.

**Cost** (argued). An unreachable home delays a contending round until 250 ms after the deadline of its own round. A pass that can raise a grant scans the resource's claims, and is charged for that.
