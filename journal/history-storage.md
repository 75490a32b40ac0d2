# Moving sealed history to object stores

## Problem

Every replica kept every block: an extrapolated 50 TB after five years, with no metric for disk space. The target was at most 20 bytes a
pledge on a replica, with every old round still exportable.

## Decisions

| Question | Chosen | Rejected, by reasoning and not by measurement |
| --- | --- | --- |
| What are two independent copies? | Two configured stores. A probe with different content in each detects two names of one storage | One store and another replica's disk: that disk never shrinks |
| Whose segment is stored? | The leader's, which the others adopt. Segments differ between replicas in signatures and record boundaries, so a follower compares blocks and not bytes | One upload for each replica: 6 copies, and a replacement uploads the history again |
| Object format | The unchanged log file in 2 MiB chunks, named by SHA-256, behind a read-only `DiskFile`. The record reader is reused, and a store needs only put and get | Whole files with range reads: multipart uploads, and only a CRC for each read |
| What authenticates a stored segment? | Its certificates, and the `previous_hash` of the next block. So passes go from new to old, and an empty replica repairs its recent blocks first | Certificates alone: retired keys could forge a segment |
| When is a segment acknowledged? | The verification collects each receiver's end sequence | The lowest unacknowledged height: one silent peer would keep all later segments |
| Client | The AWS SDK with its URL connection client (8.6 MB), with every setting explicit | Its Netty client, which would share the server's Netty version |

The local manifest holds block 1 and each block that ends a key epoch, because every start reads those. `findBlock`, which Raft and the
archive stage call, never reaches a store. Old reads have their own executors. The first design let them share the executor for
receipts, where one old retry would have delayed, and then failed, a whole batch of recent ones.

I assumed that one spare segment covers the blocks after the last checkpoint. With the simulation's segments of 32 blocks it did not, and a
restart then needed a store. The stored checkpoint's height now bounds a pass.

## Results

2 organizations of 3 replicas, SeaweedFS 4.18 and a directory, all on 4 cores of a heavily loaded machine. 984,280 pledges, one run.

| Measure | Result |
| --- | --- |
| Archive of one replica of each organization | 387 MB before; 82 MB after, which is two local segments each. A manifest has about 0.8 KB |
| State of the same two | 126 MB, or **128 bytes a pledge. The target of 20 is missed** |
| One segment of 30 to 50 MB | 4 to 15 s to verify and delete |
| All replicas of one organization killed 4 times during the first upload | Nothing lost. About 40 MB of objects remained that no manifest names, because each leader uploads its own bytes. Nothing deletes them |
| A replaced replica | Adopted 4 segments within 25 s of its start, uploaded nothing, and fetched 25,254 of 88,597 blocks from the others |
| The oldest round | Exported and verified from the new replica in 1.6 s. With all replicas stopped: 16 s, because without an index it searches the blocks |
| Replay of 94,119 blocks, and a backup | 30 s and 34 s |
| p99 deadline-to-effect at 556 pledges/s beside 3 old reads a second, in alternating runs of 12 s | Stores healthy: 101, 67 and 84 ms. Server paused and directory gone: 62, **1,279** and 29 ms. No pledge failed, and old reads got 503 or 429 |

An earlier pair of runs had 191 ms with healthy stores and 1,293 ms without. In both slow runs the host stole 124 to 125 s of CPU time, against at most 31 s in the others,
and the load generator itself was 330 to 460 ms late. That points to the machine, but it was not repeated on a quiet one.

The miss: the state keeps each pledge's name and result, each round and the feeds, and the pledge path reads it. Names alone, with their
index, take 28 bytes a pledge, so even moving all other rows would miss 20. Nothing was tried there. A history of 40 million pledges was not run.

A replacement still reads and verifies the whole history once, in the background, and so does each scrub.

## Tests

`OffloadCrashTest` interrupts an upload and a deletion before each change to a disk, with a kill, a power loss, or both. These planted bugs
each failed a test: no directory sync in a store, no file sync in a store, reading back one copy, no probe, no check of
acknowledgements, and no check of the rules version. All but the first were planted together.

The S3 test timed out at its second write. I first suspected the client, and then the number of volumes that the server creates. A
new SeaweedFS accepts one write, and blocks the next until it has run for 15 s; `curl` showed a similar wait. The test now waits for two writes.

## Independent test

Reading the code found these faults, and running it found no loss.

| Fault | Fix |
| --- | --- |
| A copy whose reads fail, as on a bad sector, was taken for an outage. The scrub repeated that object forever, and verified no later one | It is rewritten from an intact copy. A store that is down fails that write too |
| A read of an old round held its capacity in the queue of snapshots while it waited for a store. 1,000 such reads, or 25 of large rounds, blocked the reads of current rounds | Old rounds have a queue of their own |
| The scan for the grants of rules version 1 could wait for a store on the executor that decodes large pledge batches | It has its own executor |
| The error for a malformed credentials file quoted the secret | It quotes nothing |
| With an empty proxy configuration, the SDK still asks the JVM's `ProxySelector`, and so obeys `https.proxyHost` | The connection is opened with `Proxy.NO_PROXY` |
| Every segment with a message to a lost peer stayed local, even after that peer's retirement | A `RETIRED` peer holds none. If it returns, its stream is read from the stores, on their executor |
| A start compares stored conflict evidence with the disputed block. With the stores down it halted, and reported lost blocks | That block's segment stays local |

The objects of an interrupted upload are still never deleted. Replicas may hold different manifests of one segment, so no replica can tell
that an object is unused, and a credential that cannot delete protects the only copies.

Power loss on real processes: 2 organizations of 3 replicas, built with segments of 256 blocks, with each disk and each of two shared directory stores
on its own ext4 image. One organization and both stores lost their unsynced writes 23 times in 5 minutes, triggered by the start of an upload,
a published manifest or a local manifest. Each replica then replayed its 7,440 or 7,763 blocks with only one of the two stores.

With the same segment size, SeaweedFS over HTTPS and a directory, both shared by two organizations, these worked on real processes: a backup and its restore,
a site recovery, a replacement, and replacing both stores in turn. With the server paused and the mount frozen by `fsfreeze`, rounds cleared and an old read got 503 after 10 or 20 s.
But a replica with a write in the frozen file system could not exit, and held its lock until the mount thawed. [A separate process](frozen-store-blocks-exit.md) now does those writes.

The p99 of 1.3 s did not recur. On 4 cores with at most 0.1 s of steal, at 556 pledges/s beside 3 old reads a second, alternating runs of 16 s had a p99 deadline-to-effect of
41, 38 and 45 ms with a paused S3 mock and a missing directory, and 289 and 73 ms with both healthy. No pledge failed. Only the first of the three is a full test:
in the other two every old read succeeded, probably from the cache. The healthy runs offloaded continuously, because their segments had 256 blocks.
