# Figures of earlier builds

The first two sections measure d79b43c, the first build with rules version 2. The others measure release 0.1.0 against the targets of its time. A list
gives each run, **bold** figures missed their target, and *First* is the first version that was measured.

## Sixty organizations on separate machines

240 replicas on 84 virtual machines of 6 or 8 cores, with 4,000 agents and 50,000 open rounds. Organizations are 40 ms apart, except
for 13% of the pairs, which share a site. A round trip inside an organization takes 2 ms. Processors differ by up to a factor of 2, and
the worst machine of a run lost 12 to 41% of its time to its host. Both builds ran on the same machines, 0.1.0 first.

```sh
./troth bench steady --dir D --grid --no-replay --feeds --rate 5560 --open-rounds 50000 --ramp 35 --seconds 15 --runs 3
./troth bench steady --dir D --grid --no-replay --feeds --rate 556 --seconds 15 --runs 3
./troth bench aligned --dir D --grid --no-replay --rate 5560 --open-rounds 37500 --aligned-rounds 12500 --preload-rate 11000 \
    --ramp 12 --warmup 4 --seconds 10 --runs 3
```

| | Workload | Measure, ms | Target | Floor | Measured | 0.1.0 |
| --- | --- | --- | --- | --- | --- | --- |
| T1 | 5,560 pledges/s | Deadline-to-effect p99 | 80 | 28 | **112, 105, 100** | 225, 182, 201 |
| | | Its maximum | 250 | | 164, 202, 135 | 282, 208, 252 |
| | | First-to-last effect skew, p99 | | | 81, 80, 70 | 95, 70, 97 |
| | | Until the feed returns the effect, p99 | | | 138, 122, 124 | 258, 199, 233 |
| | | Acknowledgement p99 | 90 | 52 | **136, 120, 112** | 160, 124, 126 |
| | | CPU a pledge, over all replicas | 8 | 4 | **24.0, 23.4, 21.8** | 21.7, 21.5, 20.5 |
| | 556 pledges/s | Deadline-to-effect p99, of 209 rounds | | | 71, 67, 77 | 190, 175, 159 (not checked) |
| T2 | 12,500 rounds close at once | Deadline-to-effect p99 | 300 | | **2,490, 1,888, 1,171** | 1,603, 1,209, 991 |
| | | Its maximum | 500 | | **2,649, 1,960, 1,309** | 1,721, 1,235, 1,068 |
| | | Acknowledgement p99 | 200 | | **1,313, 835, 585** | 828, 547, 456 |
| | | Timely pledges acknowledged, % | 99.9 | | **99.53, 99.87**, 99.95 | **99.89**, 99.95, 99.99 |

- **T1.** Closing is one one-way trip and two blocks of about 10 ms, of which the second is the slowest of about 20 organizations.
  Nearly all of the CPU is per block.
- **T2** is limited by the busiest home, which closes a fifth of the rounds. It falls more than 1 s behind, finds its answers stale, and
  asks again. The first run after a start is the slowest. A run below 99.9% is not valid.

Sixty organizations do not fit one 32-core machine, and the federation's highest rate has not been established.

## High rates under rules version 2

Four organizations of 3 and the load generator on an idle 32-vCPU AMD EPYC virtual machine, with the first command of the next section.

| Pledges/s | Acknowledgement p99, ms | Deadline-to-effect p99, ms | Timely acknowledged, % | CPU a pledge, µs | Stored a pledge, B |
| --- | --- | --- | --- | --- | --- |
| 120,000 | **2,131, 824, 607** | 3,761, 749, 491 | **94.6, 99.80**, 99.95 | 192, 189, 186 | 625, 618, 627 |
| The same with 0.1.0, on another machine of that kind | 158, 111, 125 | 204, 139, 157 | 100 | 158, 144, 148 | 469 |

The hashes of version 2 and its digest of the whole state cost about a quarter more CPU and a third more disk at this rate, which the
machine no longer carries. At 50,000/s the acknowledgement p99 is 65, 58 and 60 ms. On the grid data at 5,560/s, version 2 costs 5% more of each.

## Four organizations on one machine

Twelve replicas and the load generator on an otherwise idle 32-vCPU AMD EPYC virtual machine, alternating with the
baseline: one PostgreSQL 15 primary and two quorum standbys per organization. The baseline batches its statements, every 10 ms
on two connections at high rates. The machine's memory was written once beforehand, because a page's first use is slow there.

```sh
./troth bench steady --heap 4g --rate 120000 --ramp 35 --warmup 2 --seconds 8 --setup-seconds 4 --batch-interval-ms 2
./troth bench steady --heap 4g --rate 20000 --final-rate 200000 --ramp 15 --warmup 2 --seconds 40 --setup-seconds 4 \
    --batch-interval-ms 2 >>Troth.jsonl
./troth bench steady --rate 556 --warmup 25 --seconds 8
./troth bench stampede --heap 4g --pledges 300000 --rate 60000 --ramp 25 --warmup 2 --setup-seconds 4
tools/plot-latency Troth.jsonl --output latency.svg
```

| | Measure | Target | Troth | PostgreSQL | First |
| --- | --- | --- | --- | --- | --- |
| T3 | Highest rate with an acknowledgement p99 of 100 ms | 3x | **108,000, 108,000, 38,000** | 60,000, 70,000, 70,000 | Under 60,000 |
| | That p99 at a constant rate, ms | | 120,000/s: 137, 196, 262 | 70,000/s: 116, 72, 99 | 60,000/s: 3,802 |
| | Server CPU a pledge at that rate, µs | Half | **152, 153, 157** | 150, 142, 147 | 430 |
| | Acknowledgement p99 at 556/s, ms | The same | **17.5, 16.3, 20.1** | 6.1, 5.5, 6.0 | 39 |
| | Server CPU a pledge at 556/s, ms | | 10.1, 9.6, 11.7 | 2.6, 2.3, 2.6 | 21.7 |
| T4 | Late in a round's last 2 s, % | Under 1 at 2x | 300,000: 0.34, 0.53, 0.66 | 150,000: 0.39, 0.50, 4.1; 175,000: 12, 8.4, 21 | 100,000: 3.4 |
| | That round's deadline-to-effect, ms | | 498, 441, 615 | 366, 380, 431 | 905 |
| | Conflicts and retries among 3,000 | 0 | 0, 0, 0 | | |

Troth's highest rates are read from the rising runs, whose steps are 18,000/s apart. Its third series waited four to nine times
as long for the host's CPUs as the others. A stampede sends until the deadline itself, so some pledges are always late, and its
report is not `valid`. In seven runs without the baseline, 0.45 to 0.90% of 300,000 were late in six, and **1.17%** in one that waited for the host.

![Latency against load on one machine](latency-one-machine.svg)

No pledge is late up to 163,000/s in two runs, and 145,000/s in the third. The limit is the busiest organization's fold thread,
which sees half of the traffic. Below it, young collections of about 12 ms set the p99. At 556/s, an acknowledgement is three
blocks of about 3 ms, each with four network hops and a sync.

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

## Faults, recovery and audit

A 32-vCPU machine, of which T5 had 12 cores. The history has 12.8 million events and 50,000 open rounds; [testing.md](../docs/testing.md#recovery-time) has the
set-up.

| | Command | Target | Measured | First |
| --- | --- | --- | --- | --- |
| T5 | `troth bench gridlock --warmup 12`: slowest outcome that can do without the paused organization | `grace` + 1 s = 4 s | 3.01, 3.01, 3.01 s, and no avoidable abort | 3.0 s |
| | The same: deadline-to-effect p99 of untouched rounds | Unchanged | 81, 96, 91 ms; with `--pause-seconds 0`, 148, 140, 161 | |
| T7 | `troth bench recovery replica`, until a write is certified | 5 s | 2.1, 1.7, 1.8 s | 4.2 to 4.6 |
| | The same at 5,560 pledges/s | 5 s | 3.9, 3.8, 3.7 s | 4.0 to 5.7 |
| | `troth bench recovery organization` at 5,560 pledges/s | 5 s | 3.6, 3.2, 3.4 s | 3.3 to 5.8 |
| | `troth bench recovery backlog`, 600,000 messages | 5 s | 1.9, 3.1, 1.7 s | 3.2 to 5.1 |
| | `troth bench recovery empty_disk`; linear in history | | 36, 37, 34 s | 39 to 40 |
| T8 | `troth audit export`, then `verify`, 299 pledges | 1 s | **1.69, 1.59, 1.69 s** | 6.0 to 6.4 |
| | `troth audit replay`, events/s | 500,000 | 702,000, 605,000, 564,000 | 90,000 |
| | Stored per pledge per replica at 120,000/s | 1 KB | 465, 464, 463 B | 820 |
| | The same at 556/s | 1 KB | **2.7 KB** in each run | 3.2 KB |

Export and verification start two JVMs, which spend much of the time initializing libraries. At 556/s most blocks hold one
input, so signatures and hashes dominate what is stored; `min_block_interval` trades that against latency. A backlog drains
more slowly on fewer cores: 5 to 6.5 s with both organizations on 8.

## Soak

Four organizations of 3 on 12 cores, for 30 minutes at 5,560 pledges/s, while other work used the rest of the machine. The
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

## Growth

`./troth bench growth` compares 200 organizations and 100,000 agents with T1's federation, in a
[shortened simulation](../docs/testing.md#growth). Seeds 1 to 3, on a busy machine:

| | Per pledge | Target | At 18,533 pledges/s | At 5,560 pledges/s |
| --- | --- | --- | --- | --- |
| T9 | CPU, against T1's 3.0 to 3.3 ms | 2x | 1.59, 1.34, 1.42x | **2.08**, 1.72, 1.88x |

Messages grow by 2.2 to 2.3 times, because a round without an `audience` is announced to every organization. Heartbeats grow
with the square of the federation.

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
