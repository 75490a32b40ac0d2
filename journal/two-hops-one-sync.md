# Two hops and one sync for a block

## Problem

Two safety fixes doubled a block's sequential steps: a [clock sample](frozen-leader-clocks.md) before each proposal, and a
[second sync](damaged-last-log-record.md) in each commit. With hops and syncs of 1 ms, the floor of a group of 3 rose from 3 to 6 ms.
A deadline's effect takes two blocks, and an acknowledgement three.

## The clock

The sample stops one fault: a leader whose clocks stood still gives a new input an old time. A timer is no input, and an old time on most
messages equals a timely block that a pause follows. So only a command, an offer, a withdrawal, or a slice that was certified after the
leader's estimate needs a sample. The three remote cases of `ClockFaultTest` fail if slices get none.

| Option for the remaining samples (reasoning) | Why not |
| --- | --- |
| No sample for an offer that was certified before the estimate | An offer that arrives after the deadline would be accepted |
| Followers check the time when they get the append | The leader has logged the block by then, and Raft will commit it. A follower also cannot tell a frozen leader from a slow link |
| The request rides on the previous append, and the reply on its acknowledgement | It must follow the block's last input. That saves 4 frames, but each input waits a whole block instead of a round trip |
| A request on each arrival | The block still waits for the last one, and the frames grow with the inputs |
| A follower attaches its reading to the commands that it forwards | A majority only in a group of 3, and only if the block has no offer and no command of the leader's own |

## The log

One sync cannot tell a damaged last record from a torn one, unless it writes the record twice: one intact copy is then enough, whether
or not it was acknowledged. Only the last batches need that, since later records prove the earlier ones durable.

| Option | Verdict |
| --- | --- |
| Sync the log and `synced-end` concurrently | The mark can survive a torn write, so a plain power loss would count as a lost disk |
| The copy follows the batch | One write, but a truncation or one damaged extent takes both |
| Mirror the whole segment | Twice the space, for no further detection |
| **Two slots at the head of the segment** | Chosen. A truncation that spares a slot is detected by it, and any other by `synced-end`, which each segment's first batch still writes |

Each batch starts a page. Otherwise a power loss that destroys the page being written takes acknowledged records with it, on every replica at
once: `TornPageTest` fails on the earlier layout. No padding record is needed, because a batch's first record already has its predecessor's end.
A start repairs nothing on disk. It never writes a segment that it finds, so reads simply keep using the copy.

The price is 8 KiB of writes for the smallest block, as before, and 4 KiB of log instead of about 1. Damage to both copies of the last batch looks like a torn write,
as did damage to both the record and `synced-end`.

## Each change by itself

`LatencyExperiment 6 5,3,3 556 1`, one seed, medians in virtual ms:

| Variant | Acknowledgement | Effect | Blocks a pledge | Frames in groups, a block |
| --- | --- | --- | --- | --- |
| Before | 83.4 | 49.6 | 1.61 | 29.8 |
| Fewer samples | 81.4 | 45.4 | 1.69 | 27.2 |
| One sync | 77.9 | 44.7 | 1.75 | 29.5 |
| Both, with later timers and unpaced immediate inputs | 76.0 | 41.6 | 1.87 | 26.7 |
