# The cost of a pledge under rules version 4

**Problem.** Four organizations of 3 on 32 vCPUs should carry 210,000 pledges/s at an acknowledgement p99 of 100 ms. The replicas get about 24 of those vCPUs,
which allows 115 µs a pledge, or 38 µs on each replica for both of its sides. **That target is missed by far.**

## Profile

`tools/executor-benchmark -Drate=100000 -Dblock-millis=6` gives thread CPU time a pledge. The machine was shared, and one build's fold took 14 to 20 µs
depending on its load. So the builds of each comparison ran at the same time. They printed the same header hash.

| Build, two passes | Prepare, µs | Fold, µs | Allocated by all stages |
| --- | --- | --- | --- |
| Start | 5.2, 4.9 | 14.6, 14.0 | 11.7 KB |
| **Plain offers and answers are read in place**, and identifiers are copied as arrays | 4.6, 4.2 | 12.9, 12.2 | 9.6 KB |

`PlainPledgeScanner` accepts only the canonical encoding of a valid message. Anything else, and any offer that the home would refuse, goes to the generated parser,
so refusals and their texts have one implementation. The price is that a new check of offers must be added to both `isAcceptableOffer` methods. The hard limits of rounds nearly missed that.

I expected a third from this, and got an eighth. The fold waits for memory, and the profile had charged those waits to the parser.

## Warnings

The load generator's agents never acknowledge, so every round is read again 15 s after its outcome, at its home and at each owner, and its rows are written again.
A run of 8 s shows none of that. In one of 40 s it was 14% of the fold, and in a cluster's steady state about a quarter.

| Build, at 20,000/s for 40 s | Fold, µs | Its allocation | The feed's share of a cluster's samples, one run |
| --- | --- | --- | --- |
| Before | 16.2, 17.0 | 5.3 KB | 1.2% |
| **Effects share their warning's fields, and a stored chunk is read in place** | 15.6, 16.8 | 4.8 KB | 0.5% |

Most of the rest is RocksDB's `get` on the fold. Reading those rows in the prepare stage would move that time and save none, so it was not built.

## Whole replicas

One run each on an idle 32-vCPU machine, stopped before the history check. The build had the first change, and not yet version 4's cheaper digest. The rate rose from 70,000 to 190,000/s in 20 s.

| Collector | Ack p99 at 86,000, 102,000 and 113,000/s, ms | CPU a pledge at 102,000/s, µs | Collector's cores |
| --- | --- | --- | --- |
| G1, 96 MB young, 10 threads | 227, 349, 412 | 217 | 1.9 |
| G1, 384 MB young, 8 threads | 106, 275, 225 | 201 | 1.1 |
| Generational Shenandoah, 2 GB young | 540, overloaded | 232 | 1.8 |

The first run waited 34 s for its host's CPUs, and the second 3 s. A stampede of 500,000 had 0.76% late, 97 µs a pledge, and effects after 710 ms.

Shares of the replicas' samples without the compilers, at 20,000/s in 20 ms blocks, also before that digest:

| Fold | Digest | Other checkpoint work | Network and Raft | API | Collector | Prepare | Seal | Archive |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 28% | 12% | 8% | 12% | 8% | 6% | 6% | 5% | 4% |

## Not taken

| Option | Reason |
| --- | --- |
| A second fold thread that accepts offers | They are 18% of the fold, and it changes the order of events. The replicas already used 23 to 24 vCPUs, and a second thread saves none. But after the cheaper digest, one fold thread was 87% busy in overload, so it may pay now |
| The parallel collector, or default inlining | Fold 16.5 and 18.7, or 17.8 and 17.4 µs, against 17.9 and 17.8 |
| Commands read in place | 1% of the samples, and every decision of a submission reads their objects |
| A terms hash only in an owner's first offers | Estimated at 0.4 µs. The checker and the audit would change with it |
