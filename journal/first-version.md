# The first working version, and the baseline

**The first working version is commit `d9ccdd4`.** It clears rounds end to end on real processes, and nothing in it was
tuned. Later versions are measured against it.

## T3 and T4

An idle 32-vCPU AMD EPYC virtual machine, 4 organizations of 3, one run each, Troth and PostgreSQL in the same sitting.
Steady runs had 10 s of warm-up and 8 s measured. The checker passed in every run shown.

| Workload | System | Acknowledged/s | Ack p50 / p99, ms | Effect p99, ms | Late | Server CPU a pledge |
| --- | --- | --- | --- | --- | --- | --- |
| Steady, 556/s | Troth | 523 | 23.5 / 39.1 | 54 | 0 | 21.7 ms |
| Steady, 60,000/s | Troth | 32,339 | 897 / 3,802 | 1,934 | 135,135 | 0.43 ms |
| | PostgreSQL | 58,460 | 28.8 / 57.6 | 40 | 0 | 0.13 ms |
| Stampede, 3,000 | Troth | 1,457 | 26.7 / 40.5 | 132 | 15 | 10.5 ms |
| Stampede, 100,000 | Troth | 41,745 | 145 / 388 | 905 | 3,356 | 0.69 ms |
| | PostgreSQL | 47,100 | 23.3 / 68.0 | 299 | 285 | 0.11 ms |

A run of Troth at 30,000/s gave no figure: it fell behind, and had not finished its check at the 100 s limit. The likely cause
is the hanging gRPC response in [load-generator.md](load-generator.md). The stampede's pledges are sent until the deadline
itself, so a few are always late, for either system.

## The baseline's limit

One run each on a machine of the same kind, with batching. Its first run on a fresh machine was poor both times that we
looked, at rates that it carried later.

| Workload | Settings tried | Result |
| --- | --- | --- |
| 556/s | No batch interval | Ack p50 3.1, p99 5.6 ms; 2.4 ms of CPU a pledge |
| 60,000/s, the machine's first run | 10 ms batches | Collapsed: p99 1,375 ms |
| 75,000/s | 10 ms batches | 72,437/s, p99 125 ms |
| 90,000 to 180,000/s, eight runs | 10 or 20 ms batches, 1 to 8 connections a stage | All collapsed, at 34,000 to 71,000/s |
| Stampede, 100,000 and 150,000 | 1 and 2 connections | 0.4% and 0.75% late |
| Stampede, 200,000 to 400,000, four runs | 1 to 8 connections | 49% or more late |

So its limit is 60,000 to 70,000 pledges/s at a p99 of 100 ms, and a stampede of 150,000. More connections do not help
the steady rate. Three times that rate and twice that stampede are about 200,000/s and 300,000.
