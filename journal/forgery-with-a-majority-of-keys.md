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

The table's first row rejects waiting for every peer, but not a bounded wait. A group without a recovered majority could run the [survey of a declaration](declaration-beside-a-silent-peer.md) before it serves. That would add a round trip to
each restart of a whole group, and up to 3 s beside a silent peer, as after a regional blackout. It was built, and not kept.
`SiteRecoveryTest.acknowledgesAWriteOnSnapshotsOfAllMachinesBeforeAReachablePeerHaltsThem` is the expected failure.

## An attempt: a survey before the first block

A leader proposed nothing before it had surveyed the peers, unless its log ended with a block of a leader that its process had known. It then took a read height, so that a deposed leader could not mistake its successor's blocks
for lost ones. A valid certificate above that height, with a current signer, halted it. In the simulation and in one run on real processes, two replicas halted and no write was acknowledged.

| The peer | From readiness to the first acknowledged write (simulation, one run each) |
| --- | --- |
| Runs | 77 ms |
| Restarts too | 500 ms |
| Is silent | 2.95 s |
| Is silent, but the replicas restarted one at a time, and the leader failed | 5 ms |

The first version failed 5 simulation tests. Four followed a declaration, where a second survey delayed the declaration's block. They passed once the handshake said whether a member was declared, and the leader then skipped the survey.

That left 1 failure in 803 tests: `StoreScrubTest.adoptsTheUploadOfARestoredSegmentThatEveryStoreHasLost`. The new timing left its restored replica a follower, which [never uploaded](restored-segment-not-adopted.md#a-restored-follower-does-not-upload).
The survey was not kept for that failure alone. Fix that bug first.

| Idea | Why it was not used |
| --- | --- |
| Refuse clients, and let the blocks continue | The organization would confirm pledges while its agents cannot read their effects. Without a block, the wait is only a longer outage |
| Propose one empty block, and wait for the peer's dispute | After the leader's halt, the other two would know a running group, and serve |

By reading, the attempt left three gaps. A read during the survey can return the restored state. A leader that kept running while it was cut off does not survey. A replica whose checkpoint is the log's last block
surveys without need, because it does not know that block's term.

## Old releases

The fourth case is that a replica which still runs an old release has that release's bugs. No new code runs there. An upgraded organization applies
its own fixes to [older rounds](../docs/earlier-releases.md) where they need no new message.
