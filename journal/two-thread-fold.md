# A cheaper digest, and a fold on two threads

## Problem

At 120,000 pledges/s on one machine, rules version 2 took 186 to 192 µs and 625 bytes a pledge, against 144 to 158 µs and 469 bytes
for release 0.1.0 ([cheaper-rules-2.md](cheaper-rules-2.md)). The targets are 210,000/s at 72 µs, and 500,000 pledges into one round
with effects after 250 ms. **Only the stampede's intake came near its target.** [one-machine-results.md](one-machine-results.md) has the
final comparison.

## The executor

`tools/executor-benchmark` on one thread, for a pledge on both of its sides. The machine's load average was 50 to 80, so times vary by
40% between passes and only the bytes are exact. The first two rows ran at 120,000/s, and the others alternately at 60,000/s.

| Build | Fold, µs | Its allocation | Rows, µs | Their allocation | All stages, µs | Allocation | Archived, B |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.1.0, 3 passes | 10.7 to 11.6 | 4,449 | 2.3 to 2.5 | 1,183 | 21.7 to 24.7 | 8,092 | 225 |
| 82e59ab, 4 passes under a profiler | 13.1 to 15.4 | 5,017 | 6.7 to 7.3 | 3,727 | 29.8 to 33.6 | 11,244 | 325 |
| 0.1.0, 6 passes | 8.1 to 10.2 | 4,405 | 1.6 to 2.3 | 1,218 | 18.5 to 22.0 | 8,108 | 228 |
| About af39475, 6 passes | 6.9 to 12.4 | 4,368 | 2.1 to 3.5 | 1,640 | 15.4 to 25.1 | 8,516 | 294 |

The changes were not timed one by one. These are the shares of the profile of 82e59ab that each addressed:

| Change | Share before |
| --- | --- |
| The digest omits the names of offered pledges (4d458d0) | 4.0% of all stages |
| A round and its last pledges are one entry of the digest (4d458d0) | Up to half of 3.0% |
| An organization builds the offers and answers to itself as objects, and does not parse them (5b8ef62) | 7% of the fold |
| Only an organization's first offers to a round state the terms hash (5b8ef62) | About 31 archived bytes |

**Names.** The pledges determine the index of names, so the digest need not cover it. A copied state must still be checked for a missing
or an extra name. Cancelling each name in LtHash would need no secret, and would double the cost of that check. A plain sum of SHA-256
values is open to Wagner's attack. The checker therefore sums hashes under its own store's secret seed. The price is that a replica whose
index alone diverges is no longer found at the next checkpoint.

Other expansions for LtHash gave no clear gain in a noisy loop: 0.9 to 1.5 µs for ChaCha20 and 1.1 to 1.4 µs for the native provider's
AES-GCM, against 0.7 to 3.4 µs for the JDK's AES-CTR. It stays.

**The terms hash.** Once for each round and batch saves nothing, because a batch rarely has two pledges of one round. A hash that the
leaf implies would make verifying a slice depend on the fold's state. Answers keep the hash, because an agent holds only its own receipt.
They, and the window in each `recorded` event, are what I take to be most of the remaining bytes.

## Two threads

The busiest fold set the highest rate, and its profile is flat: only one line exceeded 4%.

| Design | Verdict |
| --- | --- |
| Shard resources and rounds over many threads | Not built. A round's page holds pledges of many resources, and names and memory limits are shared |
| Overlap the home's side of one block with the escrow side of the next | Not built. An organization's own answers would be two blocks late |
| Keep version 1's order, and merge two threads' outputs | Not built. Each own pledge waits for its answer, so only the messages overlap: 12% of the fold |
| **Round actors on a second thread, with their output held until fixed points** (9885553) | A small change of version 2's order. The second thread had 21% of the fold's samples, before it took timers too |

The submitting thread runs whatever the second has not started, so the simulation and the audit need no thread. Every scenario test executes
each block twice, with the round actors first and last, and compares the bytes.

## On an idle machine

Four organizations of 3 and the generator on 32 vCPUs (AMD family 25). The rate rises within a run. Each row is one run without the
history check, and each series had another machine. Cells are the acknowledgement p99 in ms at about that rate.

| Series | Configuration | 75,000/s | 100,000/s | 120,000/s | 140,000/s | CPU a pledge at 120,000/s, µs |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | Two threads | 71 | 88 | 131 | 280 | 167 |
| | One thread | 94 | 281 | 680 | 1,310 | 193 |
| | A young generation of 40 MB, not 96 | 109 | 668 | 1,006 | 3,866 | 196 |
| | The parallel collector | 124 | 148 | 420 | 3,003 | 197 |
| 2 | Checkpoints spaced by their duration (65e4043), and captured by both threads (eeaafc2) | | | 434 | 1,471 | 187 |
| | And 400 MB | | | 437 | 1,308 | 192 |
| | And 400 MB, and blocks of 10 ms, not 6 | | | 270 | 216 | 180 |
| | Generational Shenandoah | | | 549 | 1,118 | 194 |
| 3 | 4 collector threads, not 10 | 55 | 125 | 169 | 825 | 150 |
| 4 | Submissions overlap the timers (dcd423e) | | 82 | 176 | 400 | 163 |
| | Checkpoints every 2 s | | 105 | 746 | 1,118 | 185 |
| | Checkpoints every 2 s, and blocks of 9 ms | | 87 | 486 | 660 | 178 |
| | Checkpoints every 2 s, and 256 MB | | 96 | 269 | 427 | 184 |
| | Blocks of 9 ms, and 256 MB | | 103 | 264 | 984 | 168 |
| 5 | The second thread only for large blocks (ba05102); checked | 53 | 107 | 123 | 3,164 | 154 |

Only the second thread and the spaced checkpoints exceed the differences between machines. The gain of ba05102 is not shown. Three more
runs of series 3 waited about 500 s each for the host's CPUs, and are left out.

**Series 1 and 2 also ran the warm-up,** which took 1 to 2.3 cores. I read the busy thread named `warmup` as a pooled worker that had
taken another stage, until a heap histogram showed conditions that the workload does not have. Any `--jvm-option` had removed the option that
disables it (2f7388c). In series 1 the generator also paused for 30 to 60 ms about twice a second under overload, which counts as
latency. From series 2 on it had a young generation of 10 GB.

At 150,000/s in series 4, the replicas used 22 cores: the fold's two threads 6.5, checkpoints 2.7, the collector 2.2, preparing 2.0, the
network 1.8, the compilers 1.5, sealing 1.3 and the API's event loops 1.1. The busiest replica was paused for 13% of the time. Overload sustains
itself, because a collection copies the blocks in flight, and those grow with the backlog.

## One round of 500,000

| Young generation | Late, % | Deadline-to-effect, ms |
| --- | --- | --- |
| 96 MB, the default | 12.1, 16.7, 3.3 | 1,275, 1,187, 1,141 |
| 256 MB | 0.44, 0.98, 1.20 | 631, 812, 1,023 |

The last two runs of each row alternated on one machine. The first run of the second row was the only one that did not wait for the host's
CPUs, and the only one that was checked. With 96 MB, the home collects about ten times a second and falls behind. The default stays, because
256 MB lengthened the mean pause under steady overload from 19-23 to 27-30 ms, and its effect at 60 organizations was not measured.

The deadline's block still takes 550 ms on the busy machine. A large round's home now asks itself early (af39475), which removed the votes of
its own pledges from the profile; the total did not measurably fall. Applying the home's own 240,000 outcomes is 48% of the block, deciding 28%, refusing late
offers 15% and hashing 8%. The other organizations start only when that block is certified.

## What to try next

1. Let the home apply its own part of a huge outcome in a later block, beside the other organizations. It needs a stored queue of local messages.
2. Apply a huge outcome by resource, with one event for a resource's pledges. That changes the events that the checker and the audit read.
3. Read offers, answers and commands in place. Their objects are a quarter of all allocation, and survive collections while in flight.
4. Tell the digest which rows are new. Reading old rows is 18% of a checkpoint, and finds nothing for those.
