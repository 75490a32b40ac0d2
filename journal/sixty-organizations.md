# Sixty organizations on 240 machines

The federation was measured twice: [first](#the-first-measurement) with the first working design, and then at 9333693.

| Case | Goal | First | 9333693 | Verdict |
| --- | --- | --- | --- | --- |
| 5,560 pledges/s | deadline-to-effect p99 200 ms | 232, 255, 255 ms | 195, 215, 203 ms | met in one run of three |
| | its maximum 1 s | 323 to 384 ms | 241, 301, 293 ms | met |
| | acknowledgement p99 120 ms | 151, 171, 199 ms | 135, 140, 133 ms | missed |
| 12,500 rounds close at once | p99 1 s | 3.69 s, not valid | 1.57, 1.02, 0.95 s | met in one run of three |
| | maximum 2 s | 3.82 s | 1.75, 1.07, 0.98 s | met |
| Leaders killed or paused at 5,560/s | service resumes in 1 s | not run at this rate | slowest reply 1.28, 1.12, 0.93 s | shown in one run of three; the other two are not valid |

The second measurement had more cores (752 against 656), so not all of the gain is the code's.

## Set-up

- 60 organizations of 3, 4 and 5 replicas, one replica to a virtual machine. The 3 busiest had 8 cores and a 6 GB heap, the next
  24 had 4 cores and 3 GB, and the rest 2 cores and 2 GB. Replicas ran the default options and the start-up cache, with
  `-Xms` equal to `-Xmx`. The driver had 8 cores. Processors differ by up to a factor of 2, and the worst machine of a run lost up
  to a third of its time to its host.
- Seven sites, 40 ms apart, with the seven busiest organizations in different ones. **12.9% of the pairs shared a site and had
  no added delay.** The network allows no more sites, and the kernel had no `netem`. The driver had no added delay to any site.
  Traffic went through user-space tunnels, so a round trip inside an organization took 2 ms.
- Clocks followed the driver's throughout: the measured offset had a p99 of about 1 ms, and a maximum of 4 ms.
- Every command is `troth bench ... --dir D --grid --no-replay`, so the logs were checked but not re-executed. Each began on
  empty disks, except E, which followed D. The driver ran with `-XX:+UseParallelGC -Xms26g -Xmx26g -Xmn12g`, and in E with G1.

| | Command |
| --- | --- |
| A | `steady --rate 5560 --open-rounds 50000 --ramp 35 --seconds 15 --runs 3` |
| B | `aligned --rate 5560 --open-rounds 37500 --aligned-rounds 12500 --preload-rate 11000 --ramp 12 --warmup 4 --seconds 10 --runs 3` |
| C | `steady --rate 5560 --open-rounds 50000 --ramp 25 --seconds 16 --runs 4` |
| D | `stampede --pledges 3000 --open-rounds 50000 --ramp 20 --seed 2 --setup-seconds 5` |
| E | `steady --interface stream --rate 10000 --final-rate 100000 --ramp 10 --warmup 2 --seconds 25 --seed 9 --setup-seconds 14 --drain-seconds 20` |

## Runs

These are all the runs. Times are in milliseconds, as p50 / p99 / maximum. The history checker passed in each, and no request
failed. A run is valid if 99.9% of its timely pledges were acknowledged; the others were refused as late. CPU is that of all
240 replica processes, without the tunnels.

| Run | Conditions | Acknowledgement | Deadline-to-effect | Skew p99 | Acknowledged | Valid | CPU a pledge, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A1 | | 83 / 135 / 217 | 128 / 195 / 241 | 79 | 100% | yes | 23 |
| A2 | | 78 / 140 / 223 | 131 / 215 / 301 | 97 | 100% | yes | 22 |
| A3 | | 76 / 133 / 229 | 128 / 203 / 293 | 93 | 100% | yes | 21 |
| B1 | aligned | 78 / 714 / 1,096 | 1,076 / 1,574 / 1,747 | 768 | 99.915% | yes | 31 |
| B2 | aligned | 76 / 476 / 871 | 910 / 1,023 / 1,066 | 613 | 99.975% | yes | 26 |
| B3 | aligned | 73 / 427 / 745 | 839 / 946 / 976 | 700 | 99.998% | yes | 24 |
| C1 | kill 1, pause 2, kill 3 | 79 / 602 / 1,282 | 132 / 1,090 / 1,335 | 857 | 99.897% | **no** | 25 |
| C2 | pause 1, kill 2, pause 3 | 77 / 687 / 1,125 | 129 / 927 / 1,104 | 756 | 99.810% | **no** | 23 |
| C3 | pause 4, kill 1, pause 5 | 72 / 388 / 933 | 117 / 818 / 972 | 706 | 99.905% | yes | 22 |
| C4 | lossy links | 74 / 243 / 446 | 143 / 370 / 558 | 127 | 100% | yes | 22 |
| D | two leaders killed | 77 / 850 / 952 | 214, one round | 177 | 66.1% | **no** | |
| E | rising rate | 207 / 970 / 1,847 | 7,356 / 12,607 / 13,017 | 12,458 | 97.97% | **no** | 3.9 |

- **Steady load** costs 118 to 131 cores, nearly all of it per block and per slice: at 11 times the rate (E) it cost only 236.
  The slowest pledges went from organization 53 to 6, 7 to 23 and 11 to 3. Collections took 0.1% of the time, with a median
  pause of 7 ms. Several of the slowest pledges involved organizations with a machine that lost over 20% of its time to its host.
- **Aligned deadlines** got faster with each run, probably as the closing code was compiled. A real first quarter hour is
  therefore like B1. In all three, the slowest round and the slowest pledge belonged to the busiest organization.
- **Faults** hit the leader of the numbered organization for 3 s, every 5 s. The slowest reply includes the pledge's own round
  trips and the peers' change of route, so it bounds the interruption from above. In C1 and C2 it was a pledge to organization 1,
  sent as its leader failed. The driver also lagged by up to 231 ms in C1. 91, 168 and 84 pledges became late.
- **Lossy links** were three of the 21 pairs of sites, at 70, 120 and 200 ms with 1% loss each way. An acknowledgement over the
  longest needs about 235 ms without loss, and the p99 was 243, so the [standby routes](slice-verification.md#standby-routes)
  hide nearly every loss. The first measurement had 529 ms and late pledges, perhaps on other pairs.
- **The stampede's** home lost its leader 1.25 s into the last 2 s, and the busiest participant 0.14 s later. No new leader served
  before the deadline, by the look of the 1,016 pledges that were refused as late. The round then aborted.

### Where it breaks

| Offered in E, a second | 21,000 | 29,000 | 37,000 | 48,000 | 57,000 | 66,000 | 76,000 | 84,000 | 93,000 | 99,000 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Acknowledgement p99, ms | 337 | 655 | 456 | 388 | 1,147 | 856 | 728 | 680 | 680 | 1,129 |
| Timely acknowledged, % | 99.99 | 99.44 | 99.85 | 99.98 | 99.30 | 99.11 | 99.46 | 97.47 | 99.73 | 91.15 |
| Deadline-to-effect p99, s | 3.5 | 5.9 | 10.0 | 10.8 | 12.9 | 12.3 | 10.9 | 8.8 | 6.5 | 4.1 |

Pledges were answered up to 99,000 a second, and no replica logged an election or a warning. From 57,000 on, every step had
over 0.1% late. **Deadline-to-effect was already over 3 s in the first step, and we did not establish why.** No replica's machine
was saturated on average. There are two suspects:

- The driver was 84 to 89% busy and lagged by up to 781 ms. It timestamps an effect when it receives the outcome, and it receives
  each outcome from all 60 organizations. The first measurement had a p99 of 437 ms at a steady 22,240 a second.
- The data set ran out of capacity: 29% of the pledges were refused for it, and 81% of the rounds aborted. Shared pledges on
  exhausted resources wait for one another.

A third suspect, from reading the SDK afterwards: `WatchOutcomes` has two messages outstanding, and each passes from the event
loop to an executor and back. A busy driver would take them more slowly than blocks produce them. That fits three facts.
Acknowledgements, which share the streams between organizations but not that path, stayed ten times faster; the skew was as
large as the whole delay; and the delay fell toward the end, as a queue's does when its input stops. A [smaller test](outcome-stream.md) confirmed the mechanism. Eight
organizations on one machine at 16,000 to 50,000/s, with 18% refused for capacity, had a deadline-to-effect p99 close to the
acknowledgement's (1,183 and 1,028 ms, cold and overloaded), which speaks against the second suspect.

A run with several drivers and larger resources would separate them. Until then, E is no figure for the federation's limit.

## On one machine

180 replicas with 300 MB heaps on 32 idle cores, at 556 pledges/s on the grid data, one run each. Both passed the checker, and neither is valid.

| Build | Settings | Acknowledgement p99 | Late | CPU a pledge | Waiting for the host's CPUs |
| --- | --- | --- | --- | --- | --- |
| 4fb6287 | 40 ms blocks, 15 s of ramp | 2.7 s | 44% | 51 ms | 403 s |
| 06082b5 | 80 ms blocks, the first compiler only, 30 s of ramp | 17.3 s | All | 44 ms | 1,233 s |

I expected that leaving out the optimizing compiler would free enough CPU. The machine stayed saturated. On separate machines the
same federation uses about 120 cores at ten times this rate, nearly all per block and per slice.

## Where a block's time goes

A build with timestamps at each stage, on 18 organizations and 72 machines at 3,500 pledges/s (cd22e7d). Median milliseconds
on the leader, with p99 in parentheses:

| Stage | 8 cores | 4 cores | 2 cores |
| --- | --- | --- | --- |
| A slice waits for the next block | 1.7 (4.6) | 2.0 (5.5) | 2.6 (9.0) |
| Raft commits it | 2.9 (7.3) | 3.6 (7.8) | 4.8 (13.9) |
| Prepare, fold and seal | 0.7 | 0.5 | 0.6 |
| A majority's signatures arrive | 2.0 (5.2) | 2.8 (6.7) | 3.3 (10.1) |

A block takes 7 to 11 ms, where it took 15. It has two round trips inside the organization, which are 4 ms on this network, and
execution is under a tenth of it. So what is left of the acknowledgement's miss is network rounds and small machines, and not the
actors. Reasoning: on a network with 0.2 ms round trips its three blocks would take 11 ms less.

The same cluster compared collectors, one series each. Steady figures are from a series' second run. Aligned is 9,400 rounds.

| Build and options | Acknowledgement p99 | Deadline-to-effect p99 | Aligned p99 | Median pause |
| --- | --- | --- | --- | --- |
| ffdf345, G1 with a growing heap (aligned run profiled) | 124 | 186 | 2,387 | 15 |
| ffdf345, G1, `-Xms2500m -Xmn1500m` touched at start; also CUBIC and standby routes | 149 | 262 | 1,129 | 120 |
| cd22e7d, G1 with a growing heap | 117 | 177 | 1,476 | 15 |
| cd22e7d, generational Shenandoah, `-Xms2g` of 4 to 8 GB | 429 | 710 | 1,793 | 2 |

I expected a concurrent collector to win. Its stalls were not safepoints, and the first touch of new memory is my untested
explanation. The run with ZGC was lost to a mistyped option. A small young generation in a heap that never grows is the compromise.

## The first measurement

Every earlier figure came from one machine, with no network delay. This section describes the builds of that time.

| Case | Goal | Measured | Verdict |
| --- | --- | --- | --- |
| 5,560 pledges/s | deadline-to-effect p99 200 ms | 232, 255, 255 ms | missed |
| | its maximum 1 s | 323 to 384 ms | met |
| | acknowledgement p99 120 ms | 151, 171, 199 ms | missed |
| 12,500 rounds close at once | p99 1 s, maximum 2 s | 3.69 s, 3.82 s (one run) | missed |
| A leader is killed or paused | service resumes in 1 s | slowest reply 987 ms (six faults, one run) | met, with no margin |

### Set-up

- 60 organizations of 3, 4 and 5 replicas, one replica to a virtual machine. The first 21 organizations had 4 cores and an
  8 GB heap limit, the others 2 cores and 4 GB. The driver had 8 cores (AMD EPYC). Processors differ between machines by up
  to a factor of 2, and in the runs that we inspected, the worst machine lost up to 51% of its time to its host.
- Seven sites, 40 ms round trip apart, each organization inside one. **About a seventh of the pairs therefore had no added
  delay.** The driver had none to any site. Traffic went through user-space tunnels, which use the machines' cores and give
  a round trip of about 2 ms at best. An `fsync` takes under 1 ms on these disks.
- Clocks were 26 ms behind to 42 ms ahead of the driver's, which would have gone straight into deadline-to-effect. They were
  set before runs 3 and 7. In the nine minutes between, the median one drifted by 4 ms and the worst by 18 ms, so later runs
  have an error of that order.
- Every run is `troth bench WORKLOAD --dir D --grid --no-replay`: 4,000 agents with their own tokens, over unary gRPC (but run 13).
  Runs 1, 3 and 7 started on empty disks and added `--open-rounds 50000`. Those rounds stayed open for the following runs,
  whose checks read the whole history again. The logs were checked, but not re-executed.

### Runs

Times are in milliseconds, as p50 / p99 / maximum. Run 2 was stopped during its set-up, because it overlapped run 1's check.

Build A is 1932ca4 with the client fix of 48ca636 and `min_block_interval` 10 ms. Build B is b8777a4 with the default of 5 ms.

| Run | Build | Options (`steady` unless named) | Acknowledgement | Deadline-to-effect | Skew p99 | Timely acknowledged | Checker |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 067fb4b | `--rate 556 --ramp 15 --seconds 20` | lost | lost | | | could not read the logs |
| 3 | A | `--rate 556 --ramp 12 --seconds 15` | 89 / 134 / 209 | 140 / 227 / 278 | 81 | 100% | passed |
| 4 | A | `--rate 5560 --ramp 25 --seconds 20` | 107 / 2,035 / 2,360 | 178 / 2,092 / 2,225 | 1,975 | **96.0%** | passed |
| 5 | A | `--rate 5560 --ramp 12 --warmup 5 --seconds 20 --seed 2` | 95 / 156 / 332 | 149 / 240 / 347 | 106 | 100% | passed |
| 6 | A | `--rate 556 --warmup 3 --seconds 45 --seed 3`, six faults | 84 / 468 / 987 | 142 / 835 / 961 | 711 | 99.92% | passed |
| 7 | B | as run 4 | 97 / 171 / 351 | 163 / 255 / 323 | 114 | 100% | passed |
| 8 | B | as run 5 | 89 / 199 / 332 | 148 / 255 / 384 | 108 | 100% | passed |
| 9 | B | `aligned --rate 5560 --aligned-rounds 12500 --preload-rate 8000 --warmup 5 --seconds 16` | 87 / 1,701 / 2,788 | 1,671 / 3,687 / 3,823 | 1,796 | **99.02%** | passed |
| 10 | B | `--rate 5560 --ramp 10 --warmup 15 --seconds 30 --seed 3` | 87 / 151 / 312 | 143 / 232 / 326 | 99 | 100% | passed |
| 11 | B | `--rate 11120 --ramp 12 --warmup 6 --seconds 15 --seed 4` | 118 / 231 / 432 | 186 / 364 / 466 | 210 | 100% | passed |
| 12 | B | `--rate 5560 --ramp 8 --warmup 5 --seconds 15 --seed 5`, lossy links | 95 / 529 / 1,100 | 180 / 721 / 984 | 402 | **99.79%** | passed |
| 13 | B | `--rate 22240 --interface stream --ramp 10 --warmup 4 --seconds 10 --seed 6 --drain-seconds 15` | 120 / 266 / 466 | 185 / 437 / 622 | 232 | 99.999% | passed |

A run with less than 99.9% acknowledged is not valid; the missing pledges were refused as late. No request failed.

- **Run 6** killed or paused a leader for 3 s, every 6 s, in the four busiest organizations: kill 1, pause 2, kill 3, pause 4,
  pause 1, kill 2. The slowest replies were 987 ms after a pause and 974 ms after a kill. They bound the interruption from
  above, since they include the pledge's own round trip. 21 pledges arrived late.
- **Run 12** put three of the 21 pairs of sites at 70, 120 and 200 ms, with 1% loss each way. A steady round gets pledges until
  250 ms before its deadline, so a retransmission on the longest link is enough to make one late.
- **Run 13** used streams, to spare the driver. The resources ran out of capacity for 11% of its pledges, which are cheaper
  to refuse than to accept, so 19,543 a second were acknowledged. **We did not find the rate that breaks it.**
- During run 12's check, the machine of org-51's leader disappeared. We did not cause that and do not know its cause; its heap
  was 150 MB three minutes earlier. Run 13 therefore had 239 replicas.

### What failed

**The client downloaded the logs for ever (run 1).** The driver received 18 GB for about 0.6 GB of archives, then timed out.
A status probe's answer queues behind an 8 MB page on the same connection. The probe failed, the client moved to another
replica, and the page started again. Loopback had always been fast enough to hide this, and any auditor on a slow link would
have met it. Each received byte now counts as progress, and the next check took 36 s. `TrothClientTest` reproduces the bug
through a throttled proxy. The benchmark now also prints its figures before the check, because run 1 lost them.

**The driver stalled for 2 s (run 4).** `dispatch_lag_max_ms` was 2,057. The stall fell inside the first ZGC cycle under load,
which took 3.4 s for 2.6 GB. We did not find the mechanism. From run 5 the driver had a young generation larger than a run's
allocation, and its lag stayed under 55 ms up to 11,120 pledges/s:
`TROTH_JAVA_OPTIONS="-XX:-UseZGC -XX:+UseParallelGC -Xms26g -Xmx26g -Xmn12g -XX:+UseTransparentHugePages"`, with a common pool
of 15 threads for the checker.

**Cold replicas lose their leaders.** In the first seconds of creating 4,000 resources, followers logged 43 and 34 heartbeat
timeouts (400 ms) in two starts. Build B logged no false one after that, not even in run 9.

### Where the time goes

#### Steady load

The latency is not a matter of throughput: a tenth of the load gave nearly the same figures (run 3), and the median machine was
28 to 43% busy at the full load. A median acknowledgement of 87 ms is one round trip and three blocks in sequence (hold, accept,
record the answer), so about 15 ms a block, with the client's hop and the forwarding to the leader. Deadline-to-effect is 1.5
round trips and four blocks. The tail adds the slowest of up to 60 organizations.

CPU samples of the busiest organization during run 4's ramp:

| Share | Leader | Follower with no clients |
| --- | --- | --- |
| Verifying slices, mostly Ed25519 (`peer-receive` and `prepare` threads) | 26% | 38% |
| C2 compiler | 20% | 18% |
| Peer and group network | 13% | 10% |
| Fold | 4% | 7% |

A slice usually carries few messages and always costs a certificate, so signatures, not the actors, are the largest cost of a
wide federation. On 2-core replicas the compiler took 24 to 45%, two minutes after their start. Reasoning, from what coincided
with the tail: collections of 15 to 70 ms, compilation (run 8's acknowledgement p99 fell from 266 to 137 ms within 20 s) and
stolen time. We did not separate the three.

We expected 5 ms blocks to beat 10 ms. The median gained 6 ms (runs 5 and 8, with other changes between the builds), and the
p99 gained nothing.

#### Aligned deadlines

Homes follow Zipf's law, so one organization closes a fifth of the 12,500 rounds, on 4 cores. Its leader was 86 to 95% busy
for four seconds. We expected the fold to be the limit, but it had 9% of the samples:

| Cost in that leader | Share of 8 s of samples |
| --- | --- |
| Receiving and verifying slices | 23% |
| G1, in named threads | 16% |
| C2 compiler | 11% |
| Fold, and encoding | 9% and 4% |
| Checkpoints | 7% |

**Eight young collections paused it for 0.89 s of the 3.8 s**, 73 to 190 ms each against a goal of 15 ms, while the heap grew from
1.9 to 4.9 GB. The home's own outcome was as late as the effects (p99 3,592 against 3,687 ms), so the limit is that one home.
The ordinary rounds waited with the aligned ones (p99 2.9 s), and 856 new pledges were refused as late. Three replicas were being
profiled during this run.

### Not tried at that time

- More than 4 cores for the busiest organization, and a heap that is committed and touched at start. G1 had shrunk one
  small replica's heap to 150 MB.
- Verifying a block's certificates in parallel, or in one Ed25519 batch.
- Letting new pledges pass a backlog of closing messages in the same stream, which its order forbids today.
- The JVM options of d27733a (less inlining, more collector threads), which came after build B.
