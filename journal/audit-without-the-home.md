# Auditing a round without its home

## Problem

Only a round's home could export its bundle, and the home is the party that a dispute is about, or the one that is lost. A backup
was a one-off copy, and an export from it parsed every block after the round, or all blocks after a key rotation.

## Following a log

| Option | Verdict |
| --- | --- |
| A long poll or a stream of blocks | Not built. Under load it returns every few milliseconds, so the client would have to wait anyway to share records and syncs. Replicas of 0.1.0 would not serve it |
| **`ListBlocks` every 250 ms** | Four reads a second, and the SDK's failover as it is |

At 556 pledges/s on a machine with a load average of 30 to 60, and with the leader killed halfway, a height was durable in the copy
0.18 s (median), 0.43 s (p99) and at most 0.56 s after a replica's status first showed it, in 677 samples. The follower was then killed, and
continued from its files.

Three things had to change for a copy that is always being written:

- A reader opened the archive and then the manifest, whose height was by then ahead, and called the backup damaged. It now reads the manifest first.
- A backup wrote one record for each block. A page's blocks now share records, and the copy had 7,964 KiB against a replica's 7,976.
- A failure of the index must not stop the copying, because only the index can be recomputed.

## Finding a round

| Option | Verdict |
| --- | --- |
| A Bloom filter for each segment | Not built. At 100 blocks/s a year has 190,000 segments, and an export would open them all |
| Append-only files by hash of the id | Not built. Each step would sync every file |
| RocksDB with its write-ahead log | Not built. A reader could pair an old manifest with a new log, and silently miss the rows in between |
| **RocksDB without that log, flushed every 1,024 blocks** | A reader sees whole ranges, and searches the rest. The index had 133 KiB for the copy above |

Blocks without an index are searched for the round's name in the decompressed record, with no parsing and no restored hashes. A command that
searched 10,033 blocks for an absent round took 0.87, 0.72 and 0.81 s, against 1.88, 1.85 and 1.60 s, start-up included.

A replica has no such index, which would cost CPU for every message. It walks the participation's events back to the announcement,
and searches forwards. Responses to effects can come at any later time, so it counts what its state implies, and stops when it has found that.
Its cost is therefore linear in the round's duration.

## What a participant can prove

Its events of the round are spread over its resources' logs, and have no leaves of their own. Its messages do, in rules version 1 as well, and
each is the other side's input. So the bundle consists of messages.

A stream's sequence numbers are shared by all rounds, so a gap proves nothing, and proving that every gap belongs to another
round would disclose those. Completeness comes from the content instead: the outcome lists every accepted pledge, each needs its
answer and its offer, and `Applied` covers the terms and the outcome. A decline or a notice can be left out unnoticed, and the output says so.

| Proof of an abandonment | Verdict |
| --- | --- |
| Leaf 0, all of the block's events | Discloses every other round of the retired home |
| The participant's `CLOSE` message | Proves the retirement, but a participant could drop an outcome that it had applied and present the rest |
| **A leaf for the run with that event** | No block of version 1 has such an event, so their roots are unchanged. Finding it costs one byte's comparison for each participation event |

A contradiction between the two sides is a result and not an invalid file: otherwise the export would refuse exactly the evidence that
a participant needs.

## Evidence

- One flipped bit in each byte of three bundles (version 1 with two key rotations, version 2, abandoned) is rejected. Eight altered messages that
  their senders certified again are each reported.
- For every round and participant of four scripted histories, a replica, an archive and an index give the same bytes.
- With the check forced on for 200 simulation seeds, 15,545 bundles verified with no disagreement. It runs on a tenth of the seeds.
