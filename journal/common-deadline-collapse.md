# The collapse of a slow home at a common deadline

## Problem

With [sixty organizations](sixty-organizations-version-4.md), 12,500 rounds at one deadline took 5.7 s, and `evaluateRound` was 960 ms of the busiest fold's 1,692.
A replay of recorded blocks cannot show this, because it has no feedback from a slow fold to the blocks' contents.

## Reproduction

`SlowDeadlineBenchmark` runs all 60 state machines in virtual time, 40 ms apart. Each block takes a multiple of its measured CPU time, the **slowdown**, and at most 4 are uncertified.
It has no Raft, hashing, checkpoints or stall blocks, and preparing decisions is free.

```sh
tools/executor-benchmark -Xmx5g -Dorganizations=60 -Dgrid=true -Drate=556 -Daligned-rounds=12500 -Dslowdowns=4,1,2,4,8
```

The busiest home has 2,620 of the rounds. Its blocks at a slowdown of 4, before the change:

| Block times, ms after the deadline | Certified by | What they did |
| --- | --- | --- |
| 0 to 30 | 336 | Decided 1,542 rounds, 386 a block, and filled the pipeline |
| 118 to 257 | 1,455 | The probes of the first blocks had only just left, so the peers were late. 835 rounds began to wait |
| 1,201 to 2,962 | 3,756 | The peers were overdue, and then their answers too old. Each answer woke the rounds again, at 40 to 80 ms of CPU a block |
| 3,346 | 4,315 | Decided 746 rounds |

A probe's age counts from its block time, so the home's own lag counts against every peer. Waiting then cost enough to sustain that lag.

## What was built

| Change | Reason |
| --- | --- |
| The leader logs a `common_deadline_work` of 140,000 beside the `timer_work` of 20,000 | One block decides about 3,000 rounds, on the answers that were requested for it |
| Refreshes are a matrix by peer index, and each block probes their union | A round with n stale owners made n x n updates of nested tree maps: a third of `evaluateRound` |
| A round solves no selection while its fresh kW miss the target, and caches the possible pledges | Two solves less for each wake-up |
| An early report of a complete grant causes no evaluation | It cannot change a request |
| A deadline stays common until the home's rounds are decided or parked | After 2 s they lost `backlog_millis`, and bystanders' outcomes were no longer postponed |

No rule of freshness changed. Deadline-to-effect in ms, p50 / p99, for every pass after each JVM's first, on 4 shared cores whose speed varied by up to half:

| Slowdown | Before | Without `common_deadline_work` | 40,000 | 20,000, and 40,000 for each uncertified block | **140,000** |
| --- | --- | --- | --- | --- | --- |
| 1 | 172 / 245 | | | 250 / 273 | 186 / 238 |
| 2 | 188 / 338 | 180 / 362, 232 / 392 | 277 / 380, 239 / 405 | 342 / 500, 233 / 333, 238 / 319 | 305 / 393, 276 / 348, 250 / 338 |
| 4 | 567 / 2,215 | 419 / 1,002, 583 / 1,326 | 487 / 713, 640 / 912 | 462 / 619, 735 / 941, 490 / 720 | 785 / 1,082, 632 / 892, 429 / 634 |
| 8 | 1,041 / 7,952 | 1,109 / 4,031 | 1,300 / 2,006 | 1,175 / 1,762, 1,052 / 1,409, 1,071 / 1,527 | 1,496 / 2,118, 1,033 / 1,460, 1,308 / 1,807 |
| 16 | | | | | 2,404 / 11,488 |

The last four changes were not timed apart. At a slowdown of 8, the busiest fold's CPU time after the deadline fell from 1,019 ms to 546 with them, and to 300 to 469 with the larger block.
The growing limit is no better than the fixed one, which is simpler.

## Costs and limits

- **The target of 300 ms is met only at a slowdown of 1.** What remains is serial at the busiest organization: about 100 ms to decide, with its own 7,600 effects, and 165 ms to apply 29,000 effects of other homes.
- A home that did not collapse sends its first outcomes later, so at a slowdown of 2 the median rose by about 80 ms. Other inputs wait behind that block too.
- At a slowdown of 16 the early requests outlast the deadline, and the rounds wait for two lagged round trips.
- The 56,000 `Applied` of the busiest home then queue ahead of the reports for its few contended rounds.
- A leader whose last checkpoint is not stored after 2 s logs no `common_deadline_work`. It first omitted that only once timers had a backlog, and `LongBlockTest` showed that the larger block then bypassed the throttle.

## Not built

| Idea | Why not |
| --- | --- |
| Decide the backlog on the evidence of its first block | An owner that fell silent meanwhile would count as fresh for up to 1 s |
| Count lateness from a probe's certificate | It changes the rule and its three oracles, and an answer still ages by the lag |
| Hold all rounds while most peers are late | One organization's link would delay rounds that do not need it |
