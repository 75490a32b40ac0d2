# One machine, releases 0.1.0 and 0.2.0

The first section measures 0.2.0, and the second 0.1.0. A list gives each run, and **bold** figures missed that release's target. *First* is the first
working version. [performance.md](../docs/performance.md#four-organizations-on-one-machine) has the current figures.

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

![Latency against load on one machine](../docs/images/latency-one-machine.svg)

No pledge is late up to 163,000/s in two runs, and 145,000/s in the third. The limit is the busiest organization's fold thread,
which sees half of the traffic. Below it, young collections of about 12 ms set the p99. At 556/s, an acknowledgement is three
blocks of about 3 ms, each with four network hops and a sync.
