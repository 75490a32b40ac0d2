# A failed sync left a backup damaged, and later runs passed

**Found by** a model that tested durability.

**Symptom.** One `backup create` failed with ENOSPC in its sync. The next run and a replay succeeded. After a remount, the failed run's blocks
were missing, and further runs still exited with 0.

**Cause.** That of [the replica's archive](failed-archive-sync.md): the next run resumed after blocks that were only in the page cache.

**Fix.** The same change to `BlockArchive.open`. Truncating to the height in `backup.json` would also have worked, but is a second
mechanism, and discards all that a long, interrupted run had stored. A run now also fetches again whatever the archive knows to be lost: a
missing segment, a gap in the last one, and all damage in a segment whose last block is unreadable.

That also ends a fault that a model testing operations saw once: a stack trace when the last segment was empty and its predecessor had lost
its last blocks.

**Tests.** `ArchiveDurabilityTest.writesTheBlocksOfAFailedSyncAgain` covers the shared code, and `ArchiveBackupTest.repairsAGapInTheLastSegment` and
`reportsTheLostBlocksBeforeAnEmptyLastSegment` the rest. The finder's scenario passes on ext4.

**Cost and limits.** A run reads the previous run's last block from the device, or all of an interrupted run's blocks in the last segment. It
still does not read full segments; a replay does.
