# The cost of an audit

## Problem

Release 0.1.0 took 1.7 s to export and verify a round, replayed 600,000 events/s, and stored 2.7 KB a pledge at 556/s. **All three targets
are still missed**, except by `export` alone. A replay is slower than the release's, and I have not found out why.

## Results

8157c85 and release 0.1.0 ran alternately, both with start-up caches, on a shared 32-vCPU machine at a load average of 44 to 150.
The release replays 600,000 events/s on an idle machine and 400,000 here, so compare within a table only.

**Export and verification** of a round of 306 pledges, in seconds. The target is 1 s. `export` verifies before it writes.

| Cores | Build | `export` | `export`, then `verify` |
| --- | --- | --- | --- |
| 8 | 0.1.0 | 1.14, 0.93, 0.84 | 1.75, 1.54, 1.46 |
| 8 | 8157c85 | 0.88, 0.92, 0.87 | **1.42, 1.56, 1.55** |
| 32 | 0.1.0 | 1.11, 0.95, 1.13 | 1.74, 1.65, 1.89 |
| 32 | 8157c85 | 0.92, 0.72, 0.74 | **1.40, 1.20, 1.25** |

On 8 cores beside 12 replicas, at a load of 78 to 150, nine exports of 256 pledges took **1.14 to 1.42 s**, and the release's 1.00 to 2.25.

**Replay** of 6.8 to 6.9 million events, in thousands a second. The target is 1,000.

| Build | Log | 8 cores | 32 cores |
| --- | --- | --- | --- |
| 0.1.0 | Version 1 | 398, 387, 403 | 418, 389, 399 |
| 8157c85 | The same archive | **368, 266, 373** | **376, 338, 405** |
| 8157c85 | Version 2 | **341, 375, 332** | **285, 285, 395** |

**Bytes stored a pledge** at 556/s, for one replica of each of 4 organizations, on 8 cores, after 24,378 pledges. The target is 1 KB.

| Build | Data directories | Archive | Raft log | State | Blocks | Acknowledgement p50, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 0.1.0 | 2,237, 2,174, 2,133 | 1,013, 973, 949 | 811, 787, 771 | 476, 477, 476 | 30,955, 28,272, 26,805 | 26, 31, 32 |
| 8157c85 | **1,985, 2,119, 1,867** | 845, 914, 778 | 745, 777, 679 | 502, 505, 492 | 16,160, 19,735, 13,299 | 55, 40, 76 |

A busy machine makes fewer blocks, so an idle one stores more: with 32,117 blocks on 32 cores, 848a171 stored 2,503 bytes, 1,142 of them in the archive.

```sh
./troth build
./troth cluster start --dir E --organizations 2 --heap 1g --jvm-option=-Dtroth.warmup=false
./troth bench steady --dir E --rate 556 --seconds 8 --warmup 1 --round-size 300 --no-replay
time ./troth audit export ROUND --dir E --output B; time ./troth audit verify B --dir E

./troth cluster start --dir R --organizations 2 --heap 2g --jvm-option=-Dtroth.warmup=false
./troth bench steady --dir R --rate 40000 --seconds 40 --ramp 15 --round-size 46 --open-rounds 50000 --batch-interval-ms 2 --no-replay
./troth cluster stop --dir R; ./troth audit replay --dir R --organization org-01

./troth cluster start --dir S --organizations 4 --heap 1g --jvm-option=-Dtroth.warmup=false
./troth bench steady --dir S --rate 556 --seconds 40 --no-replay; du -cb S/*/*/data/archive
```

## Start-up

Of a verification's CPU, in ms: the compilers 760, parallel signature checks 210, picocli 90 (half of it parsing annotations), opening jars 60, and
the bundle on the main thread 100. Medians of alternating verifications, on 32 cores:

| Change | Without | With | Decision |
| --- | --- | --- | --- |
| One compiler thread; two series of 15 and 11 | 0.98, 1.24 | 0.61, 1.00 | |
| Two compiler threads | 1.24 | 0.93 | Kept. [start-up.md](start-up.md) saw no gain on 12 cores, and there is none on 8 |
| A class path without the server's jars; with the default compilers, and with one | 0.98, 1.00 | 0.91, 1.04 | No clear gain |
| Also no picocli closures and SQL converters | 0.91 | 0.93 | No gain |
| Three times the compile thresholds | 1.00 | 0.98 | No gain |

An export also builds the P-256 table (98 ms) and parses the JDK's CA store (38 ms) beside its own set-up now. That was not timed by itself.
After a key rotation, loading one class from BouncyCastle's signed jar costs about 90 ms more; that remains.

## Replay

The fold thread is busy for 80 to 90% of a replay, and no method has more than 3% of the samples. Wall times varied threefold, so
these are that thread's CPU seconds for 3.8 million events, in two series:

| Change | Seconds | Decision |
| --- | --- | --- |
| None | 10.2, 10.4 | |
| The fold's second thread, which the replay did not use | 9.0, 11.3 | Kept, because the round actors are 19% of the fold's profile. **Its gain is not shown** |
| Also 256 blocks in flight, not 64 | 9.8, 10.8 | No gain. I had guessed that checkpoints stall the fold |
| Also the parallel collector | 9.6, 10.4 | No gain |
| A replica's start-up cache, side by side under a profiler | 11.2, 11.3 against 12.2, 12.3 | Kept. It halves the time in the interpreter |

The release does not maintain the state's multiset hash, which takes 2.2 s of CPU on other threads here. That and the second thread are
untested explanations of the loss on a machine without idle cores.

A log of small blocks is bound by blocks and not by events: two short logs at 556 pledges/s replayed 1,300 and 2,000 blocks/s from a cold JVM,
or 7,000 and 14,000 events/s. Signatures were the largest part.

## Storage

The Raft log is bounded, so only the archive and a part of the state grow. An archive of 915 bytes a pledge, with 1.09 blocks and 0.83 slices each, had 504 random bytes:
245 of signatures, and the rest hashes and seeds. I encoded its records again offline:

| Encoding | Bytes a pledge |
| --- | --- |
| LZ4, as stored | 915 |
| Records 8 times as large | 899 |
| LZ4 HC, which format 1 can read | 867 |
| Zstandard, level 3; with a trained dictionary | 833; 812 |
| Zstandard, level 9, records 64 times as large | 740 |
| Without own signatures and previous hashes, by counting fields | About 700 |

None was adopted. They gain 2 to 23% of the archive, which is under half of the measured figure, for more CPU a block or a second format.
The number of blocks matters more: `--min-block-interval 20ms` took the archive from 1,142 to 748 bytes, and the median acknowledgement from 20 to 49 ms.
