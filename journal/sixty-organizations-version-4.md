# Rules version 4 with sixty organizations

**Questions that one machine cannot answer.** Sixty organizations need over 100 cores, and version 4 has run with at most a few.

1. Does the history checker pass at that size, at 40 ms between organizations?
2. How far are T1 and T2 from their targets, and which stage, thread and machine limits each?
3. Which costs grow with the federation, and what does removing each gain?

The smallest layout that holds the federation is that of release 0.3.0's measurement: 210 replicas on 28 machines of 8 cores, and a driver of 8.
[performance.md](../docs/performance.md#sixty-organizations-on-separate-machines) has the layout and the commands. **The third question is open: no change was tried.**

## Commit 871c95c7

All runs, in order, on the same replicas. The checker passed after each series, finally on 928,252 pledges in 1.6 million blocks. Times are p50 / p99 / maximum in ms.

| Run | Acknowledgement | Deadline-to-effect | Decision, p50 / p99 | Transit | Participant's block to the driver | CPU a pledge | Timely, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 12,500 rounds at 556/s | 179 / 2,802 / 4,779 | 3,339 / 5,802 / 5,854 | 804 / 5,270 | 419 / 2,377 | 795 / 4,146 | | **97.1** |
| 5,560/s | 109 / 275 / 638 | 107 / 317 / 474 | 14 / 162 | 54 / 194 | 29 / 88 | 17.2 | 99.997 |
| | 113 / 249 / 483 | 131 / 296 / 390 | 16 / 145 | 52 / 161 | 51 / 153 | 16.0 | 100 |
| | 113 / 258 / 719 | 106 / 276 / 549 | 14 / 140 | 55 / 171 | 29 / 111 | 16.2 | 100 |
| 556/s | 76 / 170 / 280 | 65 / 147 / 195 | 4 / 53 | 34 / 83 | 22 / 64 | | 100 |
| | 72 / 124 / 209 | 49 / 132 / 177 | 1 / 83 | 31 / 57 | 14 / 33 | | 100 |

In the first four runs the worst machine lost 45 to 55% of its time to its host, and the driver 35, 3, 6 and 38%.

### Steady load

Eight seconds of `schedstat` and metrics, in the traffic before a common deadline at 5,560/s: 10,300 blocks a second and about 92 cores, of which the network
threads had 30, with 306,000 context switches a second. Threads waited for a core longer than they ran. Even the 52nd organization made 145 blocks a second.
Committing a block took a mean of 5 to 9 ms at ten of twelve sampled leaders, and 23 and 27 ms at the others. An idle federation used about 10 cores.

### The common deadline

The 125 slowest rounds belonged to the busiest home, whose last probe left 5.2 s after the deadline. My first guess was that stale answers were the whole cause.
But all twelve machines that I examined were saturated for about 4 s, and a replica of the 57th organization used about 3 s of CPU.

A further run was profiled with async-profiler: the first deadline after a start, at 5,560/s, on other machines, **without added delay and unchecked**.
Its p99 was 7,540 ms, and 93.5% of the timely pledges were acknowledged. CPU milliseconds of one replica, from 1 s before the deadline to 7 s after, steady traffic included:

| | Busiest organization | 57th |
| --- | --- | --- |
| All | 7,024 | 3,552 |
| JIT compilers | 2,112 | 1,472 |
| Fold | 1,692 | 376 |
| Of that, `RoundHost.evaluateRound` | 960 | 64 |
| Of that, `ClosingWait.requestRefreshes` | 288 | |
| Checkpoints | 1,000 | 240 |
| Of that, reading the previous rows for the digest | 352 | |
| Signature verification | 472 | 320 |

- **The compilers took 30 to 45% on all six profiled replicas, despite the warm-up,** and 22 to 38% in the seconds before the deadline. The warm-up leaves
  Raft, TLS, HTTP and the state store cold. Which methods were compiled was not recorded.
- **The busiest fold ran for only 1.7 of those 8 s.** Reasoning: it shares 8 cores with seven other replicas' compilers and checkpoints. Once it is 1 s behind,
  its answers are stale, and it evaluates rounds again.
- By itself that fold's work also exceeds the target of 300 ms, so scheduling alone cannot reach it.

## Commit 0b25aed7

The same commands on a third set of machines. The checker passed after each series, finally on 904,895 pledges.

| Run | Acknowledgement | Deadline-to-effect | Decision, p50 / p99 | Transit | Participant's block to the driver | Driver's time lost, % | Timely, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 12,500 rounds at 556/s | 142 / 3,496 / 5,868 | 2,326 / 5,735 / 5,997 | 48 / 5,420 | 384 / 1,851 | 1,460 / 1,828 | 5 | **97.1** |
| 5,560/s | 128 / 473 / 656 | 117 / 318 / 464 | 11 / 96 | 47 / 129 | 47 / 248 | 43 | **99.88** |
| | 116 / 442 / 1,381 | 235 / 875 / 1,248 | 13 / 262 | 50 / 380 | 147 / 774 | 23 | 99.98 |
| | 119 / 263 / 484 | 144 / 323 / 454 | 17 / 128 | 54 / 173 | 57 / 178 | 29 | 99.998 |

In the first steady run the driver sent up to 356 ms late. The last participant's block, which the driver cannot delay, had a p99 of 185, 570 and 237 ms,
against 285, 241 and 247 at 871c95c7. These runs establish no difference between the commits, and the second run's tail is unexplained.
Followers logged 15 times that they had no leader, although no fault was injected.

## Not tried

| Candidate | Reason |
| --- | --- |
| A lower operating-system priority for the compiler threads | The largest share of the burst |
| Postpone checkpoints while a common deadline has undecided rounds | They yield for only 500 ms on each side |
| Keep a deadline common until its rounds are decided | `CommonDeadlines` forgets it after 2 s, and with it `backlog_millis` and the postponement of bystanders' outcomes |
| Request refreshes once a peer, not once a round and owner | A sixth of the busiest fold |
| Pace blocks by their number as well as their bytes | Small organizations have almost no load by bytes, so each probe or outcome starts a block |

[closing-trace.md](closing-trace.md) has the figures of 0.1.0 and 0.2.0, on 560 cores.

## Second series: questions

One replica on one machine shows what is compiled, but not what that costs when 210 replicas close a deadline together.

1. What does each change gain at a common deadline: postponed checkpoints, trained method profiles, an idle priority for the optimizing compiler, and later outcomes for bystanders?
2. Do fewer blocks, or a longer lead for probes, shorten the steady tail?
3. Where does the final commit stand beside release 0.3.0 on the same machines?
