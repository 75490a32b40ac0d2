# Rules version 4 with sixty organizations

**Questions that one machine cannot answer.** Sixty organizations need over 100 cores, and version 4 has run with at most a few.

1. Does the history checker pass at that size, at 40 ms between organizations?
2. How far are T1 and T2 from their targets, and which stage, thread and machine limits each?
3. Which costs grow with the federation, and what does removing each gain?

The smallest layout that holds the federation is that of release 0.3.0's measurement: 210 replicas on 28 machines of 8 cores, and a driver of 8.
[The last section](#the-runs-of-release-040) has the layout and the commands. The first two sections are the baseline, and [the changes](#what-the-compilers-did) follow.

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

## What the compilers did

One replica of three organizations recorded every compilation and deoptimization with Flight Recorder, under `aligned --grid --rate 100 --round-size 12 --aligned-rounds 2500`.
The counts are from 1.1 s before the deadline to 3 s after. Each row is one run on 4 cores that builds also used, so its times are left out.

| Variant | Deoptimizations | Optimized again | Verdict |
| --- | --- | --- | --- |
| Before | 109 | 30 | |
| **A warm-up that prepares decisions, leaves a timer backlog and pauses organizations** | 20 | 6 | Kept |
| That, and a start-up cache trained with the warm-up and 10 s of small blocks (3bd685a6) | 45 | 13 | No gain, and recording took 98 s |
| The old warm-up, with a cache trained on this very benchmark, and `SkipTier2IfPossible` | 6 | 1 | Only a bound: it knows the workload |

I had blamed cold Raft and TLS code. That is compiled too, but the burst's worst cost was **deoptimization of the fold's hottest methods**, such as `RoundHost.evaluateRound`.
The warm-up had never used a prepared decision or deferred an effect, so the first real one discarded the compiled method.

## A common deadline, change by change

Three first deadlines on the same machines, **one unchecked run each**, as at 871c95c7. All have the new warm-up, [the home's larger blocks](common-deadline-at-the-home.md),
and checkpoints that wait from 1.5 s before a common deadline until its rounds are decided. Those three were not timed apart. Times are p50 / p99 in ms.

| Variant | Deadline-to-effect | Decision | Acknowledgement p99 | Timely, % | Compilers' share of 3 s |
| --- | --- | --- | --- | --- | --- |
| Bystanders' outcomes after 400 ms, and three replicas profiled | 3,070 / 4,847 | 29 / 2,099 | 2,558 | 99.53 | 31% |
| **After 1,500 ms, and `Applied` after 1,600** | 1,183 / 2,231 | 16 / 1,538 | 1,248 | 99.69 | 30% |
| That, the trained cache, and the optimizing compiler under `SCHED_IDLE` | 2,948 / 3,586 | 16 / 975 | 1,160 | 99.80 | 19% |

- **The second row's gain is not established.** The busiest organization was the last participant of 69 to 97% of the rounds, and the driver watches one of its replicas.
  That one's machine lost 19, 15 and 45% of its time to its host. I kept the delay because it moves about half a million messages out of the burst. Bystanders pay 1.1 s.
- The profile of the first row has no checkpoint before 5 s, where there had been 1,000 ms of CPU.
- **That replica's fold ran for 1.05 s in 5 s,** and its whole process got about 0.7 cores. `troth cluster` starts each replica in a session of its own, and Linux's autogroups
  share a machine equally among sessions. So a thread's priority counts only inside its replica, which would explain why `SCHED_IDLE` did not help.

## Steady load, change by change

One unchecked run of 120 s at 5,560/s, without long-lived rounds. A temporary build switched among eight combinations of two factors every 5 s, and the first 1.5 s of each period are left out.
Times are p50 / p90 / p99 in ms. One combination's p99 varied between 160 and 540 ms from period to period, so **only the medians of the decision and the CPU are firm**.

| Factor | Level | Deadline-to-effect | Decision | Acknowledgement p50 | Replicas' cores |
| --- | --- | --- | --- | --- | --- |
| Lead of the last request | 9/8 of the shortest round trip | 118 / 238 / 467 | 13 / 52 / 186 | 109 | 86 |
| | 1.5 times that | 103 / 186 / 323 | 0 / 22 / 117 | 108 | 81 |
| Least interval before an input's block | None | 112 / 210 / 527 | 4 / 42 / 197 | 109 | 90 |
| | 10 ms | 117 / 252 / 395 | 1 / 48 / 166 | 106 | 80 |
| | **20 ms** | 105 / 191 / 319 | 1 / 43 / 126 | 111 | 68 |
| | 20 ms for commands and offers, 60 for bystanders' messages | 107 / 182 / 315 | 3 / 36 / 105 | 108 | 87 |

- I expected 20 ms to cost 20 ms. It cost nothing visible: blocks became faster by about as much as inputs waited. `BlockRateLimiter` applies it after a burst of 8 blocks, and only with
  16 or more peers. That threshold is a guess: among four organizations on one machine, a whole closing takes about as long as the interval.
- **The committed lead is 11/8, which was not timed by itself.** With 3/2, `TimerBacklogTest` failed: the answer of a round behind a backlog was stale by the time of its block. The timed 27/16 is longer still.

## Not tried

| Candidate | Reason |
| --- | --- |
| [Postponed holds](device-fleets.md#postponed-holds-are-unfinished) | All of `EscrowRecorder.recordDecision` was 188 of the busiest fold's 1,048 ms, and that fold mostly waited for a core |
| A warm-up with real sockets, Raft and RocksDB | What is still compiled in the burst on one machine is mostly Netty and collections |
| A concurrent collector | A round waits for the slowest of about 25 organizations, so their collection pauses are probably part of the steady tail |

## Beside release 0.3.0

**Questions.** Where does the final commit stand beside 0.3.0 on the same machines? Do 50,000 rounds close? Do autogroups explain the starved fold?

[The last section](#the-runs-of-release-040) has every run of 57f87f9e. Two sets of machines ran at once to save time, which may have added to their hosts' contention.

| p50 / p99, ms | Decision | Transit | Participant's block to the driver |
| --- | --- | --- | --- |
| 12,500 rounds, 0.3.0 | 1,990 / 5,321, 892 / 5,770, 896 / 5,272 | 251 / 1,537, 303 / 1,939, 389 / 1,387 | 1,526 / 2,121, 1,647 / 3,073, 2,177 / 2,613 |
| 57f87f9e, the two checked runs | 3 / 530, 21 / 1,957 | 216 / 1,306, 234 / 1,526 | 902 / 3,638, 2,405 / 2,931 |
| Without autogroups | 21 / 696 | 223 / 1,481 | 1,028 / 1,102 |
| 5,560/s, 0.3.0 | 44 / 276, 28 / 196, 27 / 329 | 86 / 378, 49 / 150, 66 / 347 | 67 / 200, 290 / 1,655, 75 / 273 |
| 57f87f9e | 15 / 263, 12 / 221, 14 / 376 | 89 / 452, 74 / 301, 66 / 416 | 95 / 324, 80 / 308, 172 / 580 |
| Without autogroups | 1 / 132 | 61 / 205 | 42 / 139 |

- **The home's collapse is gone, and the participant's side remains.** In each checked run, at least 122 of the 125 slowest rounds ended at one organization: the 21st, the first and the fourth.
  So one slow replica, as much as the busiest fold, sets the p99.
- **The steady load shows no gain, and the quarter less CPU did not appear.** Commit 0b25aed7 had about 320 ms on other machines. The warm-up is one probable cause: it had finished after 92 s,
  and now outlasted the benchmark's 2 minutes in every start. In the last two starts it took 64 to 569 s, with a median of 99 and a 90th percentile of 192. It sleeps when it waits for a core,
  but its compilations do not. **I did not measure what the new warm-up costs,** and should have. A shorter one is the next thing to try.
- Without autogroups, both p99s were the best of the four runs. That is one run, so it proves nothing yet. Starting a host's replicas in one session would need no setting.
- **50,000 rounds:** half of the homes' outcomes were seen within 8.7 s, but for over half of the rounds some participant had reported nothing when the driver gave up after 38 s. All 210 replicas still ran.
  The cause was not examined, and no test reproduces it.
- **One replica of the second organization exited** during the second steady run. The next start deleted its log. A later series should keep every log. [A search for the cause](exit-during-the-warm-up.md) found none.
- **A mistake:** the lead of 11/8 also changed the blocks of rules versions 2 and 3, so released logs failed to replay. `ReleasedOutputTest` shows that, but my run had timed out before it. Commit bd376240 keeps 9/8 for them.

[closing-trace.md](closing-trace.md) has the figures of 0.1.0 and 0.2.0, on 560 cores.

## 50,000 rounds on one machine

The run above ended because its driver gave up. Two organizations of 3 with 2 GB heaps later ran `bench aligned --rate 50 --aligned-rounds 50000 --round-size 2 --drain-seconds 400`, on 4 cores that a build and a second cluster shared.
All 50,000 rounds ended at every participant, the last after 48.8 s: 36,289 finalized and 13,711 aborted. No replica exited or logged an error. Of 534 other pledges, 98 were late. Only 2 of those were in the home's queue at their deadline, and the others had not left or not arrived from their owner.

So at this size the delay is a limit of capacity, and no hang. Sixty organizations were not run again. The history checker accepted every outcome and effect, but reported 29,397 warnings as late, and
about 600 in runs of 12,500 rounds. Warnings share a budget of work in each block, which is the probable cause. That was not traced.

## The runs of release 0.4.0

**Every latency and CPU target is missed.** Against release 0.3.0, only the gain at a common deadline is established.

A federation has 4,000 agents, and 210 replicas on 28 virtual machines of 8 cores, with a driver of 8. Seven sites of 5, 3, 3, 3, 5, 3 and 6
consecutive machines are 40 ms apart. A round trip inside a site, or to the driver, takes 2 ms. Two such sets of machines ran at once, and each alternated between
commit 57f87f9e and 0.3.0. Each run is a new federation under these commands, so its common deadline is the first since the start.
Processors differ by up to a factor of 2, and the worst machine of a run lost 45 to 62% of its time to its host.

```sh
./troth cluster init --dir D --organizations 60 --replicas 5,3,3,3 --heap 2500m --hosts HOST,...
./troth cluster start --dir D --host HOST --bootstrap    # on each host, with a copy of D
export TROTH_JAVA_OPTIONS='-XX:+UseParallelGC -Xms26g -Xmx26g -Xmn16g -XX:SurvivorRatio=12 -XX:+AlwaysPreTouch -XX:MetaspaceSize=256m'
./troth bench steady --dir D --grid --no-replay --feeds --rate 5560 --open-rounds 50000 --ramp 35 --seconds 15
./troth bench steady --dir D --grid --no-replay --feeds --rate 556 --warmup 4 --seconds 15 --seed 2
./troth bench aligned --dir D --grid --no-replay --rate 556 --aligned-rounds 12500 --preload-rate 8000 --ramp 10 --warmup 4 --seconds 10 --seed 3
```

| | Workload | Measure, ms | Target | Floor | 57f87f9e | 0.3.0 | 57f87f9e without autogroups |
| --- | --- | --- | --- | --- | --- | --- | --- |
| T1 | 5,560 pledges/s | Deadline-to-effect p50 | | | 244, 195, 298 | 216, 389, 192 | 120 |
| | | Its p99 | 120 | 28 | **629, 520, 793** | 619, 1,784, 620 | **337** |
| | | Its maximum | | | 852, 699, 1,215 | 1,057, 2,044, 939 | 607 |
| | | First-to-last effect skew, p99 | | | 477, 371, 638 | 441, 1,603, 409 | 252 |
| | | Until the feed returns the effect, p99 | | | 698, 650, 1,004 | 707, 3,011, 727 | 374 |
| | | Acknowledgement p99 | 120 | 52 | **519, 437, 499** | 546, 1,602, 430 | **279** |
| | | CPU a pledge, over all replicas | 8 | 4 | **18.9, 16.8, 18.2** | 19.2, 17.5, 19.2 | **17.2** |
| | | Timely pledges acknowledged, % | 99.9 | | 99.97, 99.99, 99.98 | 99.97, 91.8 (not valid), 99.98 | 100 |
| | 556 pledges/s | Deadline-to-effect p99 | 60 | 28 | **374** (second run only) | 242, 265, 258 | |
| T2 | 12,500 rounds close at once, at 556/s | Deadline-to-effect p50 | | | 1,242, 845, 2,607 | 3,815, 4,280, 3,784 | 1,325 |
| | | Its p99 | 300 | | **3,774, 1,844, 4,875** | 6,246, 6,780, 5,641 | **1,777** |
| | | Acknowledgement p99 | 200 | | **1,060, 1,040, 2,449** | 2,848, 3,559, 2,718 | **1,015** |
| | | Timely pledges acknowledged, % (none is valid) | 99.9 | | **99.80, 99.64, 99.53** | 97.4, 96.3, 97.4 | **99.74** |

- **In the second run of 57f87f9e, one replica exited** under 5,560 pledges/s, and stayed down. Its log was lost, so the cause is unknown. The checker passed after that load.
  That run's two later figures are unchecked. The other runs at 556/s timed out, after waiting for warm-ups.
- **T1** is bound by the wait for a core, and by the slowest of a round's organizations. Warm-ups took up to 9 minutes on these shared machines, and the benchmark
  waits for 2, so some still ran. In 0.3.0's second run, the driver lost 63% of its time to its host.
- **T2** has its median round decided within 21 ms. The rest is execution on saturated machines, where the JIT compilers take 30% of the replicas' CPU.
  The slowest 1% of a run end at one organization. T2's target is for 5,560 other pledges/s, which was not run.
- **50,000 rounds at one deadline did not finish** within 38 s, in one run with `--preload-rate 12000`. It acknowledged 81% of the timely pledges, and its history is unchecked.
- `troth cluster` gives each replica its own session, so Linux shares a host equally among busy and idle organizations. The last column is one run
  with `sysctl kernel.sched_autogroup_enabled=0`. Try that where replicas share a host.
