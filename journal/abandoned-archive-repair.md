# A restart abandoned an archive repair

**Found by** a model that tested replication. One that tested durability found the variant without a restart.

**Symptom.** A replica that was killed during a repair came back ready with 588 blocks missing. Without a restart, 179 of 1,076 statuses in
mid-repair said ready.

**Cause.** Known damage was a set in memory that held one height of a damaged run at a time, and was empty between two of them. The first
repair record restored the archive's full height, so the next start saw no loss.

**Fix.** The archive keeps damage as ranges of heights. The first damaged block makes its whole segment suspect, and an empty file
`damaged-N` marks the segment until every block of it has been verified or repaired. Opening also reports missing segments and gaps in the last
one, which covers such a repair that an earlier release abandoned. A stored list of heights was rejected: it needs a format, a checksum and an
atomic replacement, on a disk that is known to be bad.

**A related fault,** which a model had suspected from reading `Records.scan`, was real. If a repair was exactly as long as the missing part of a
truncated record, a scan skipped it. Repairs in a full segment now start after every stated end.

**Tests.** `ArchiveDurabilityTest.isNotReadyUntilAnInterruptedRepairHasEnded`, and in `BlockArchiveTest`
`remembersDamageInAFullSegmentUntilAllOfItIsRepaired`, `reportsMissingSegmentsAndGapsInTheLastOneWhenItOpens` and
`findsARepairThatIsExactlyAsLongAsTheMissingPartOfATruncatedRecord`. Each fails without its part of the fix. Both finders' scenarios pass.

**Cost.** One damaged record keeps a replica from being ready until it has read that segment, of up to 16,384 blocks. A repair now syncs for each
response, not for each block.
