# Voting before the history has arrived

## Problem

An empty replica executed every block: 57 s after 4 million pledges, and days after a year, during which a group of three tolerates no
fault. Copying the whole store, as bf289fd did, is ten times faster and still linear. The obstacle is that the fold reads history:
each pledge is checked against every name ever used, and an acknowledgement changes a retired round.

## Options

Only the chosen ones were built.

| Question | Option | Verdict |
| --- | --- | --- |
| How to execute without history | Scope names to rounds | Changes the promise that a name is unique, and the fold still reads retired rounds |
| | The leader logs each lookup's result in the block | Puts a lookup before every proposal, for ever, to serve a rare case. Retired rounds are not immutable either |
| | Prefetch every key that a block can read | Repeats the fold's logic, timers included. A missed key is a crash that only a transfer shows |
| | **The store reads through to a snapshot that the others retain** | No rule knows of it, and a complete replica pays nothing |
| How to trust such a read | A Merkle tree of the history | Random names rewrite a path each ([state-digest.md](state-digest.md)) |
| | Ask one source | Its wrong row would get the receiver's signature, and two of three certify |
| | **Require two equal answers, and verify the whole copy's sum afterwards** | With one source left, a read waits for that sum |
| How to install | Restart inside the process | A restart is a recovery, and needs every member |
| | **Replace the state of a process that has answered nothing** | Raft never notices, and no forwarded command can be skipped. Five listeners reload |
| What to send | RocksDB's files | They mix live state and history, and the simulation has no RocksDB |
| | **Rows** | The simulation runs the production code |

A read that blocks needed a simulation that can block. `waitForCompletion` runs the other events below the waiting task.

## The defects of the earlier transfer

| Defect | Now | Case of `StateTransferTest` |
| --- | --- | --- |
| Reported an archived height above missing blocks | A durable marker holds the reported height below the gap | `reportsNoSkippedBlockAsArchivedAcrossARestart` |
| Was ready without its blocks | Ready only with both copies | `groupReportsAMissingCopy...` |
| Skipped the rollback check for a missing block | The read fails and fetches that block first, and the peer repeats its certificate. Unresolved evidence forbids a transfer | `fetchesASkippedBlockFirstIfAReadNeedsIt` covers only the fetch |
| Installed a height beyond the log | Waits for the log's commit | `installsNoCheckpointAboveItsLog` |
| Had a fixed timeout | Chunks follow the link | `sendsTheStateAboutOnce...` |
| Trusted token rows outside the digest | The API loads the certified rows | `acceptsNoTokenThatTheDigestDoesNotCover` |

## Measurements

`troth bench recovery empty_disk`, without load, after `bench steady` on two organizations. All six replicas shared 4 cores of a machine with a load average of 40 to 54. Seconds from the launch:

| Acknowledged pledges | State, archive | API listens | Votes | Has everything |
| --- | --- | --- | --- | --- |
| 13,000, and 68,000 refused | 17, 12 MB | 3.3, 3.5, 2.2 | 4.6, 4.0, 2.8 | 6.4, 4.8, 4.0 |
| 771,000 | 85, 149 MB | 3.9, 4.2, 4.1 | 6.0, 7.2, 6.3 | 15.8, 16.1, 15.0 |

The second history also has more live state: twice the resources, and its commitments. Millions of pledges were not measured.

## What failed

- Each key range took two round trips, about 30 in all. At a round trip of 1 s that was slower than executing 1,200 blocks. One query now has all ranges.
- Repeating a request after a timeout sent 28 to 39% more bytes at 256 kbit/s, because the Raft log shared the link. A request is now repeated only after a later one has been answered. The larger cause was leaving a source after 3 s of silence: one response took 4.7 s, and each change discarded a partial row. The limit is now 10 s.
- Holding the reported height at 0 would also have kept the receiver's own log for the whole copy. It now discards what a majority without it has archived.
- A damage marker for each missing segment is linear in the history. Only the ends of a gap have one; a missing file shows the rest.

Sixty random seeds missed two planted bugs: a copy that overwrites newer rows, and a start that keeps an incomplete store. `StateTransferTest` catches both,
in `copyDoesNotReplaceARowThatALaterBlockHasChanged` and `powerLossAtEachDiskOperationLosesNothing`.

## Sources that restart or pause

At first a snapshot lived only in its source's process, and the receiver exited after 30 s of silence. The simulation allowed that exit, as if it cost only time.
It does not: a restart beside a dead member needs an operator. With one member dead, a pause of either survivor, or an earlier restart of the
surviving source, stopped the group. A rolling restart also discarded the copy.

| Option | Verdict |
| --- | --- |
| Install a newer checkpoint in the running process | Not built. It has answered requests, and a skipped block may hold its forwarded commands |
| Read the restarted source's current rows | Wrong if the receiver lags: it would find a name that a later block binds |
| RocksDB checkpoints | Not built. One must exist before anybody asks, so every checkpoint would pay for a flush |
| **An undo log of the history rows that change after the checkpoint** | Packs need only their count. Without a reader, a source only keeps the changed keys of its last checkpoints. With one, a checkpoint costs a further synced write |

Silence now counts only while another replica could replace the sources, and in renewal intervals, which a pause of the receiver does not advance.
A lease of a minute and 30 checkpoints still ended during a long pause, and a member could die after that. Now only the RocksDB snapshot has a lease. The undo log stays
until its reader reports a complete copy, starts a later transfer or leaves the group. It grows by a key for each new row. The simulation fails on every such exit.

## Rows that no header covers

At first a single source's history row was used, so that a group of three would tolerate a fault during the copy, and the feeds, the grants and the stream index rested on checksums.
A wrong row could thus get a second signature, or be served for ever.

| Option | Verdict |
| --- | --- |
| A Merkle tree of the history | Rejected in [state-digest.md](state-digest.md) |
| Put the feeds into the digest | An upgraded replica lacks rows that a rebuilt one has, and their encoding would become a rule |
| Download the feeds from two sources, and compare | Twice the bytes, a difference shows only after the installation, and both sources must survive the copy |
| **Each replica sums the rows that it derives, and two offers must have the same sum** | One LtHash operation a row (0.75 µs). A difference shows before anything is installed, and one surviving source can finish the copy |

The price is time. With one source left, a block that reads the history waits for the whole copy. Without two equal sums the replica executes every block: that is the case for a second empty
replica of three, and between an upgraded source and a rebuilt one whose feeds differ.

Three things had to change with it. The stream index kept stale rows after a restart, so correct replicas differed. A restarted source served its current feeds, so the undo log now covers them.
And a lazy row read the store under the monitor that the copy needs, which would have deadlocked once reads wait for the copy.

## A wrong copy

A copy that failed its sum made the receiver exit, although the other source was usually right. The obstacle was that a stored pack cannot be deleted. Packs now wait in ordinary rows
until the sum is verified, which writes each twice. A wrong copy is deleted and made again, without its source. If the copy had changed sources, none is blamed until one fails alone.

Reading that code showed a wrong answer. A row that two sources agreed was absent was then looked up locally, and a scan preferred local rows. So the unverified copy of a third
source, in a group of four or five, overruled both. A read now takes only the local rows that a later checkpoint has written (`readsNoRowOfTheUnverifiedCopy`).

With no source left the receiver still exits: it has answered requests, so it cannot install another checkpoint. A source that only lost its state [returns](sources-lose-the-checkpoint.md).

## Costs and limits

- A history that is all live state moves about three times the bytes: the state, and then inputs and events, where execution needed only the inputs.
  Choosing the cheaper way needs both sizes, which no replica tracks. That was not tried.
- The receiver's restart during the copy of the rows starts that copy again. The blocks' copy continues.
- `troth backup restore` still replays the backup in order to verify it.

## Moving history out later

Packs are immutable and are each one entry of the sum, archive segments are files, and every reader of the history goes through `StateReader`, which may now block.
So a store can keep only the hash index, at 11.4 bytes a name, and fetch packs and retired rounds from elsewhere without a change of the rules.

## Behavior in release 0.4.0

From rules version 4, a replica that starts more than 256 blocks behind, and lacks over half of the blocks, does not execute them. That is the case
with an empty disk, after a corrupt state and after a restore. It continues from a checkpoint that the others retain:

| Step | Verified by | After a crash |
| --- | --- | --- |
| Download the live state and the indexes | The [certified sum](../docs/formats.md#versions-4-and-5), and a sum of the feeds and indexes that two sources share. A source that fails is left | Nothing has changed |
| Install it, once the Raft log has committed its height. **Then vote, sign and serve** | Each later header equals the group's | The state is deleted, and the transfer starts again |
| Meanwhile, read pledge names, retired rounds, full pages of pledges and energy history from the sources | Equal answers of two sources. Otherwise the read waits for the end of the next step | The same |
| Copy those rows, and the feeds | The history's certified sum, and the feeds' shared sum | The same |
| Fetch the skipped blocks, first those that a read needs | Hash chain, signatures, and content against header | It continues |

Until both copies end the replica is not ready, every member's `complete_copy_count` excludes it, and a read that needs a missing block gets 503.
It reports only the blocks before its gap as archived, so no log is truncated and no member removed on its account.

Each block that reads the history costs the replica a few round trips during the copy. A source keeps the checkpoint's history across its own restarts, until the
replica reports a complete copy or is removed. A wrong copy is made again from another source. The replica exits with 75 if no source is left, or all are silent for 30 s while another replica is connected.
While no two replicas offer the same checkpoint, it executes blocks and asks again.
