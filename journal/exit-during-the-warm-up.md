# One replica exited during its warm-up

**Found by** a model that measured [sixty organizations](sixty-organizations-version-4.md#beside-release-030). One of 210 replicas with 2.5 GB heaps exited under 5,560 pledges/s, and the next start deleted its log.
**The cause is still unknown.** The warm-up ran on most replicas at that time, so nothing ties the exit to it. This search found no way in which it could end a replica.

## What was read

A replica exits through `ProcessEnvironment.halt` (a failed task of its worker pool, network or Raft log, a rollback, a failed state transfer, a corrupt store, a deleted directory), through a failed start, or through `ExitOnOutOfMemoryError`.

| Way | Finding |
| --- | --- |
| A failure in the synthetic market | It has no `Environment`, so it cannot halt. An exception is logged, and an `Error` ends only its daemon thread: the process has no default handler |
| Ports, files, timeouts | It opens no socket or file, and runs in virtual time |
| Heap | All 20 markets of 0.4.0 complete in a JVM with `-Xmx128m`. It stops once the state leaves less than 256 MiB of the budget |
| State that it shares with the replica's state machine | This was the best lead, because a race would halt exactly one replica. `Grants.NONE`, `LockQueue.NONE` and `SharedClaims.NONE` are mutable objects in static fields. See below |
| CPU time | It can cause elections and late pledges, but no watchdog exits |

A program hashed the object graphs of all 760 static fields in 603 classes of 0.4.0 (`core`, `ledger`, `protocol`, the feeds and the warm-up), before and after a whole warm-up. Seven changed.
Four are thread-safe caches: the verified signatures, and three of JSON. Two are immutable protobuf messages, which memoize their sizes. The seventh was `Grants.NONE`, which looked like the cause.
A second run, of 2,500 blocks, showed that its map had only cached a view of its values: every modification count was 0.

## What was run

Two organizations of 3 with `--heap 448m --jvm-option=-Dtroth.warmup=true` shared 4 cores with the driver. `bench steady --rate 1200 --ramp 10 --warmup 5 --seconds 60` was patched not to wait for the warm-up.
Without that option, `troth cluster` disables the warm-up if replicas outnumber cores, which made a first run useless.

| One run each | Exits, errors, full collections | Late pledges of 71,866 | Largest heap after a collection | Peak resident memory |
| --- | --- | --- | --- | --- |
| 0.4.0 | 0 | 0 | 194 MiB | 746 MiB |
| Development of 0.5.0 | 0 | 0 | 199 MiB | 753 MiB |

Every warm-up thread still ran at the end, and had had 5 to 6.5 s of CPU. So these 12 replicas cover only the first markets, at a fifth of the original rate.

## What remains

The kernel's out-of-memory killer, a JVM crash, and a fault of the replica that needs no warm-up. The machines had 7 or 8 replicas each, and neither their memory nor their kernel logs were recorded.

**Test.** `WarmupTest.concurrentMarketsProduceTheHeadersOfSequentialOnes` guards against shared state. It passed at once, and no race was planted to see it fail.
