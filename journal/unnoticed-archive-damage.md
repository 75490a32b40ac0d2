# Unnoticed archive damage and one lost disk destroyed a block

**Found by** two simulation seeds, after which the schedule was narrowed (see [simulation](simulation.md)). A model that reviewed the caveats and
tests reported it again, with a second part: a scrub read through the page cache, so it could pass a damaged device.

**Symptom.** One replica of three was cut off and never received a block. A bit of it flipped in the second's archive, and the third lost its disk.
The organization stopped.

**Cause.** While a member is absent, a block has two copies. Once the Raft log has dropped it, each is a single record.

**Fix.** A scrub reads from the device. Each replica also writes a second copy of the blocks that a member has not reported to `spare-blocks`: at
once if the member is silent, and after 2 s if it lags. A repair uses those copies, and they are deleted when every member has the blocks.

| Option (reasoning; the last was built) | Verdict |
| --- | --- |
| Wait for all members | One crash would stop the organization |
| Keep the Raft log until every member has archived it | A snapshot includes the blocks that the log keeps, so it would grow without bound |
| Write each record twice in the archive | The space is never returned, and the two can share a sector |
| **Temporary copies in their own directory** | Chosen |

**Tests.** `ArchiveDurabilityTest.aBlockThatAMemberHasMissedSurvivesAFlippedBitAndALostDisk` and `aScrubRepairsDamageThatThePageCacheHides` fail
without their fixes; `SpareBlocksTest` covers the files. With real processes, beside each of releases 0.1.0 and 0.2.0, the copies appeared while
a member was down and were gone 5 s after it was ready.

With one replica's archive damaged at any time, outside the budget of lost disks, seeds 1 to 400 passed. They also passed without the copies, so
the case is rare in random schedules, and only the scripted test shows the fix.

**Cost.** While a member is down or behind, the others write each block once more, and sync four more times a second, on a separate executor.
That was not benchmarked.

**The limit of 1 GiB.** The copies first stopped at that size, so that a dead member would not fill the disks. That left the original fault for every
later block, even beside terabytes of free space. They then continued while the volume had 4 GiB free, and below that the oldest were deleted,
which again left the fault.

Next, no copy was deleted for space. Below 4 GiB the replica warned once a minute, and a full disk halted it. Refusing writes below 4 GiB was
rejected (reasoning): it stops the organization earlier, and the removal of the dead member is itself a write. A disk then filled up to twice as fast
while a member was down, so the copies are now [bounded by the free space](spare-copies-fill-the-disk.md).

**What remains.** If the archive directory and the copies are lost together, two of three disks have lost a block that the
third never had. No design that serves with a bare majority survives the loss of both disks.

## Damage before the spare copy

This was open in release 0.4.0, and is [fixed](block-discarded-before-spare-copy.md). `troth simulate --seed 1883 --profile production` found it, with a snapshot every 16 entries; the default is 1,024.

Replica 2 was paused and missed block 4. A bit of that block flipped in replica 1's archive before the copier, which reads the archive, had
copied it. The repair asked the paused replica first, and full disks halted the others within that request's timeout of 500 ms. A Raft snapshot
discarded the block, because a majority had archived it. Replica 3 then lost its disk, with the last intact copy.

The copier also stops at a damaged block, so later blocks get no copy until the repair.

| Option (reasoning; none was built) | Verdict |
| --- | --- |
| Ask a responsive replica first | Shortens the exposure, but the other disk can be lost before the damage is found |
| Copy from memory | Needs heap for 2 s of blocks, and a crash loses them |
| Keep a block in the Raft log until it has a spare copy or every member has it | Removes the cause. Snapshots grow by 2 s of blocks, and without bound while the copier is stopped |
