# Sixty organizations on 240 machines

## The question

Every earlier figure came from one machine, with no network delay. The goals are for a real federation:

| Case | Goal | Measured | Verdict |
| --- | --- | --- | --- |
| 5,560 pledges/s | deadline-to-effect p99 200 ms | 232, 255, 255 ms | missed |
| | its maximum 1 s | 323 to 384 ms | met |
| | acknowledgement p99 120 ms | 151, 171, 199 ms | missed |
| 12,500 rounds close at once | p99 1 s, maximum 2 s | 3.69 s, 3.82 s (one run) | missed |
| A leader is killed or paused | service resumes in 1 s | slowest reply 987 ms (six faults, one run) | met, with no margin |

## Set-up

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

## Runs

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

## What failed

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

## Where the time goes

### Steady load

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

### Aligned deadlines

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

## Not tried

- More than 4 cores for the busiest organization, and a heap that is committed and touched at start. G1 had shrunk one
  small replica's heap to 150 MB.
- Verifying a block's certificates in parallel, or in one Ed25519 batch.
- Letting new pledges pass a backlog of closing messages in the same stream, which its order forbids today.
- The JVM options of d27733a (less inlining, more collector threads), which came after build B.
