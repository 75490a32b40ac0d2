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

These figures are of the prototype, bf289fd. It read the manifest before taking the lock and repaired no gap, so the command now repeats the ordinary backup run.
The blocks of a page share records. In the prototype, that gave the copy 7,964 KiB against a replica's 7,976.

## Finding a round

| Option | Verdict |
| --- | --- |
| A Bloom filter for each segment | Not built. At 100 blocks/s a year has 190,000 segments, and an export would open them all |
| RocksDB beside the backup, written by the follower | Built in bf289fd: 133 KiB for the copy above. It is a second index, and its failures had to be kept from the copying |
| **A table in the [history index](history-index.md)** | Chosen. The auditor has just used that file to find the round. Newer blocks are searched |

The prototype also exported a participant's bundle at a replica, which had to infer from its state when to stop searching. That is left out: the export reads an archive.

## What a participant can prove

Its events of the round are spread over its resources' logs, and have no leaves of their own. Its messages do, in rules version 1 as well, and
each is the other side's input. So the bundle consists of messages.

A stream's sequence numbers are shared by all rounds, so a gap proves nothing, and proving that every gap belongs to another
round would disclose those. Completeness comes from the content instead: the outcome lists every accepted pledge, each needs its
answer and its offer, and `Applied` covers the terms and the outcome. A decline or a notice can be left out unnoticed, and the output says so.

A contradiction between the two sides is a result and not an invalid file: otherwise the export would refuse exactly the evidence that
a participant needs.

## Evidence

- One flipped bit in each byte of two bundles is rejected. Eight altered messages that their senders certified again are each reported.
- For every round and participant of eight scripted histories, of rules versions 1 to 4, a search and an index give the same bytes, and the explanation equals the state.
