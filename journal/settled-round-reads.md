# Reads of settled rounds, and what else a pledge costs

**Problem.** Four organizations of 3 on 32 vCPUs should carry 210,000 pledges/s at 70 µs each. They carried about 90,000 at 200. **The target is still missed by a factor of 2.**

## Profile

async-profiler on all 12 replicas, one run of a rate that rose from 79,000 to 129,000/s. Percent of their CPU:

| Fold | Checkpoint and RocksDB | Event loops | Compilers | Prepare | Seal | Collector | Archive | API executor |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 27 | 17 | 16 | 13 | 5.5 | 3.7 | 3.4 | 3 | 2.4 |

The load generator took 1.7 of 23 cores. The busiest organization has half of the traffic, so by that share its fold was about 90% busy. Thread names hide this, because executors move between threads.
The largest single method was the store's read, at 6.6%. The digest read each row's previous value, even of new rows, and a warning reloaded each round 15 s after it had left memory.

## Changes

`tools/executor-benchmark -Drate=20000 -Dseconds=32 -Dblock-millis=40 -Dpasses=2`, both builds at once on a shared machine. They printed the same header hash. Each change affects its own stage.

| Change | Stage | Before, µs | After, µs |
| --- | --- | --- | --- |
| A settled round stays in memory until its warning is due, within a quarter of the free heap | Fold | 10.7, 10.1 | 9.5, 9.3 |
| Captures mark new keys, deletions of absent rows are dropped, and the digest keeps the hashes of 10 checkpoints | Rows | 5.1, 4.5 | 3.9, 3.7 |

A wrong mark would corrupt the digest, so `MemoryStateStore` checks each one.

## Whole replicas

One run each, after both changes, without the warm-up, and stopped before the history check. They precede the clock sample for every block.

| Block interval | Ack p99 at 92,000, 107,000, 116,000, 126,000 and 140,000/s, ms | p50 at 107,000/s | CPU there, µs |
| --- | --- | --- | --- |
| **6 ms** | 78, 104, 467, overloaded | 42 | 190 |
| `--min-block-interval 12ms` | 102, 108, 120, 135, 398 | 61 | 174 |

The longer interval carries about 15% more, but not at a p99 of 100 ms, and adds 20 ms to the median. The default stays.
The congestion window shrinks only above 150 ms of added latency, so by reading it does not set the rate at 100 ms. No run was made without it.
A stampede of 500,000 had 98.4% of its timely pledges acknowledged, at 115 µs each, and effects after 753 ms.

## Not taken

| Option | Evidence |
| --- | --- |
| The parallel collector, with 12 ms blocks | 180 against 219 µs at 80,000/s. The interval explains much of that, and full collections would stop a leader |
| No uncommon traps, 4 collector threads, 128 MB young | No result: the host took 40% of that run's CPU time |
| Longer checkpoint intervals under load | Estimated at 5%. They lengthen restarts and refill the row budget less often |
| A second fold thread | The home's side is a third of the fold, but 23 vCPUs were busy, and it saves none |

I expected a few large shares, and found one. The executor takes 21 µs a pledge and replica on one thread, which is 64 µs over three before any network, API or compiler.
So 70 µs needs fewer events and hashes a pledge, which released receipts partly fix, as well as cheaper blocks.
