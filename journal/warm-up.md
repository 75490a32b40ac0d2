# The first burst after a start

**Problem.** At 60 organizations, the first common deadline after a start took twice as long as the third
([closing-trace.md](closing-trace.md)). A market closes four times an hour, so its code is nearly always cold.

## Measurement

The figures before the last section are of the prototype in bf289fd. Its `tools/burst-benchmark` records 12,500 rounds at one deadline with 60 block executors in one process. A new JVM then executes one organization's blocks,
including the minute of traffic before the deadline, and measures the second around it. Times are CPU milliseconds, with four such
processes on 8 virtual cores of a busy host. These rows are single runs at 6f1ea1e, whose fold had more to do than today's.

| Warm-up | Busiest: prepare, fold | Its compilers | Median: prepare, fold | Its compilers |
| --- | --- | --- | --- | --- |
| None | 466, 1,356 | 8,919 | 133, 362 | 4,816 |
| 3,200 rounds of 23 pledges | 433, 1,075 | 2,277 | 96, 138 | 1,503 |
| 12,000 such rounds | 345, 796 | 405 | 73, 95 | 406 |
| **20,000 rounds of 7 pledges, with receipts, feeds and JSON** | 433, 931 | 461 | 74, 89 | 131 |
| The same without speculative traps (`PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0`) | 444, 1,019 | 225 | 88, 115 | 125 |

The compilers' columns are elapsed time, summed over their threads. Half a million pledges had not warmed the closing code: a method that runs
once a round needs 5,000 to 15,000 calls, and a home had closed at most a few hundred rounds.

Three runs with the cheaper closing rules, each with and without the warm-up at the same time:

| | Fold, cold | Fold, warm | Compilers, cold | Compilers, warm |
| --- | --- | --- | --- | --- |
| Busiest | 643, 600, 680 | 398, 262, 342 | 3,160, 2,143, 2,627 | 546, 465, 329 |
| Median | 219, 212, 235 | 83, 88, 71 | 987, 1,210, 1,279 | 367, 354, 420 |

## Options

| Option | Verdict |
| --- | --- |
| Method profiles in the start-up cache | JDK 25 stores no code, so the compilation would still fall into the burst. Not measured again |
| Whole replicas with sockets and disks inside the process | It would also warm Raft, TLS and HTTP, but needs ports and files, and a fault in it halts the process. Not built |
| Block executors that exchange certified slices in memory | Chosen. It shares only code with the replica |
| No speculative traps | I expected deoptimization to undo the warm-up. The burst hit traps in only a few library methods, and the options cost 10 to 30% |
| Finish before reporting ready | A restart must serve within 2 s, so it runs afterwards |
| A low thread priority | A starved thread delays every safepoint. The thread instead sleeps for ten times as long as it has waited |

**Cost.** 25 to 40 s of CPU a start, compilation included, and young collections meanwhile. With three replicas on each 6-core machine
and load arriving, one organization finished after 74 to 88 s. The training run of `troth build` includes its first seconds.

On 3-core machines it took 27 s when idle and 93 to 178 s under load, and twice a killed replica's return delayed clients by about 1 s. The warm-up began in
those same seconds, so it now waits up to 20 s for idle compilers. It is not known whether it was the cause: those runs were not repeated.

## A cold stampede

Two organizations of 3 and the client shared 4 cores. 3,000 HTTP/1.1 pledges arrived in 1.8 s, after only one pledge a second. One run each.

| Build, and the pause before the stampede | Late | Answer p50 / p99, ms |
| --- | --- | --- |
| 0.1.0, 30 s | 1,311 | 1,122 / 2,036 |
| Without the warm-up, 30 s | 0 | 466 / 1,116 |
| With it, 30 s | 0 | 93 / 232 |
| With it, 100 s | 0 | 39 / 89 |

## With rules version 4

The synthetic market now has four organizations, so that two homes pass the threshold for solving ahead of a deadline. A quarter of its effects are acknowledged,
and the others cause warnings. It took 54 s of CPU on a busy host, and twelve replicas on 32 idle vCPUs finished in 35 s.

`bench aligned --grid --feeds --rate 5560 --aligned-rounds 5000`, the first deadline after a start without start-up caches, one run each. The cold run waited 28 s
for the host's CPUs, and the warm one 1 s.

| | Cold | Warm |
| --- | --- | --- |
| Deadline-to-effect p50 / p99, ms | 718 / 1,043 | 285 / 364 |
| Other pledges' acknowledgement p99, ms | 990 | 272 |
| Timely pledges acknowledged, % | 99.43 | 100 |

**Memory.** A market holds 36 MiB. A fixed charge would lower the state's limit, which the leader logs and peers' windows follow. The warm-up instead uses only what
the state leaves of its budget, and ends after the block in which that falls below 256 MiB.

Raft, TLS and HTTP are still compiled only by real traffic.
