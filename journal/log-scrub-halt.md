# A scrub of the Raft log stopped a group with a dead member

**Found by** a model that reviewed the fix for [unnoticed log damage](unnoticed-log-damage.md), which introduced it.

**Symptom.** One replica of three was dead, and a survivor had a flipped bit in an old Raft record. The scrub that precedes a replacement halted that
survivor. It restarted as a lost disk, and writes stopped until `declare-disk-intact --accept-data-loss`, although no block was lost. A leader halted in
the same way when it read the damaged record for a lagging follower.

**Cause.** The only repair was a restart, which forgets what the running process still has in memory.

**Fix.** The replica writes its vote, snapshot and entries to one new segment. It takes each block from the heap or its old record, and otherwise from
the archive. The scrub then verifies the new file. The replica still halts if a block has no local copy, or if the new file is damaged too.

The segment is synced under a temporary name, and renamed to a number that leaves a gap. A start reads only the segments after the last gap, so the
rename is the commit, and the format is unchanged. Appending the copy to the existing log was rejected by reasoning: a snapshot record replaces
all entries, so a crash between it and the last entry would leave a valid, shorter log.

`synced-end` gets the new segment's end before the rename. Release 0.3.0 wrote it afterwards, so after a crash in between, damage to that segment looked like a
torn write, and could drop the whole log unreported. Random crashes, failed syncs, power losses and one final damage showed that in 6 of 707 seeds, and in none of 3,592 with
this order. A crash just before the rename now counts as a lost disk, as the old log's damage nearly always did.

**Tests.** The four cases of `DegradedGroupScrubTest` halt without the fix. Three of them then erase the other survivor, so that the rewritten log is
the only one. They replace the test that expected the halt. `WriteAheadLogTest` covers a crash before and after the rename.

**Cost.** The replica's Raft thread is busy while it copies up to about 1,024 blocks, so a leader may be replaced. That was not timed.
