# One machine, builds before release 0.4.0

These figures are of 0.1.0, against its own targets, unless they name a commit. *First* is the first version that was measured.
[performance.md](../docs/performance.md) has the current figures.

## The stampede at 3df3fa17

Before large rounds were solved beside the fold, 500,000 pledges on a new cluster gave effects at 892, 1,029 and 752 ms, with 1.4, 4.5 and 1.1% late.
Release 0.3.0 gave 807, 690 and 1,257 ms, with 37.6, 22.6 and 14.5% late.

## Four organizations on one machine

Twelve replicas and the load generator on a 32-vCPU AMD EPYC virtual machine that ran nothing else. Release 0.3.0 (843f1749) and
a70b9c19 ran these commands alternately, 0.3.0 first, each on a new cluster and under `timeout 130`. The third series of 0.3.0 was skipped for time.
Commit a70b9c19 precedes the [checkpoint jitter and larger young generation](checkpoint-tail.md) and a stricter rule for clock samples.

```sh
./troth bench steady --grid --rate 5560 --ramp 10 --warmup 8 --seconds 8 --no-replay
./troth bench steady --heap 4g --rate 70000 --ramp 25 --warmup 2 --seconds 8 --setup-seconds 4 --batch-interval-ms 2 --no-replay
./troth bench aligned --heap 4g --grid --rate 5560 --aligned-rounds 5000 --preload-rate 20000 --ramp 8 --warmup 2 --seconds 8 --no-replay
```

| | Workload | Measure, ms | Target | a70b9c19 | 0.3.0 | PostgreSQL |
| --- | --- | --- | --- | --- | --- | --- |
| T3 | 5,560 pledges/s | Deadline-to-effect p50 | | 36.5, 10.5, 18.1 | 22.7, 40.3 | |
| | | Its p99 | Twice PostgreSQL's | **104.5, 44.0, 57.5** | 68.4, 143.3 | 8, 10, 8 |
| | | Its maximum | | 129, 65, 77 | 89, 174 | |
| | | Acknowledgement p99 | | 99, 39, 55 | 73, 129 | 10, 11, 9 |
| | | Server CPU a pledge | Half of PostgreSQL's | **3.15, 2.68, 2.94** | 3.01, 2.91 | 1.0 |
| | | Stored a pledge, B | | 1,793, 1,879, 1,853 | 1,674, 1,648 | |
| T3 | 70,000 pledges/s | Deadline-to-effect p50 | | 83, 25, 30 | 49, 122 | |
| | | Its p99 | | 288, 71, 127 | 185, 381 | |
| | | Its maximum | | 390, 101, 192 | 267, 485 | |
| | | Acknowledgement p99 | 100, at 3x PostgreSQL's rate | **363**, 90, **162** | 166, 391 | 98, 152, 58 |
| | | Server CPU a pledge, µs | Half of PostgreSQL's | **294, 236, 245** | 279, 289 | 145, 145, 135 |
| | | Stored a pledge, B | | 698, 705, 692 | 676, 660 | |
| T2 | 5,000 rounds close at once | Deadline-to-effect p50 | | 361, 253, 276 | 2,139, 1,897 | |
| | | Its p99 | 250 | **418, 344, 341** | 4,097, 3,152 | |
| | | Its maximum | | 478, 366, 373 | 4,097, 3,218 | |
| | | Acknowledgement p99 | | 382, 275, 317 | 2,126, 1,738 | |
| | | Server CPU a pledge | | 3.20, 2.83, 3.04 | 3.57, 3.68 | |
| | | Timely pledges acknowledged, % | 99.9 | 99.99, 100, 100 | 98.38, 98.75 (not valid) | |
| | Whole series | Wait for the host's CPUs, s | | 356, 128, 216 | 141, 216 | |

- **The first run of a70b9c19 at 70,000/s is unchecked:** the timeout expired during its history check. The third reported `correct` and `valid`,
  but timed out before it exited. All other runs passed the checker. Every `steady` run acknowledged all timely pledges.
- **The host was contended,** and the `steady` ranges of the two builds overlap, so only the gain at a common deadline is established. With less
  contention, 0.3.0 had a p99 of 1,888, 2,480 and 1,666 ms there, and of 66, 72 and 49 ms at 5,560/s.
- The benchmark waits for each replica's [warm-up](warm-up.md), which 0.3.0 lacks. A command took 97 s or more, against 50 to 82 s.
- [PostgreSQL](../tools/postgres-baseline/README.md) was measured in that earlier series, on another 32-vCPU machine. It carries about 70,000/s,
  as Troth does here, so these runs **miss three times its rate**.

The highest rate and the stampede (T4: 500,000 pledges with under 1% late, and effects within 250 ms) were not measured in this series.
The [journal](one-machine-earlier-releases.md) has them for release 0.1.0.

## Contention, recovery and storage in 0.1.0

A 32-vCPU machine, of which T5 had 12 cores.

| | Command | Target | Measured | First |
| --- | --- | --- | --- | --- |
| T5 | `troth bench gridlock --warmup 12`: slowest outcome that can do without the paused organization | `grace` + 1 s = 4 s | 3.01, 3.01, 3.01 s, and no avoidable abort | 3.0 s |
| | The same: deadline-to-effect p99 of untouched rounds | Unchanged | 81, 96, 91 ms; with `--pause-seconds 0`, 148, 140, 161 | |
| T7 | `troth bench recovery replica` at 5,560 pledges/s, after 12.8 million events | 5 s | 3.9, 3.8, 3.7 s | 4.0 to 5.7 |
| | `troth bench recovery organization`, likewise | 5 s | 3.6, 3.2, 3.4 s | 3.3 to 5.8 |
| T8 | Stored per pledge per replica at 120,000/s | 1 KB | 465, 464, 463 B | 820 |
| | The same at 556/s | 1 KB | **2.7 KB** in each run | 3.2 KB |

At 556/s most blocks hold one input, so signatures and hashes dominate what is stored; `min_block_interval` trades that against latency.

## Other paths

`PYTHONPATH=python ./troth bench paths --python python3`, with two organizations on the idle 32-vCPU machine. Each cell is the range
of three runs.

| Pledges | gRPC stream | Unary gRPC | HTTP/JSON |
| --- | --- | --- | --- |
| Highest rate a second | 93,000 to 99,000 | 35,000 to 36,000 | 19,000 to 22,000 |
| Server CPU a pledge at that rate, µs | 80 to 85 | 152 to 157 | 206 to 222 |
| Acknowledgement p99 at 556/s, ms | 31 to 41 | 24 to 36 | 20 to 23 |
| The same at 5,560/s | 20 to 23 | 18 | 18 to 21 |

| Median, ms, by pledges in the round | 300 | 3,000 | 100,000 |
| --- | --- | --- | --- |
| Read an open round, all pages | 7 to 9 | 9 to 11 | 233 to 242 |
| Read one pledge | 0.9 to 1.2 | 0.8 to 0.9 | 0.7 to 0.9 |
| Read the resource that holds them all | 1.5 to 2.4 | 2.3 to 2.7 | 1.8 to 2.5 |
| Deadline until the feed returns the first effect | 55 to 63 | 67 to 131 | 464 to 608 |
| Read all of its effects | 1.6 to 1.8 | 5 to 6 | 169 to 177 |
| Export its bundle over HTTP | 8 to 9 | 25 to 26 | 599 to 675 |

While a client reads the largest round in a loop, the stream's p99 at 556/s is 18 to 23 ms. Listing 50,000 rounds takes 159 to
214 ms. A pledge through the Python client takes 14 to 15 ms, on 20 cores. In one run each of the executor
alone, a dependency chain of 100,000 pledges closed in 315 ms, and one of 600,000 in 1.7 s. On a resource with 10,000 or
100,000 live pledges, admitting another took under 15 µs.

## Roofline

These are estimates from unit costs: 65 ns a SHA-256 compression, 10 µs a signature, 35 µs a verification, 50 µs a lone
TLS frame, and 0.2 ms a sync.

| Cost, over the 3 replicas of each side | Work | Floor | Measured |
| --- | --- | --- | --- |
| A pledge | Hashing 5 µs, encoding 7, actor state 6, state store 6, compression and I/O 8, API 5 | 37 µs | 120 µs at 163,000/s, with its share of the blocks |
| A block, 4 organizations | 3 signatures, up to 21 verifications, 14 frames, 3 syncs | 1.7 ms | 5 to 7 ms |
| A slice, at its receiver | 2 or 3 verifications on each of 3 to 5 replicas | 0.2 to 0.5 ms | |
| A pledge, 60 organizations at 5,560/s | 1.8 blocks, 3 slices, 5.7 messages, 12 KB of archive before compression | 4 ms | 16 to 17 ms at 0b25aed7, with 3 or 5 replicas |
| Acknowledgement | 1 round trip and 3 blocks of 2 local round trips | 40 ms + 3 x 4 ms | p50 76 to 83 ms |
| Deadline-to-effect, version 2 | 1 one-way trip and 2 blocks | 20 ms + 2 x 4 ms | p50 55 to 67 ms |

The fold takes about 10 µs for both sides of a pledge. That caps four organizations at about 200,000 pledges/s, however many
cores there are.

## Leader failure

Four organizations of 3 on the idle 32-vCPU machine. Each run has three faults, and all runs were `valid`.

```sh
./troth bench failover --rate 5560 --fault kill --warmup 10 --seconds 32 --no-replay
```

| | Leader | Target | Service resumes, ms | Slowest reply, ms | Timely pledges acknowledged, % |
| --- | --- | --- | --- | --- | --- |
| T6 | Killed | 1,000 | 110, 92, 97 | 163, 136, 149 | 100, 100, 100 |
| | Paused | 1,000 | 474, 470, 472 | 574, 594, 593 | 99.96, 99.95, 99.95 |

Followers notice a killed process by its closed connections. A pause, a power loss or a partition takes the 400 ms timeout.
Such a failure just before a deadline costs pledges: with 60 organizations, a home whose leader failed 0.75 s before it refused a third
of a stampede as late, and the round aborted.

## Growth

`./troth bench growth` compares 200 organizations and 100,000 agents with T1's federation, in a
[shortened simulation](../testtools/README.md#growth). Seeds 1 to 3, on a busy machine:

| | Per pledge | Target | At 18,533 pledges/s | At 5,560 pledges/s |
| --- | --- | --- | --- | --- |
| T9 | CPU, against T1's 3.0 to 3.3 ms | 2x | 1.59, 1.34, 1.42x | **2.08**, 1.72, 1.88x |

Messages grow by 2.2 to 2.3 times, because a round without an `audience` is announced to every organization. Heartbeats grow
with the square of the federation.

## Soak

**Release 0.1.0; not repeated.** Four organizations of 3 on 12 cores, for 30 minutes at 5,560 pledges/s, while other work used the rest of the machine. The
checker passed on 10.9 million pledges, and 99.999% of the timely ones were acknowledged.

```sh
./troth bench steady --heap 2g --grid --batch --open-rounds 50000 --rate 5560 --ramp 30 --warmup 150 --seconds 1800 \
    --delivery-delay 2m
```

| Minutes | 0 to 3 | 6 to 9 | 12 to 15 | 18 to 21 | 27 to 30 |
| --- | --- | --- | --- | --- | --- |
| Acknowledgement p99, ms | 122 | 119 | 85 | 88 | 57 |
| Deadline-to-effect p99, ms | 176 | 173 | 117 | 123 | 80 |
| Server CPU a pledge, ms | 1.67 | 1.72 | 1.69 | 1.67 | 1.69 |
| Least heap after a collection in the busiest organization, MiB | 285 | 251 | 277 | 274 | 268 |
| Resident memory of the largest replica, MiB | 2,375 | 2,394 | 2,413 | 2,429 | 2,451 |

The live heap is flat. Resident memory rose by 3%. The mapped name index accounts for about 10 bytes a pledge, which the kernel
can evict, and RocksDB's cache fills up to 128 MiB; the two were not measured apart. A pledge took 690 bytes of disk.
