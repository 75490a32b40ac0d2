# Sixty organizations: 8157c85 against release 0.1.0

| | p99, ms | Target | 8157c85 | 5c5cb1b | Verdict |
| --- | --- | --- | --- | --- | --- |
| T1 | Deadline-to-effect | 80 | 70, 84, 79 | 222, 201, 209 | Met in two runs of three |
| | Acknowledgement | 90 | 102, 105, 110 | 141, 136, 140 | Missed |
| | A new round's first pledge | 120 | 168, 169, 163 | 607, 433, 587 | Missed |
| | CPU a pledge, mean | 8 | 23.4, 21.6, 20.3 | 21.9, 21.2, 20.3 | Missed, with no gain |
| T2 | Deadline-to-effect | 300 | 842, 960, 998 | 3,177, 2,629 | Missed |
| T5 | Gridlock, the slower group | 250 | 237, 190, 203 | | Met |
| | The `adjacent 2` chain | 500 | 283, 231, 304 | | Met |
| | All capacity contended | 250 | 782, 706, 542 | | Missed |
| T9 | 100,000 pledges/s, the slowest driver | 250 | 8,209, 807, 611 | | Missed |

## Set-up

The layout is that of [closing-trace.md](closing-trace.md#set-up): 240 replicas on 84 virtual machines (24 of 8 cores and 60 of 6), in seven sites 40 ms apart, so
13% of the pairs had no added delay. Heaps were 2.5 GB, and 4 GB on the 12 machines of the busiest organizations. Data was on ext4 with a journal, on a loop device. Traffic went through user-space tunnels
that use the machines' cores, with a round trip of 2 ms inside a site. Processors differ by up to a factor of 2. Each driver had 8 cores.

| | `troth bench ... --dir D --no-replay` |
| --- | --- |
| T1 | `steady --grid --feeds --rate 5560 --open-rounds 50000 --ramp 35 --seconds 15 --new-rounds 100 --runs 3` |
| Peak | `steady --grid --feeds --rate 556 --warmup 6 --seconds 15 --seed 7 --runs 3`, after T1 on the same replicas |
| T2 | `aligned --grid --rate 5560 --open-rounds 37500 --aligned-rounds 12500 --preload-rate 11000 --ramp 12 --warmup 4 --seconds 10`, each run after a start on empty disks |
| T5 | `gridlock --warmup 2 --runs 3` with `--pause-seconds 0`, `--adjacent 2` or `--contended 100` |
| T9 | On five drivers: `steady --grid --interface stream --batch-interval-ms 2 --rate 20000 --ramp 12 --warmup 3 --seconds 8 --runs 3 --seed N00 --start-at T1,T2,T3` |

The order was the release's T1, Peak and T2; then 8157c85's T1, Peak and T2; the release's T2; 8157c85's other two; and the rest. The release was driven by the load generator of 82e59ab with
`--new-rounds` added, whose SDK does not hedge and receives bystanders' outcomes too. Times are p50 / p99 / maximum in milliseconds. *Stolen* is the share of its time that the worst machine lost to its host. CPU is that
of the replica processes, compilers included. These are all the runs, and the history checker passed unless a row says otherwise.

## T1 and the real peak

| Workload | Build | Acknowledgement | Deadline-to-effect | Skew p99 | Deadline-to-feed | A new round's first pledge | CPU a pledge, ms | Stolen, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| T1 | Target | p99 90 | p99 80, maximum 250 | | | p99 120 | 8 | |
| | 5c5cb1b | 92 / 141 / 236 | 147 / 222 / 272 | 92 | 159 / 235 / 280 | 157 / 607 / 638 | 21.9 | 23 |
| | | 85 / 136 / 217 | 142 / 201 / 247 | 84 | 154 / 225 / 280 | 143 / 433 / 483 | 21.2 | 25 |
| | | 83 / 140 / 277 | 137 / 209 / 298 | 90 | 149 / 221 / 298 | 148 / 587 / 617 | 20.3 | 25 |
| | 8157c85 | 75 / 102 / 150 | 46 / 70 / 91 | 53 | 52 / 84 / 100 | 122 / 168 / 172 | 23.4 | 30 |
| | | 74 / 105 / 166 | 46 / 84 / 118 | 62 | 51 / 92 / 124 | 115 / 169 / 176 | 21.6 | 37 |
| | | 73 / 110 / 181 | 46 / 79 / 111 | 61 | 53 / 96 / 133 | 122 / 163 / 171 | 20.3 | 35 |
| Peak | 5c5cb1b | 70 / 103 / 139 | 111 / 142 / 150 | 55 | 114 / 144 / 151 | | 66 | 23 |
| | | 71 / 105 / 136 | 112 / 161 / 172 | 66 | 117 / 170 / 172 | | 68 | 26 |
| | | 71 / 118 / 200 | 112 / 186 / 206 | 98 | 119 / 197 / 207 | | 64 | 28 |
| | 8157c85 | 71 / 168 / 308 | 49 / 152 / 334 | 103 | 50 / 158 / 296 | | 73 | 52 |
| | | 70 / 117 / 246 | 44 / 111 / 152 | 78 | 46 / 149 / 152 | | 72 | 53 |
| | | 69 / 111 / 164 | 44 / 78 / 95 | 60 | 44 / 85 / 95 | | 70 | 27 |

Every run is valid. Neither build had an election in T1. 8157c85 had two in its first Peak run, in which one machine lost half of its time. A Peak run has 209 rounds, so its p99 is its third slowest.

- **Acknowledgement** is one round trip, three blocks (8.5 ms each in the earlier runs below), and the client's hops. The round trip of 2 ms inside an organization is in each block twice.
- **A new round's first pledge** pays one more round trip and block, because its organization must ask the home for the announcement. These rounds last a day, so their announcements are not urgent.
- **CPU did not fall.** [block-overhead.md](block-overhead.md) has the attempts. Their savings went into more blocks, and presumably into the threads and probes of faster failover.

## T2

| Build | Deadline-to-effect | Other pledges' acknowledgement | Timely pledges acknowledged | Deciding block, p50 / p99 | From there to the last participant's block, p50 | From there to the driver, p50 | CPU a pledge, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Target | p99 300, maximum 500 | p99 200 | 99.9% | | | | |
| 5c5cb1b | 1,707 / 3,177 / 3,320 | 92 / 1,596 / 2,828 | **99.51%** | 590 / 2,378 | 357 | 686 | 28 |
| | 1,662 / 2,629 / 2,629 | 86 / 1,203 / 2,053 | **99.77%** | 453 / 1,885 | 373 | 777 | 28 |
| 8157c85 | 778 / 842 / 898 | 72 / 523 / 782 | 99.945% | 47 / 278 | not traced | not traced | 27 |
| | 791 / 960 / 994 | 71 / 617 / 920 | 99.945% | 54 / 547 | 280 | 415 | 27 |
| | 901 / 998 / 1,228 | 74 / 678 / 1,085 | 99.906% | 71 / 223 | 198 | 504 | 28 |

**The bottleneck has moved from the homes to the participants.** The median round is decided after about 50 ms, and its last participant needs 700 ms more to receive, apply and report the outcome. These runs have no profile of a large participant.

No run had an election under its load. **8157c85 had 135, 116 and 57 before the load, and the release 0 and 2.** In the two runs that we inspected, they began, without any load, in the second in which we killed the previous
federation on the same machines and deleted its data, and they ended 30 s later. We assume that the machines or their disks stalled. The shorter timeouts then replace leaders although no sibling is better. The start before T5 had 113 more. Two other starts had none: in one the old processes were killed first.

## T5

Deadline-to-effect of 8157c85, without a paused organization. Every run is valid.

| Option | Rounds | Finalized | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- | --- | --- |
| `--pause-seconds 0` | 240 that need the shared capacity | 8 | 145 / 206 / 230 | 111 / 141 / 156 | 105 / 184 / 184 |
| | 240 that can do without it | 240 | 130 / 237 / 267 | 108 / 190 / 190 | 139 / 203 / 206 |
| `--adjacent 2` | 96 | 48 | 206 / 283 / 283 | 142 / 231 / 231 | 145 / 304 / 304 |
| `--contended 100` | 300 | 5, 5, 6 | 489 / 782 / 820 | 346 / 706 / 726 | 285 / 542 / 617 |

## T9

Five drivers offered 100,000 pledges/s together, after a start on empty disks. Each had its own 4,000 resources, and checked all 3.9 million pledges in the logs. Cells give the range of the drivers.

| Run | Acknowledgement p50 | Its p99 | Deadline-to-effect p50 | Its p99 | Timely pledges acknowledged, % | Drivers whose run is valid | CPU a pledge, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 197 to 298 | 3,741 to 3,892 | 961 to 1,090 | 7,657 to 8,209 | 94.3 to 95.3 | 0 | 2.9 |
| 2 | 140 to 214 | 682 to 768 | 264 to 304 | 738 to 807 | 99.68 to 99.92 | 2 | 2.6 |
| 3 | 129 to 241 | 378 to 636 | 172 to 248 | 390 to 611 | 99.66 to 99.995 | 3 | 2.5 |

- **No run is valid at all five drivers.** 8% of the pledges were refused for capacity.
- A machine with three replicas disappeared between the first run's set-up and its end. We did not cause that, and the other runs had 237 replicas. The first run had six elections, and the others none.
- In the first run the three busiest homes decided up to 8 s late. We do not know how much of that was cold code and how much the lost machine.
- In the third, the largest stage was from the deciding block to the last participant's block: 93 / 299 ms (p50 / p99). The median machine was 69% busy. Each replica collected about once a second, for 15 / 48 ms.
- The drivers are part of the tail. Four of them delayed a pledge by 107 to 496 ms in a run. The fifth, which needed half their CPU, lagged by 18 ms at most, and has the lowest latencies of runs 2 and 3.

`troth bench growth --seed N` at 9e1a636, on an overloaded machine, gives 200 simulated organizations' CPU a pledge against 60's. The target is 1.5.

| Seed | At 18,533 pledges/s | At 5,560 pledges/s | Result |
| --- | --- | --- | --- |
| 1 | 1.62 | 2.22 | Valid |
| 2 | 1.38 | 2.08 | Valid |
| 3 | 1.33 | 2.08 | Correct, but only 99.1% were accepted at the higher rate. We did not look for the cause |

Seed 3 at 8157c85 gave 1.05 and 1.66, with 99.4% accepted. Each receipt in its logs is an acceptance, so the other 124 pledges were refused by their own organizations
and not for lateness. Their error code was not recorded.

## The worst fault cells

One run of `troth bench faults load --cells '^(narrow-all|drop-inbound-peers|starved-cpu)/leader/3/' --seed 1 --interval 8 --open-rounds 50000 --no-replay`, after T5 on the same replicas. Cells give the
slowest reply / effect in ms, against a limit of 400.

| Fault of a leader of 3 | `steady` | `stampede` | `aligned` |
| --- | --- | --- | --- |
| `drop-inbound-peers` | 475 / 584 | 573 / 534 | 343 / 455 |
| `narrow-all` | 587 / 518 | 458 / 433 | 562 / 578 |
| `starved-cpu` | 474 / 394 | 494 / 368 | 445 / 481 |

Every cell misses that limit and meets the others. None of 474,992 timely pledges was late, and from 1 s into a fault the p99 was at most 1.21 times the healthy one. A link fault also hits the other replicas on its machine.

## Earlier runs

On other machines with the same layout, 4f91669 with the compiler options and the choice of worker of [block-overhead.md](block-overhead.md). Metrics were scraped during them.

| Run | Acknowledgement | Deadline-to-effect | CPU a pledge, ms | Notes |
| --- | --- | --- | --- | --- |
| T1, first | 73 / 106 / 440 | 47 / 122 / 278 | 22.9 | Valid. One election; 53% stolen |
| T1, second | 73 / 102 / 178 | 46 / 80 / 158 | 20.5 | Valid. 1.67 blocks a pledge: `wait` 2.1, `commit` 4.1, `execute` 0.4, `certify` 1.8 ms |
| 100,000/s, after those | p99 484 to 716 | p99 617 to 656 | 2.7 | Not checked. 99.1 to 99.98% in time |
| T2, after a start | 71 / 574 / 928 | 759 / 950 / 1,035 | 26 | Valid. Seven replicas were being profiled |
| 60,000/s after that; two of five drivers missed their start | p99 357 to 374 | p99 419 to 432 | 3.8 | Not checked. Verifying signatures was 21 and 28% of two organizations' CPU |

[Pacing immediate inputs](block-overhead.md#immediate-inputs-at-a-high-rate) came after these. I expected it to save 30% of the CPU at 100,000/s. The runs above show no clear gain.
