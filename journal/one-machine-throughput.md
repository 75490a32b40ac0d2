# Throughput on one machine

**Problem.** The [first version](first-version.md) used 0.43 ms of CPU a pledge and collapsed below 60,000 pledges/s. The
target is 180,000/s at about 0.06 ms. This entry follows the bottleneck through two passes. The first tuned the design and
reached 45,000/s. The second replaced the state's layout, the event format and the threading.

## Measuring

- **A cold JVM spoils everything.** In a 35 s run, the C2 compilers of 12 replicas took 39% of all CPU, and the backlog from
  the first seconds never drained. `--ramp` now raises the rate quadratically first. After 50 s, C2 still takes 10%.
- Runs beside other work were useless for latency, even at raised priority. Profiles of CPU shares stayed usable.
- The idle machines were of two processor generations, and some runs waited for the host's CPUs for up to 8% of their CPU
  time. Most comparisons below are one run each, so only large differences count.

## First pass: where the CPU went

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

### Changes, each by itself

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

## Second pass

The profile was flat, so every stage was rewritten at once. Each has its own entry, with what its changes gained by themselves:
[pledge-layout.md](pledge-layout.md), [home-pledge-cost.md](home-pledge-cost.md), [block-cost.md](block-cost.md),
[name-index.md](name-index.md), [block-latency.md](block-latency.md), [slice-verification.md](slice-verification.md) and
[api-cost.md](api-cost.md). Each aimed at a factor of 3 to 5, and gained 1.2 to 2.6.

To follow the whole, `--final-rate` raises the rate within one run. Each row is one run on an idle 32-vCPU machine (AMD family
25). The rows from 3a1f089 on stopped before the history check. "Limit" is the rate at which pledges began to miss their deadlines.

| Build | What was new | Limit, pledges/s | Ack p99 near 100,000/s, ms | CPU a pledge near the limit, µs |
| --- | --- | --- | --- | --- |
| 8b88886 | The home's arrays, event runs, packed names, the worker pool | 55,000 | 5,314 | 403 |
| 9867851 | The participant's pages, the start-up cache, a paced SDK stream | 80,000 | 3,737 | 219 |
| 3a1f089 | Merkle trees of arity 4 | 90,000 | 906 | 225 |
| The same | A 4 GB heap, touched at start | 110,000 | 383 | 172 |
| The same | And a young generation fixed at 100 MB; the generator on the parallel collector | Above 119,000 | 101 | 146 |
| 14da3ba | No encode stage, Raft on the event loop, a packed effect feed; 10 ms blocks | 165,000 | 103 | 127 |
| The same | Promotion at the first collection, and no refinement threads | 185,000 | 107 | 109 |
| 4fb6287 | 10 ms blocks | Above 166,000 | 95 | 109 |
| The same | 6 ms blocks | Above 169,000 | 68 | 114 |

**The largest single gain was not in our code.** After the layout work, collections still paused for 40 to 200 ms, with little to
copy. `memmove` and `memset` were 15% of the profile, and I first read that as copying. It was the first write to new heap
pages, which on these virtual machines faults in the host too ([jvm-options.md](jvm-options.md)). The same effect explains an
older puzzle: the first run on a fresh machine was poor for PostgreSQL as well, and its waits for the host's CPUs fell from 80 to
400 s in the first runs to under 10 s in later ones. That also confounds the table, because each experiment's baseline ran
first. The final measurements touch the machine's memory once, before either system runs.

It also undoes a conclusion of the first pass. ZGC may have collapsed because it roams a large heap, not for its references.
With a touched heap, generational Shenandoah matched G1 (p99 121 against 101 ms at 96,000/s, 158 against 146 µs) with pauses of
1 ms, and the parallel collector gave 109 ms and 141 µs. Shenandoah was much worse on 2-core machines, so G1 stays.

**Block interval.** I had ranked longer blocks first, to save CPU. By the end CPU was no longer the limit: 20 of 32 cores were busy at
170,000/s. Going from 10 to 6 ms cost 1 to 7% more CPU, and took the median from 54-56 to 38-39 ms and the p99 at 128,000/s from 123 to 87.

**The generator** cost 25 to 65 µs a pledge, mostly in wake-ups for tiny batches and in ZGC's heap growth. With the SDK's paced
batches, `--batch-interval-ms 2` and G1 it costs 10 to 12.

**The baseline again.** With 2 connections a stage it carried 80,000/s at a p99 of 141 ms, where 1 connection collapsed at 70,000.
It collapsed at 90,000 and 100,000/s in three configurations, and at stampedes of 200,000 and 250,000 in three more. The final comparison
uses 2 connections.

**The final runs were worse than these experiments.** At a constant 120,000/s the p99 was 137, 196 and 262 ms, where the last row
above had 86 at that rate. Those runs waited 21, 47 and 191 s for the host's CPUs, against 1 s, and were on another machine. [one-machine-earlier-releases.md](one-machine-earlier-releases.md)
has the final figures.

### Checking for regressions

The builds of each series alternated on one machine. The first two series are `steady` at 120,000/s, and the others stampedes of 300,000.

| Series | Build | Ack p99, ms | CPU a pledge, µs | Late, % |
| --- | --- | --- | --- | --- |
| 1 | 4fb6287 with `-Xms4g` | 175, 128, 126 | 158, 149, 144 | |
| | e31e291 with bdfe41b | 153, 109, 127 | 162, 142, 150 | |
| 2 | e31e291 | 97, 475, 195 | 140, 157, 160 | |
| | 3976e9f | 126, 146, 178 | 147, 153, 158 | |
| 3 | e31e291 | 77, 112, 105 | 90, 99, 94 | 0.50, 0.77, 0.33 |
| | 3976e9f | 115, 111, 127 | 97, 102, 104 | 0.56, 0.90, 0.55 |
| 4 | e31e291 | 145, 114, 183, 168 | 121, 117, 115, 117 | 1.14, 0.63, 1.67, 0.63 |
| | 1ba6953 | 160, 110, 80, 130 | 118, 102, 90, 109 | 1.17, 0.72, 0.45, 0.86 |
| | 1ba6953 without bdfe41b | 84, 95, 134, 139 | 106, 112, 103, 110 | 0.64, 0.61, 0.64, 1.03 |

Series 1 did not reproduce the experiment's 86 ms with the experiment's code, so it shows no loss from a later commit. That build ran
with its committed collector options, not the experiment's. Series 3 looked like a loss of 7%, and I suspected bdfe41b, which parses
local messages. Series 4 shows no difference from that commit, and reverses the order of the other two builds. Its old build lost
more time to the host, so neither series resolves a difference below about 10%.

## What limits it now

Shares of all replicas' CPU at about 130,000/s, at 14da3ba:

| Fold | Collector | Checkpoint and RocksDB | JIT compilers | Network and Raft | Prepare | API | Seal | Publish and archive |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 28% | 13% | 13% | 9% | 11% | 8% | 6% | 5% | 5% |

The rate is limited by the busiest organization's fold thread, which sees half of the traffic and also stops for every
collection. The p99 is limited by those collections: about 12 ms, five times a second, on each of the replicas on a pledge's path.

## What to try next, by expected gain

1. **Fold in parallel.** Rounds and resources are independent within a block if their messages are exchanged in phases. It is
   the only way to double the limit, and needs a deterministic merge of events and streams.
2. **Promote less.** Each collection promotes about 1.1 KB a pledge, mostly blocks in flight, recent batches and checkpoint rows. Reused
   buffers would shorten the pauses that set the p99.
3. **Read offers and answers in place,** with no protobuf objects: 9% of the executor's profile.
4. **Checkpoint only what changed.** A changed page is rewritten whole, and capture runs in one block.
5. **Let followers infer the commit,** for the latency at low rates. [block-latency.md](block-latency.md) says what that breaks.
