# The replica's heap and collector options

## Problem

On an idle 32-core machine, twelve replicas paused for 40 to 200 ms at 50,000 to 85,000 pledges/s, with a pause goal of
15 ms, and the collector took 18% of all CPU. The state was mostly primitive arrays by then, so copying did not explain it.

## The cause

`java -Xms12g -XX:+AlwaysPreTouch -version` took 43 s of system time, or 3.5 s a GiB, with huge pages. Touching 1 GiB directly
after another process had freed it took 0.1 to 0.16 s. The virtual machine has a balloon device, so my explanation is that
the host takes free pages back. G1 expands the heap when pauses take too large a share of the time, and it promotes into
new regions during a pause. Slow pauses therefore led to more new pages, and so to slower pauses.

## Options

One organization of 3 replicas and the load generator on 4 cores, at 14,000 pledges/s, one run each. The machine's load
average was 34 to 113, so only the CPU column means much. It is the collector's µs a pledge over all three replicas, in
pauses plus refinement.

| Options | Collector CPU | Longest pause, ms | Ack p99, ms |
| --- | --- | --- | --- |
| Adaptive heap and young generation, without and with the start-up cache | 13.8 + 5.4, 27.9 + 5.2 | 182, 216 | 1,212, 1,550 |
| `-Xms1200m -Xmn192m`, never shrinking | 10.2 + 3.5 | 168 | 417 |
| The same, `AlwaysPreTouch` | 5.7 + 3.1 | 96 | 192 |
| The same sizes and `AlwaysPreTouch`, parallel collector | 7.7 | 104 | 192 |
| `-Xms1g -Xmn192m`, `AlwaysPreTouch`, `GCTimeRatio=2` | 6.4 + 3.7 | 89 | 374 |
| The same, tenuring threshold 0 and no refinement | 5.0 | 105 | 311 |

Four organizations on the idle machine, with `-Xms4g` and a rate that rose from 96,000 to 199,000/s, one run each:

| Options | Ack p99 at 96,000, 119,000, 145,000 and 170,000/s, ms | Mean and longest pause, ms |
| --- | --- | --- |
| `-Xmn192m` (this run also waited for the host's CPUs) | 408, 639, 4,204, collapse | 28, 65 |
| `-Xmn96m` | 108, 145, 250, 1,702 | 14, 31 |
| **`-Xmn96m`, tenuring threshold 0 and no refinement** | 92, 105, 183, 287 | 14, 29 |

The last two options were only measured together. Compact object headers were already on, and were not measured by themselves.

## Decision

The heap is touched at start, and the young generation is fixed at 96 MB. `GCTimeRatio=2` stops G1 from expanding for
throughput, which a fixed young generation cannot gain from.

Touching costs start-up time, up to 3.5 CPU-seconds a GiB on these machines, spread over the collector's threads. So the
default initial heap is only 1 GiB, and temporary clusters for tests and the demo skip it. A later expansion is touched
inside a pause. A busy replica should therefore be given its size: `--heap` also sets the initial heap.

The options used to stand in both the script and `NodeCommandLine`. They are now argument files, which the script passes
to the JVM and `NodeCommandLine` reads as resources. Launching replicas through the script was the alternative, but tests run
on Maven's class path, before there are jars.

## Not tried

The optimizing compiler was the largest cost in all of these runs: about 10 s for each replica in its first half minute.
Other compiler thresholds and thread counts were not measured.
