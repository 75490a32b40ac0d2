# The Raft log on disk and on the heap

## Problem

Blocks can be megabytes, at 100 to 200 a second. MicroRaft keeps every entry since its last snapshot on the heap, counts
entries rather than bytes, and syncs on the thread that sends heartbeats.

## Heap

Frequent snapshots would bound the heap, but a follower that paused for a moment would then need one. Instead a Raft
operation is a handle (`LoggedBlock`) whose data is evicted beyond 16 MiB and read back on demand. The snapshot interval
then bounds only the disk and the restart time.

A snapshot must not drop a block that no archive holds yet. Copying that tail would write most blocks twice, so the
manifest refers to the existing records and keeps their segments. A snapshot at the archived height would need no tail,
but MicroRaft forces its own at the last applied entry.

## Cheap syncs

Write and `fdatasync` in microseconds, 400 writes a run, three runs, on a shared 32-vCPU virtual machine:

| Record | Extending the file, p50 | Overwriting it, p50 |
| --- | --- | --- |
| 2 kB | 401, 503, 540 | 146, 154, 182 |
| 250 kB | 682, 694, 725 | 268, 325, 332 |

Filling new files with zeros would double the bytes written, so retired segments are renamed and overwritten. Each
checksum covers the segment number, which invalidates the old records.

That had a flaw, found by review and then reproduced in `WriteAheadLogTest`. After losing every segment, numbering began
again at 1, so spare file 1 became segment 1, and its old records followed the new ones as valid entries. The spares are
now deleted in that case. 2,400 random seeds had missed it.

## Corruption

A valid prefix of the log is an old disk, which every start recovers from anyway. So a torn tail and corruption get the
same treatment: cut at the first invalid record. They are told apart only to warn an operator against declaring the disk
intact: each record holds the length that was synced before it. That misses a corrupt last record or length field, and
the warning does not survive another restart.

## Measured

Three replicas in one JVM with real threads and one shared disk, an in-memory network and no TLS. Open loop, the last
12 s of one 24 s run each, on the same machine at a load of about 15 or more. CPU is that of the three Raft threads.

| Block | Blocks/s | Commit p50 | p99 | CPU a block | Live heap | Restart to a leader, with JVM warm-up |
| --- | --- | --- | --- | --- | --- | --- |
| 2 kB | 200 | 2.0 ms | 5.9 ms | 2.1 ms | 64 MB | 0.8 s |
| 250 kB | 200 | 2.5 ms | 11.6 ms | 2.1 ms | 76 MB | 1.1 s |
| 1 MB | 100 | 6.4 ms | 284 ms | 9.1 ms | 71 MB | not measured |
| 2 MB | 100 | 3.1 s | 5.2 s | 10.1 ms | 97 MB | 1.2 s |

The last row fell behind, with no election. It asks 600 MB/s of a disk on which `dd` with synchronous 2 MiB writes reached
226 MB/s, so the disk is the likely limit; I did not confirm that on a faster one.

## Behavior in release 0.4.0

`raft/` in the data directory holds checksummed segments of about 8 to 16 MiB (`*.log`), and up to 64 retired ones that await
reuse (`*.spare`). A start reads them from the device, because the page cache can hold data whose sync failed. It cuts the log at
its first invalid record, and recovery supplies the rest. The segments after the cut are kept as `*.discarded`, which you can delete once
the replica is ready.

A start tells damage to the last acknowledged records from a torn write. The records between two syncs are a *batch*:

| Batch | Syncs | If it is damaged |
| --- | --- | --- |
| Up to 128 KiB, once rules version 4 is active | 1, which also stores a copy at the head of the segment | The last two batches are read from their copies. Earlier damage counts as a lost disk |
| Any other, and a segment's first | 2: the log, then its end in `raft/synced-end` | It counts as a lost disk |

From version 4, each batch also starts a 4 KiB page, so a power loss that destroys the page being written spares all acknowledged records.

A running replica that finds a damaged record rewrites its log from memory and its archive.

Every 1,024 entries the log takes a snapshot: a manifest, and references to the committed blocks that this replica or a
majority has not yet archived. A replica that lags further receives the snapshot from the leader, and older blocks from the others' archives.

| Bound | Value |
| --- | --- |
| Block data cached on the heap | 16 MiB |
| Block data in one message | 4 MiB, or one block |
| Queue to one replica | 32 MiB; 16 MiB for commands and block transfers |
| Received messages that wait for the disk | 32 MiB |
