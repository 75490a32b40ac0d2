# Thousands of rounds at one deadline

## Problem

With 60 organizations, 12,500 rounds that closed at one instant took 3.7 s, against a goal of 1 s, and made new pledges
late ([sixty-organizations.md](sixty-organizations.md)). The guess was the fan-out: each round sends its outcome to 59
others.

## Measurement

A throwaway driver ran 60 state machines in one thread on the `aligned` grid workload, with 5,560 new pledges a second.
It advanced each organization's time by the CPU time of its blocks, plus 3 ms for a commit, 0.1 ms for a slice and 20 ms
for a hop. It leaves out hashing, storage and garbage collection. Each row is one run at a load average of 35 to 70.
CPU time is that of the 1.5 s after the deadline, in which the busiest home, with 2,670 rounds, received 117,000
messages and sent 233,000.

| Version | Busiest fold + encode, ms | Median organization, ms | All 60, all stages, s |
| --- | --- | --- | --- |
| Start (d65143e) | 1,133 | 119 | 13.5 |
| Primitive arrays, and no evaluation below the target (4a21ae1) | 1,124, 1,219 | 127, 131 | 14.2, 13.9 |
| 3f4db93, with every other change of that hour | 726 | 105 | 10.9 |
| 087839e | 644, and 779 under a profiler | 96, 96 | 10.3, 9.9 |

**The guess was wrong.** A receiver needs a tenth of a second for all 12,500 outcomes, and building the home's outcomes
was 4% of its fold. The fold is spread over votes, `Applied`, compiling conditions (11%) and applying the home's own
pledges (24%). Delaying outcomes to bystanders, or joining them in one message, was therefore not built. It would
change receipts for a few percent. They are serialized once for all receivers, and were already not urgent.

## The length of a block

A new pledge waits for the block that is executing, so what matters to it is the timer work that a block may do. These
runs had a model of the proposer: at most 4 blocks in flight, and 256 KiB of slices in each.

| Timer work per block | Longest fold, ms | Acknowledgement p99 / max, ms | Aligned effect p50 / p99, ms |
| --- | --- | --- | --- |
| 10,000, plus 4 for each input | 90 | 292 / 509 | 462 / 709 |
| **10,000, plus 4 for each offer or command** | 71 | 187 / 336 | 352 / 672 |
| 5,000, plus 4 for each offer or command | 42 | 198 / 332 | 356 / 701 |

Votes used to raise the limit, so the burst that closing causes made blocks longer at the worst moment. The last two
rows also skip the evaluation of a round that still awaits a shared vote. A repeat of the second row under a profiler gave
308 / 395 and 442 / 792 ms, so **the differences are near the noise**, and only the length of the blocks is clear.

The fixed part was 2,000. By calculation that is 40 rounds a block, so 67 blocks just to start this home's rounds, each
with up to 59 slices for the others to verify. 5,000 gave a fifth more slices than 10,000 for the same latency.

## Fewer timers and slices

- A round settles when its last `Applied` arrives, without a timer that would queue behind other deadlines.
- `Applied` is urgent only if the outcome has a deferred effect. Nothing else waits for it, so it can share a slice, and
  a certificate, with a later message. By count that is one of a participant's four slices in closing a round. It was not
  timed by itself. The price is that a round shows as settled later, by up to the batching interval.

## What remains

Ordinary rounds whose deadline falls just after the burst wait behind it, in order of due time: their p99 was 540 to
660 ms. A round still costs two messages for each member of its audience, whatever its size.
