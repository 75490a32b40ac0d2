# Solving large rounds beside the fold

## Problem

One block compiled and solved a whole round, and built its outcome. For 300,000 conditional pledges under a cap, the home's fold did nothing else for a second.
It compiled the conditions again for each warning and each decline. A round took at most 600,000 pledges, fewer than a device fleet has.

## Options

| Option | Objection |
| --- | --- |
| Split the solver's work over blocks | Its intermediate state would need rows, and its steps would become rules |
| Log the leader's result | Replicas and the audit must solve the round anyway |
| Solve ahead, as for a [common deadline](common-deadline-at-the-home.md) | Pledges arrive until the deadline, and each discards the result |
| **Every replica solves a copy on another thread, and the leader logs when a block may use it** | The decision waits for the next block after the result |

A round above the block's `max_round_work` postpones its first attempt, for at most 10 s or a quarter of the time to its limit. It probes its owners every 25 ms meanwhile.
The leader logs 20,000, and raises that to admit the rounds that it has solved. The result is a cache: a replica that lacks it waits for its thread, or solves in the fold.
The compiled conditions of the last large rounds, 2 million pledges and nodes in all, stay in memory for their warnings and declines.

Closing also makes fewer passes over the pledges, because those run in cold code. A round now takes 1,000,000 pledges, of which 600,000 may be shared.

## Results

Two state machines in one cold JVM, on 4 shared cores, with one owner of 1,000 resources. Three alternating runs, in ms of wall time.
Before, the first evaluation found the owner stale, so the home needed two long blocks. The two changes were not timed apart.

| Round | Step | Before | After |
| --- | --- | --- | --- |
| 500,000 plain | The home's fold, until the decision | 310, 357, 394 | 73, 68, 74 |
| | Its other thread | | 160, 155, 184 |
| | The owner's fold | 598, 667, 1,012 | 645, 599, 759 |
| 300,000 conditional, capped | The home's fold, until the decision | 1,066, 1,085, 1,050 | 71, 69, 85 |
| | Its other thread | | 896, 823, 869 |
| | The home's fold, for the warning | 546, 516, 463 | 98, 149, 102 |
| | The home's fold, for a decline | 493, 1,064, 452 | 49, 104, 45 |
| 1,000,000 plain, one run | The home's fold, its other thread, and the owner's fold | Refused | 117, 225, 932 |

On replica processes, `troth bench aligned --aligned-rounds 2 --round-size 30000` passed the history checker, and so did `stampede --pledges 30000`. Those processes were short of CPU, so the runs have no useful times.

## Faults while a round is solved

Two organizations of 3 processes each closed rounds of 22,000 to 29,000 pledges at one deadline, and the homes' leaders were killed 30 or 60 ms after it. The new leaders decided the five postponed rounds
127 to 986 ms after the deadline. The history checker passed, and `troth audit replay` matched both logs. No test covers a state transfer during a postponement.

The random closing and contingency workloads also run with a `max_round_work` of 1 to 4, which a random block lifts. Their restarted machine has lost the result, or solves in the fold.

## Still open

- The owner applies its part of an outcome in one block, and solves it in one block at a decline: 700 to 900 ms for the capped round. A million pledges miss the target of 1 s.
- If a claim is contested, an owner is stale or a pledge was declined meanwhile, the fold solves again, with the compiled conditions.
- The home's deciding block still logs every disposition, and its warning lists every unacknowledged pledge.
- Deadline-to-effect of `troth bench stampede` was not compared on a quiet machine.
