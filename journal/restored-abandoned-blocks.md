# A backup from before a site recovery replaced certified blocks

**Found by** a model that tested backups and site recovery on real processes.

**Symptom.** The backup had blocks that the recovery had abandoned. Its restore, the replica's start and the scrub all succeeded. After the same procedure on the other two
replicas, none had the blocks of a finalized round.

**Cause.** Abandoned blocks have valid certificates and checksums. Only the hash chain tells them apart, and only execution checked it. A state transfer keeps
the archive and skips that execution. A repair checked links inside one response at most, and the scrub checked none.

**Fix.**

- `InitialArchiveCheck` compares the last block of the archive that a replica started with against the Raft log, or else the [other members' certificates](correct-backup-halted.md). That precedes
  a state transfer, and a difference halts the replica with the height and the remedy.
- Reading the code showed a second way to a wrong answer. If the backup is longer than the continued history, the replica executes it, passes the leader's
  height, and serves the abandoned state. The same check now precedes serving, unless the replica has executed a later block.
- `BlockArchive.verifyLinks` checks each repaired run inside and at both ends, whether it comes from a member, a spare copy, a rebuild, or goes into a backup.
- The scrub checks `previous_hash` wherever one record ends and another begins. A replica with a broken link is not ready, counts as incomplete, and offloads nothing.
  That also finds archives that release 0.4.0 has mixed.

A broken link does not show which side is wrong, so nothing is deleted. A refused repair does not halt, or one bad source could stop a healthy replica.

**A wrong guess.** Refusing the run seemed enough, but the test of it never ended. The transfer client stays with a replica that has supplied blocks, even useless
ones, so it never asked the honest replica. A refused response now moves on to the next one.

**Tests.** `SiteRecoveryTest.haltsAReplicaThatIsRestoredFromABackupWithAbandonedBlocks`, for a shorter and a longer group, and `HistoryLinkTest`. In the process script, the
restored replica halts with "different blocks at height=164" (1 of 1).

**Cost** (argued). A state transfer onto a non-empty archive takes one more round trip, and a history store if that block is offloaded. The scrub decodes up to two blocks of each record.

**What remains** (read, not run). The restore command works offline, so it still succeeds. A backup that is too short for a state transfer is executed before the check, and halts
at the group's next block with the general message of a divergence. Between that execution and the halt, its streams are not gated by the check. The scrub does not check the link
between a local and an offloaded segment; an adoption checks the one to its successor.
