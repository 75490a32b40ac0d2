# The first burst after a start

**Problem.** At 60 organizations, the first common deadline after a start took twice as long as the third
([closing-trace.md](closing-trace.md#t2)). A market closes four times an hour, so its code is nearly always cold.

## Measurement

`tools/burst-benchmark` records T2 with 60 block executors in one process. A new JVM then executes one organization's blocks,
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

## After the fold

These were not timed separately.

- **The API executor parsed every participation event** to find outcomes, and it also answers pledges. The fold now hands them over.
- **The load generator received 750,000 outcomes,** and timed only the participants'. It now asks for those alone.
- **Checkpoints wait for a burst to end,** within their limit of 6 s. Capturing and evicting rounds was a tenth of the folds' time.

With these and cheaper closing rules, the first burst on 60 organizations' machines had a p99 of 950 ms instead of 2,490, and other
pledges 574 ms instead of 1,313 (4f91669, one run). The targets are 300 and 200. In that run:

- The machines of the second to fifth busiest organizations were a quarter to two thirds idle, and their replicas paused for at most 70 ms in
  that second. So the young generation kept its size.
- The busiest organization is the limit. The slowest rounds' deciding blocks needed 385 ms from proposal to report, behind up to seven others.

## Rejected: a budget for outcomes

A byte of outcomes costs the fold about eight times as much as a byte of offers, so a full block took over 100 ms. In 5c9ec72, which the next commit reverts, a block takes 64 KiB of
outcomes that resolve pledges, and other senders' slices pass the rest. While more wait, 3 blocks are in flight instead of up to 8.

A smaller budget for all slices in a burst was rejected by reasoning: a sustained overload looks like a burst, and commands would then
starve the slices. Outcomes are about 300 KB/s at the highest steady rates, so their budget is inert there.

Two organizations on 8 cores closed 4,000 rounds at once, three times after a start without the warm-up. Each cell has the p99s, in ms.

| | Acknowledgement | Deadline-to-effect |
| --- | --- | --- |
| Without the budget | 1,330, 590, 471 | 2,021, 867, 645 |
| With it | 1,370, 691, 508 | 1,657, 787, 636 |

An earlier pair of runs with the budget, 6,000 rounds and twice the load had acknowledgement p99s of 20 s and 1.4 s, and no baseline.
With one peer, an answer waits behind that peer's outcomes whatever a block takes, so this set-up could show only harm. The idea needs a run with
sixty organizations.
