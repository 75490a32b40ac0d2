# Overload and large rounds make timely pledges late

## Found

A model that reviewed the journal noticed two of its results against the fault model. Under overload, pledges wait for seconds and become late in place of getting 429.
One large round stalls all others for as long.

## Fixed: the leader's queue

The queue had a bound of 8 MiB, which is half a second only at the highest rate. It is now also full when it has 1 MiB and its oldest batch has waited 500 ms.
`CommandQueueTest` offers three times the capacity, and fails without that. It was not measured with real processes. A burst above 1 MiB during a pause now gets 429 sooner.

## Fixed: a backlog of timers

Timers fired only in the order of their due times. A small round therefore waited for every earlier deadline, and for the notice of every declined
round with large conditions. Its answers then waited in the same queue, became stale, and were requested again.

A block that leaves a backlog now spends a second, equal budget on the timers that became due last. It takes only rounds that fit that budget, so
two large outcomes never share a batch. Serving the very latest first was rejected without a run: the votes of the mass are just as recent. The
rounds that share their deadline with the fewest others come first.

In `TimerBacklogTest`, a round behind 6,000 deadlines, and one behind 12 large notices, finalizes during the backlog without a `Confirm`.
A block with a backlog can take twice as long.

## Fixed: pledges that reach a stalled home

A capped round of 300,000 conditional pledges takes the home's fold 1 to 3 s. The leader stopped proposing after 4 blocks, so an offer that had arrived in
time got a block time after the stall.

From rules version 3 it keeps proposing inputs, in blocks with `behind_stall`. Plain blocks would hide the gap in block time, and a grace period would elapse
while its `Prepare` waits in the stalled block. These blocks therefore evaluate no undecided round, and the gap counts from the last ordinary block.
The first version fired no timer at all. Simulation seed 37 showed that this delayed a notice, so they now send the notices that fit the timer budget.
A larger notice waits for the next ordinary block, or each decline would add a whole solve to the stall.

On real processes, the home and a third organization each pledged 0.6 s before 50 deadlines around that closing: 16 of 100 were late before, and none after
(one run each). `LongBlockTest.acceptsThePledgesThatReachAStalledHomeInTime` failed without these blocks, and `graceDoesNotElapseWhileItsRequestIsStalled`
failed when the fold ignored the flag. The cost is up to 200 more uncertified blocks, or 1 MiB of inputs.

## Fixed: checkpoints behind a mass of deadlines

Timing each stage showed that 500,000 equal deadlines did not stall the fold but the seal, for up to 8 s. They changed rows faster than a checkpoint hashed
them, and the next checkpoint's header needs that digest. From rules version 3, a leader with a timer backlog and an unstored checkpoint older than 2 s
sets `throttles_timers`, which slows the backlog to about 2,000 rounds a second until the store has caught up.

| Probe rounds with a deadline 1 s ahead, at a load average of 100 to 240 on 32 cores | Before | After |
| --- | --- | --- |
| Lost in the 25 s from the deadline | 12 of 26, 8 of 26 | 0 in each of 4 runs |
| Lost while the rounds were opened | 0 of 68, 1 of 59 | 2 of 92, 3 of 81, 0 of 59, 1 of 58 |

In two of those four runs, one acknowledged probe had no effect when the script read its results, 0.5 s before the mass deadline. The script waits only 1 s
for a probe that may just have opened. A run that listed such probes at its end had none, but it did not repeat the symptom either.
`LongBlockTest.throttlesATimerBacklogWhileTheStoreIsBehind` failed without the flag.

## Not fixed

One round's evaluation, and its outcome at an owner, still take one block each. With the capped round, 3 of 10 probes were lost (4 of 11 before):

- A round that is opened during the home's stall is announced only after it.
- An owner that applies 300,000 dispositions sends no offer for 1.1 to 2.3 s (`LongBlockTest.refusesThePledgesOfAStalledOwnerAsLate`). Splitting that block
  would end the promise that an organization applies all of its part in one block, on which effects that require each other rely.
- Inputs beyond 1 MiB in one stall still wait for its end.

Splitting the home's evaluation needs a solver whose intermediate state a checkpoint can store. It was not built.

## Fixed: pledges that waited at the home during a common deadline

A model that [profiled 12,500 rounds at one deadline](where-the-time-goes.md) saw 268 timely pledges refused as late. A temporary build logged each offer's arrival at the home's leader, each refusal, and why the leader
proposed no block. Three organizations of 3 and the driver ran `bench aligned --grid --rate 556 --aligned-rounds 12500 --round-size 3 --preload-rate 1000 --ramp 10` on 4 cores of a shared machine.

| Where the deadline passed, preloaded and warm-up pledges included | Pledges |
| --- | --- |
| The owner had logged the pledge, but its offer had not reached the home. The owners' execution was up to 10 s behind | 1,967 |
| Before the owner logged it, or the owner was the home | 144 |
| **In the queue of the home's leader** | 152, of which 113 waited for 150 to 984 ms |

The blocks behind a stall had four gaps:

| Gap | Fix | Test in `LongBlockTest` |
| --- | --- | --- |
| The deadline's own messages used up the 1 MiB. In a heavier run, a leader proposed nothing for 4 s | Only commands and offers count toward it. All messages together may take 8 MiB | `acceptsThePledgesThatReachAStalledHomeBehindOtherMessages` |
| None was proposed if the leader had executed everything, and waited for a follower's signature | An input gets a block 250 ms after the last one, whichever replica lags | `acceptsThePledgesThatReachAHomeWhoseFollowersAreStalled` |
| None was proposed while the leader worked off earlier ones, each in less than 100 ms | The same | None of its own |
| They ended after 10 s, and a large checkpoint stalls for 20 s | 40 more follow at 500 ms | `acceptsThePledgesThatReachABusyHomeLateInAStallOf25Seconds` |

The three tests fail without the fix. No rule changes.

**A first version** proposed a block every 50 ms under any lag. Its three runs had 66, 72 and 97 refusals in the home's queue. In the last two, 5 and 39 of those had waited over 150 ms.
But they had 4,289, 3,129 and 4,349 late pledges in all, against 2,126 before. Two shared their cores with a build or a test. The third had a third fewer blocks a second even before its first stall, on a busier host.
So they do not show that the version was worse, but small blocks do cost throughput under saturation. The final version therefore keeps 50 ms for a stalled leader, and adds at most four blocks a second otherwise.

**The final version on real processes.** A model that tested the fix alternated it with the same build without it. Three organizations of 3, without the warm-up, and the driver shared 4 cores of a host with a load average of 55 to 150:
`bench aligned --grid --rate 300 --aligned-rounds 4000 --round-size 3 --preload-rate 1000 --setup-seconds 15 --ramp 5 --warmup 3 --seconds 14 --seed 3`.
The rows are sorted by the median acknowledgement in the first 5.6 s, before the deadline, which stands for the CPU time that the run got.

| Run | Fix | Acknowledgement before the deadline, ms | Late, of 4,508 pledges | Last effect, s | CPU s per 1,000 pledges |
| --- | --- | --- | --- | --- | --- |
| 3 | No | 349 | 56 | 1.8 | 11.7 |
| 4 | Yes | 420 | 224 | 8.5 | 11.1 |
| 2 | No | 428 | 208 | 2.6 | 11.6 |
| 1 | Yes | 484 | 275 | 8.6 | 11.3 |
| 7 | Yes, with one 0.4.0 follower in each group | 492 | 279 | 9.8 | 11.1 |
| 6 | Yes | 554 | 301 | 7.3 | 11.4 |
| 5 | No | 626 | 332 | 9.2 | 11.3 |
| 8 | No | 688 | 366 | 17.5 | 11.2 |

The runs with the fix had more late pledges on average, 270 against 241, but they lie within the range of the others, and the count follows that median in both builds. So these runs show no gain, and cannot exclude a cost of that size.
The last effect came after over 7 s in all four runs with the fix and in two without it. In the three of those whose logs were read, the busiest organization's store fell behind, and its next blocks had no `common_deadline_work`.
That deserves a comparison on an idle machine. The history checker ran after runs 1, 2 and 7, and found no violation. The fix stays for the three cases of its tests, in which every timely pledge was refused without it.

**Another owner's pledges count for 15 s of a stall, not 30 s.** It then [reports the home as unreachable](stopped-home-reachable.md#heartbeats-without-progress), and refuses new pledges as retryable without holding capacity.
That made the first form of the 25 s test fail, whose remote pledges came after 18 s. The test now sends remote pledges after 12 s and local ones after 18 s. Both cases fail without the fix.

**Cost.** Up to 8 MiB and 240 blocks can be logged ahead of execution, where it was 1 MiB and 200. A later command waits behind them.

**What remains.** Most late pledges waited for their owner, which sends an offer only once it has executed and certified every earlier block. With 0.44 cores a replica, that is a lack of CPU time, and it ends with the backlog.
A pledge can still become late at its home within one interval, beyond 1 MiB of pledges or 30 s in one stall, or while the log commits nothing.
Stamping a block with the arrival time of its oldest input would need no bound, but would also accept that block's later pledges after their deadline. It was not built.
