# A failed sync of the Raft log lost every later commit

## Found

A model that tested durability filled the thin pool under three replicas. Each halted when `fdatasync` failed, and was started again
as the manual says. The group committed 200 more blocks. After the next reboot every replica cut its log at the failed write and deleted
the segment after it, so acknowledged blocks existed nowhere.

## Cause

Linux marks the pages of a failed sync clean and keeps them readable. The next process read them as valid records, synced nothing, and
chained a new segment to that length. The hole appeared only when the cache was gone, and the log then deleted whatever followed it.

## Fix

- Opening the log syncs each segment and reads it with direct I/O, so it sees only what the device holds.
- A segment of an earlier process is deleted when it is retired, and never reused as a spare: nothing is known of its pages and extents.
- A segment that is discarded after corruption is renamed to `*.discarded`. It may hold the only copy of a block.

The first version of this passed in the simulation and failed on ext4 with Linux 7.3: no replica could start again. `filefrag` showed the
failed range still as `delalloc`, and every direct read of it returned `EIO`. So a page that the cache can supply and the device cannot now
reads as zeros, as it would after a reboot. If a later record proves that it had been synced, the log is corrupt.

Writing the doubtful tail again in place was rejected without a trial. It depends on how each file system treats an extent whose first
write failed, and reading the device depends on nothing.

The membership record was already safe: it is written to a truncated temporary file, and renamed only after that file's sync succeeded.

## Tests

The simulated disk could not show the fault, because its syncs never failed. It now fails one as Linux does.
Without the fix, `RecoveryTest.keepsTheBlocksCommittedAfterAFailedSync` fails for 2 of its 5 seeds, with a second block at a committed height.
`WriteAheadLogTest.keepsTheFilesOfDiscardedSegments` covers the renaming, and `dropsATailThatOnlyThePageCacheCanSupply` the `EIO`.

## Cost

A start reads the log from the device even if it is cached, and the first segments after a start are new files. Neither was measured.
