# A failed sync of the archive lost a block on every replica

**Found by** a model that tested durability, with ext4 volumes on a thin pool that it filled.

**Symptom.** The archive's sync failed with ENOSPC and all three replicas halted. After space was freed they started, and status and scrub
passed. A later clean reboot of each took an acknowledged pledge's block from all three.

**Cause.** Linux marks the pages of a failed sync clean and keeps them readable. Opening the archive read them from the cache, synced
nothing, and declared them durable. The replica then skipped writing those blocks, and let the Raft log drop them.

**Fix.** `Disk.openUncached` reads with `O_DIRECT`. Each record names the height that was durable when it was written. Opening syncs, reads
every record above that height from the device, and truncates at the first that is absent. The Raft log supplies those blocks again.

| Option | Verdict |
| --- | --- |
| Always truncate to the recorded synced height | The last batch is usually durable, and the log may have dropped it already |
| Write the doubtful bytes again in place | Worked in an experiment (40,000 of 40,000 bytes survived a remount), against the guess that ext4 would lose them again. It does nothing for a scrub, which needs the device anyway |
| `posix_fadvise(DONTNEED)` | Also showed the loss (2,288 of 40,000 bytes were left). It is advisory, needs a native call, and discards what may be the last good copy |
| **Direct reads** | Chosen, for opening, scrubbing and checking repairs |

**The first attempt failed** on the real file system after it had passed in the simulation. A direct read of a lost page did not return
zeros: it failed with EIO, every time, and the replica halted at its start. Such an error now means "not durable" if the cached read
succeeds. If both fail, the replica halts, because a transient error must not truncate durable blocks.

**Test.** `ArchiveDurabilityTest.writesTheBlocksOfAFailedSyncAgain` fails with cached reads. The finder's scenario passes with real processes.

**Cost and limits.** One more sync and a few direct reads at each start. A file system that refuses direct I/O is read through its cache. Only
ext4 was tested. Damage that an earlier release has already sealed is found by a scrub, not at the start.
