# Damage to the last synced Raft record looks like a torn write

**Found by** the model that fixed [unnoticed log damage](unnoticed-log-damage.md), as the limit of that fix.

**Symptom.** A follower syncs and acknowledges a block, and loses power before either its sync mark or its archive is durable. The archive is synced
every 250 ms. If that record is also damaged, the next start drops it as a torn write, and counts the disk as kept. If the leader's disk is then
lost too, and the third replica lagged, the group commits another block at that height. It should wait for an operator.

**It loses nothing inside the fault model.** Such a log is an old disk, and every start assumes that it has one. Its recovery waits for the other
holder of the block. The loss needs two damaged disks of three, which have then destroyed both copies. Only the report of that is missing.

**One sync cannot tell.** Whatever a commit writes before its only sync, a power loss during that sync can leave any part of it invalid. So the same bytes
are a damaged, acknowledged record in one run, and an unacknowledged one in another.

| Option | Result |
| --- | --- |
| Count every invalid tail as a lost disk (reasoning) | A plain power loss of the whole group would need `--accept-data-loss` |
| Sync the mark before acknowledging (built, and removed) | The test's flipped bit was detected. But every commit waits for two syncs in sequence, and `SmallLogOverloadTest` failed. By reasoning, it also misses a lost sector, which holds both the record's end and the mark |
| Count an invalid tail as lost only beside another lost disk (reasoning) | A power loss with one lost disk would need an operator, and a reused file always has an invalid tail |
| Parity for each sync (reasoning) | Needs no second sync, but covers one page and no truncation |
| **A second sync, of a mark in another file** | Chosen. It covers a lost sector, a truncation and a missing last segment too |

**Fix.** After each sync of entries, and before they are acknowledged, `raft/synced-end` is overwritten with the log's end and synced. A log that ends
before it is corrupt. A torn `synced-end` proves nothing, and need not: its entries were not acknowledged, and their records prove the earlier ones.
A sync of votes alone skips it. Earlier releases ignore the file.

**Cost.** Every commit waits for two syncs in sequence, and a disk counts as slow at half the latency. An overwrite and sync took 0.09 ms at the median,
and 1.2 ms at p99, on the busy development machine.

With syncs of 100 ms, `OverloadTest` and `SmallLogOverloadTest` then passed or failed by a small margin: each step of the closing round waited behind four full
blocks. The leader now keeps only two in flight while they are full and take over 500 ms. That halves the peak throughput of a group whose round trip alone is that long.

The shifted timing made one case of `BlockTransferTest` miss its limit: delayed frames cancelled several doublings of the response size, each of which costs a
round trip of 1 s. The size now grows fourfold while a response takes under a quarter of its target.

From rules version 4, [a second copy](two-hops-one-sync.md#the-log) replaces the second sync.

**What remains.** A disk that is rolled back, with that file, shows no damage. Two such losses of three are outside the fault model.

**Tests.** `RecoveryKnownIssueTest.countsALogWithADamagedLastRecordAsLostBesideASecondLostDisk` and
`WriteAheadLogTest.reportsTheLossOfAnySyncedSuffixWithItsSyncMark` fail without the fix.
