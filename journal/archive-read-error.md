# An unreadable archive sector gave status 500 for ever

**Found by** a model that tested durability, by failing reads of one offset with EIO.

**Symptom.** Every listing of those blocks failed with 500, while the replica was ready and counted no damage.

**Cause.** Only a checksum failure started a repair. An I/O error became the request's failure.

**Fix.** A read error reports the block as damaged. The replica first reads it again, from the device and through the cache, so that a
transient error needs no other copy. A repair appends, so it avoids the bad sector. Halting would have been simpler, but one bad sector on each of
two replicas would then stop an organization that has every block.

A scan skips an unreadable page, or the repaired replica could not start again. An error after the last readable record still stops the
start, since truncating there could drop durable blocks. The test of that restart also showed that the index gave position 0 for a block
without a record, which made unrelated lookups read the first sector.

**Tests.** `ArchiveDurabilityTest.repairsAnUnreadableSectorAndRestartsBesideIt` and `forgetsATransientReadErrorWithoutAnotherCopy` fail without
the fix. The finder's scenario passes.

**Cost.** A transient error makes the replica read one segment before it is ready again.
