# What a majority of an organization's keys can still do

Models that tested recovery and the audit listed four cases. They are open. In the first three, whoever must judge has exactly the bytes that an
honest history would have given, so no check can refuse one and accept the other.

| Case | The honest history that looks the same | Expected failure |
| --- | --- | --- |
| All members of an epoch return from snapshots of their whole machines, and continue differently | The organization lost power at the instant of the snapshots. It must then continue | `MachineSnapshotKnownIssueTest` |
| A thief with a majority of retired keys signs a bundle for their epoch | A true bundle that was exported before the rotation. It must verify for ever with the federation file alone | `ForgedBundleKnownIssueTest` |
| A home certifies a second log, in which the round has no other organization | The home really ran that round alone | `ForgedBundleKnownIssueTest` |

Only evidence from outside tells them apart, and that is used. A peer that holds a later certificate
[halts the restored replicas](rollback-halt-after-restart.md), and `cross-check` finds a [log that a peer's archive contradicts](substituted-archive.md).

| Idea | Why it was not built |
| --- | --- |
| Ask every peer before serving after a restart of the whole group | One unreachable utility would keep another down, and blocks that no peer saw could still be lost |
| Count starts in hardware that a snapshot cannot roll back | It needs a TPM or a similar service on every host |
| Give the verifier the current key history | The forged blocks lie inside the epoch. It would need the header chain from there to the present, which is the archive |
| Have other organizations sign every block | Local work would stop in a partition |

## How far the first argument reaches

A replica's actions depend only on its disks, its clock and the messages that it receives. After a power loss at the instant of the snapshots, of any duration, all three are the same as after their restore, unless a message
comes from somebody who saw the later history. A group must continue after a power loss without an operator, and while every peer is unreachable. So it continues on the snapshots too. In the three cases of
`MachineSnapshotKnownIssueTest` no such message arrives, and no release can refuse them.

The argument does not cover a reachable peer with a later block. A model that reviewed it restored all three machines beside such a peer in the simulation, and sent a write every 10 ms. In three runs the first write was acknowledged
114 to 215 ms after the start, and a replica halted after 326 to 659 ms. By then 21 to 45 writes had been acknowledged in the second history.

The table's first row rejects waiting for every peer, but not a bounded wait.

## A survey before the first block

**Fix.** A leader proposes nothing before it has run the [survey of a declaration](declaration-beside-a-silent-peer.md), unless its log ends with a block of a leader that its process has known (`RestartSurvey`).
It then takes a read height, so that a deposed leader cannot mistake its successor's blocks for lost ones. A valid certificate above that height, with a current signer, halts it. The next leader does the same, and no block of a second history exists.

**Failed attempts.** The first version failed 5 simulation tests. Four followed a declaration, where a second survey delayed the declaration's block. They passed once the handshake said whether a member was declared, and the leader then skipped the survey.
In the fifth, the new timing left a restored replica a follower, which [never uploaded](restored-segment-not-adopted.md#a-restored-follower-does-not-upload). The survey was held back until that bug was fixed.

| Idea | Why it was not used |
| --- | --- |
| Refuse clients, and let the blocks continue | The organization would confirm pledges while its agents cannot read their effects. Without a block, the wait is only a longer outage |
| Propose one empty block, and wait for the peer's dispute | After the leader's halt, the other two would know a running group, and serve |

**Test.** `RestartSurveyTest` replaces the expected failure. On real processes too, two replicas halted and no write was acknowledged.

**Review.** A second model read the change for ways to halt or block a healthy group, and found none. A certified block is committed, so it is never above a read height that is taken after the report. Retired peers
are not asked. A leader repeats the survey only if it gets no read height, and then it could not commit either.

**Cost.**

| The peer | From readiness to the first acknowledged write (simulation, one run each) |
| --- | --- |
| Runs | 77 ms |
| Restarts too | 500 ms |
| Is silent | 2.95 s |
| Is silent, but the replicas restarted one at a time, and the leader failed | 5 ms |

A peer of release 0.3.0 counts as silent. By reading, a single restarted replica surveys without need if it is elected before it has executed a block of a leader that it has known: when it replaces itself as the leader,
or when its checkpoint is the log's last block.

**What remains.** A peer that answers after 3 s halts the group as before, after it has acknowledged writes (`RestartSurveyTest.acknowledgesAWriteOnSnapshotsOfAllMachinesBeforeASlowPeerAnswers`).
No timeout fixes that: until the answer, the group has the same disks and inputs as after a power loss beside a dead peer, which it must outlast.

In release 0.5.0 the replicas were ready during the survey, so a read could return the restored state. Since 0.6.0 a replica answers no read, and is not ready, before it has certified a block of a
leader that its process has known (`KnownLeaders`). Every new leader makes a block at once, so this needs no message, and works beside a leader of 0.5.0. Beside a silent peer it withholds the effects for 3 s after
a restart of the whole group, which is why 0.5.0 had rejected it; but those effects could be ones that the lost blocks had cancelled. The first attempt also held back the answers to a peer's survey, which use the
read barrier: two groups that restarted together then waited for each other, for 2.96 s instead of 0.5 s.
By reading, no survey runs if the new leader kept running while it was cut off, or runs 0.4.0.

## Old releases

The fourth case is that a replica which still runs an old release has that release's bugs. No new code runs there. An upgraded organization applies
its own fixes to [older rounds](../docs/earlier-releases.md) where they need no new message.
