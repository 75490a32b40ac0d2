# Winning back the CPU of rules version 2

## Problem

Version 2 no longer carried 120,000 pledges/s on one machine ([cost-of-rules-2.md](cost-of-rules-2.md)). In
`tools/executor-benchmark` the digest had made the `rows` stage four times as expensive and doubled the allocation of all
stages, and the fold took 8 to 19% longer.

## Measuring

The machine's load average was 50 to 110, and one build's times varied by 40%. Sealing and archiving did not change, and slow
down with the rest, so each stage is also given as a multiple of those two, over all passes. That ratio still varied by 6% between
runs of one build. Allocation repeats to 0.5%. Figures are for one pledge on both of its sides.

| Build | Fold, µs | Ratio | Bytes | Rows, µs | Ratio | Bytes |
| --- | --- | --- | --- | --- | --- | --- |
| Release 0.1.0, 6 passes | 8.8 to 11.8 | 2.50 | 4,388 | 1.7 to 2.3 | 0.48 | 1,220 |
| ca93ac9, 4 passes | 10.5 to 12.3 | 2.70 | 5,247 | 7.2 to 8.7 | 1.84 | 7,531 |
| And the digest's changes, 6 passes | 10.3 to 14.9 | 2.80 | 5,226 | 4.8 to 5.7 | 1.25 | 3,821 |
| And the fold's changes, 2 runs of 6 passes | 8.9 to 11.9 | 2.48, 2.34 | 4,965 | 4.7 to 7.0 | 1.37, 1.39 | 3,827 |

The recording is now deterministic, and the benchmark prints its last header's hash. It is the same in the last three rows. With
`-Dgrid=true` it is the same before and after the digest's changes.

## Changes

The parts of each were measured only together.

- **The digest** reads rows in place, where it built protobuf objects, and keeps the entry hashes of the last two checkpoints, where
  it read, parsed and hashed each old row again. That saves 30% of the stage and half of its allocation.
- **The fold** skips a resource's holdings for events that do not change them, prefetches the hashes and charges that version 2
  added, and writes pledge names and stored offers without generated serializers. The prepare stage computes hash codes. That
  saves about 12%, so the fold is level with 0.1.0.

## It was not enough

The 120,000/s command of [cost-of-rules-2.md](cost-of-rules-2.md) ran three times for each of 0.1.0 and these changes on d7f4ea8,
alternately. Five runs waited 600 to 1,150 s for the host's CPUs, and four of those ended without a report. The last did not wait:

| Build | Wait for the host, s | Ack p50 / p99, ms | Timely, % | CPU a pledge, µs |
| --- | --- | --- | --- | --- |
| 0.1.0 | 614 | 2,572 / 8,274 | 41 | 159 |
| These changes | 1 | 1,026 / 4,560 | **78, not valid** | 189 |

Threads during those two measurements, in % of a core, as the sum of 12 replicas and the busiest one:

| Build | Fold | Checkpoint | Compilers | Network | Collector | Prepare | Seal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.1.0 | 500, 67 | 143, 18 | 183, 20 | 223, 22 | 177 | 179, 20 | 97, 9 |
| These changes | 498, 67 | 340, 47 | 314, 27 | 199, 19 | 175 | 158, 16 | 109, 11 |

**I had assumed that the fold was saturated, and no thread was.** The backlog existed before the measurement began, and did not
drain. That points to a limit in bytes, because version 2 moves more of them. In the benchmark's recording at 60,000 pledges/s, the
busiest organization receives 3.76 MB/s of slices, against 2.65 with 0.1.0, and the same 2.18 MB/s of commands. The terms hash adds
34 bytes to each offer and answer. None of these explanations was tested:

1. The disk, which all 12 replicas share. A pledge stores 614 bytes instead of 469, and the Raft log has each slice too.
2. The budget of 256 KiB of slices a block. Commands have the same budget and need only 58% as much, so under overload new pledges
   overtake the messages that finish old ones. The deadline-to-effect p99 was 10.7 s, against 4.1 s for 0.1.0.
3. Code that is not compiled when the ramp ends: the compilers were still taking three cores.
4. The seal stage waiting for the previous digest. That is unlikely while the checkpoint thread is idle for half of the time.

## Tried without gain

| Option | Fold ratio |
| --- | --- |
| The JVM's default inlining limits, before the fold's changes | 2.54 against 2.70 and 2.80, in one run; not adopted, because it costs compile time |
| `-XX:AllocatePrefetchDistance=512 -XX:AllocatePrefetchInstr=3` | 2.38 against 2.34 |
| Regions of 16 MB, and no safepoints in counted loops | 2.37 against 2.34 |

## What remains

A third of `rows` is the expansion of entries, and most of that is the JDK's AES key schedule, which also derives the decryption
keys. Pledge names are 23% of the stage, and could be hashed on another thread. In the fold, prefetching is 21% and parsing
local messages 5%; nothing else is large.

## Twice the budget for slices

The second explanation was tested afterwards: f7fc00c against the same build with 512 KiB of slices a block, at 120,000 pledges/s on an idle
32-vCPU machine, alternating. The checker passed in all six runs.

| Slices a block | Acknowledgement p99, ms | Deadline-to-effect p99, ms | Timely acknowledged, % | CPU a pledge, µs |
| --- | --- | --- | --- | --- |
| 256 KiB | 3,897, 3,712, 4,579 | 7,711, 8,921, 9,742 | 84.7, 87.3, 81.5 | 196, 199, 201 |
| **512 KiB** | 2,131, 824, 607 | 3,761, 749, 491 | 94.6, 99.80, 99.95 | 192, 189, 186 |

So the budget explains the collapse and not the overload. Only the last run is valid, and 0.1.0 had a p99 of 111 to 158 ms at this rate. The
replicas now need 23 of the 32 vCPUs, beside the load generator. Version 2's highest rate at a p99 of 100 ms is not known; at 50,000/s the p99
was 58 to 65 ms.
