# An index that release 0.4.0 updated made an export drop messages

**Found by** a model that tested the audit on real processes.

**Symptom.** `troth history update` of 0.4.0, such as a scheduled job that is upgraded late, read blocks of rules version 5 and printed `VALID`. With that index, this release's
`export --participant --index` left out each report of an expired acknowledgement that was alone in its block, and exited with 0.

**Cause.** The indexer skips message kinds that it does not know, and checked no block's rules version. The index did not record what its writer knew.

**Fix.** From version 5, the file's format number is the rules version of its last block. Release 0.4.0 opens only format 1, so it cannot extend such an index. If it got to the blocks first, the number
is lower than the last block's version, and `update` and `export` refuse the index. The indexer also refuses a block of a version that it lacks, so the next release has no such gap.
`HistoryIndexTest.refusesAnIndexOfVersion5ThatAnEarlierReleaseHasWritten` tests it.

**Rejected.** Repairing the index from the first block of version 5 would have to undo row updates, which the index does not keep. It is derived data, and can be built again.

**Cost.** An index that 0.4.0 has extended over version 5 is rebuilt from the start. Queries have no archive, so they cannot detect that case before the next `update`.
