# Throughput on one machine

**Problem.** The [first version](first-version.md) used 0.43 ms of CPU a pledge and collapsed below 60,000 pledges/s. The
target is 180,000/s at about 0.06 ms. It is still far off; this entry says where the time goes, and what to try next.

## Measuring

- **A cold JVM spoils everything.** In a 35 s run, the C2 compilers of 12 replicas took 39% of all CPU, and the backlog from
  the first seconds never drained. `--ramp` now raises the rate quadratically first. After 50 s, C2 still takes 10%.
- Runs beside other work were useless for latency, even at raised priority. Profiles of CPU shares stayed usable.
- The idle machines were of two processor generations, and some runs waited for the host's CPUs for up to 8% of their CPU
  time. Most comparisons below are one run each, so only large differences count.

## Where the CPU goes

Shares of all replicas' CPU. The first column is a busy machine; the second is an idle one, overloaded.

| Thread | 50,000/s, before the fold work | 80,000/s, after most of it | 556/s |
| --- | --- | --- | --- |
| Fold | 26% | 14% | 5% |
| Encode | | 9% | |
| Garbage collection | 9% | 18% | 1% |
| C2 compiler | 10% | 10% | 12% |
| Checkpoint and RocksDB's threads | 11% | 16% (with ingestion) | 1% |
| Prepare | 8% | 9% | 13% |
| Network and Raft | 12% | 6% | 36% |
| Seal, publish and archive | 13% | 8% | 19% |
| API | 6% | 6% | 6% |

The first bottleneck was the busiest fold thread, at 28 µs a pledge ([fold-cost.md](fold-cost.md)). Halving that moved the limit
to the machine's total CPU, where the profile is flat. At 556/s a block costs each replica nearly 3 ms, and the largest
items are system calls and thread wake-ups. I had estimated 11 µs for the fold and 1 to 2 ms for a whole block; the
estimates left out cache and TLB misses, which dominate when 12 JVMs share a virtual machine.

## Changes, each by itself

| Change | Evidence | Verdict |
| --- | --- | --- |
| Reuse initialized Ed25519 verifiers | 46 and 59 µs a verification before, 35 and 35 after | Kept |
| Ingest checkpoints as table files | [state-store.md](state-store.md), which had already warned against it | Reverted |
| Wake no proposer on followers; 256 KiB of slices a block, not 1 MiB | Three fewer wake-ups a block, by count; not timed alone | Kept |
| Limit inlining, and twice the collector threads | At 45,000/s: ack p99 299 to 131 ms, longest pause 111 to 54 ms, a fifth less CPU over the run. The two are confounded, and the first run waited more for its host | Kept |

Collectors at 35,000/s, one run each:

| Options | Ack p50 / p99, ms | Longest pause, ms | CPU a pledge, ms |
| --- | --- | --- | --- |
| G1, defaults (this run waited most for its host) | 175 / 927 | 225 | 0.53 |
| **G1, 15 ms goal, tenuring threshold 1, huge pages** | 33 / 138 | 62 | 0.52 |
| ZGC | 786 / 6,604 | | 0.59 |
| Parallel, 96 MB young generation, huge pages | 28 / 112 | 62 | 0.51 |

I expected ZGC to win on latency. It collapsed. It has no compressed references and had no huge pages here, and the fold is
bound by memory, which is my untested explanation. The parallel collector was level with G1 at 45,000/s (p99 135 and
131 ms), and its full collections would stop a leader for seconds, so G1 stays.

## What to try next, by expected gain

1. **Fewer blocks.** 45,000/s with 10 ms blocks cost 0.35 ms a pledge, and 35,000/s with 5 ms blocks 0.5 ms. The pacer
   should lengthen the interval with the input rate, and shorten it below 5 ms when the rate is low.
2. **Checkpoints.** The p99 rises and falls with about their 2 s period. Capture runs in one block, and a pledge is rewritten
   about 2.5 times. Try a longer interval, and rows that hold only what changed.
3. **Fewer events.** Each costs a build, a serialization, a hash, a Merkle leaf and 32 stored bytes on three replicas.
4. **One block fewer per acknowledgement**, by answering from the home's certificate. It needs care: a read after that
   answer must not show the pledge as pending.
5. **Verify each slice once per organization, or in batches,** for 60 organizations, and an ahead-of-time cache for start-up.
