# A rebuilt replica was ready before its blocks were durable

**Found by** a model that tested durability.

**Symptom.** With archive syncs of 1 s, two followers reported ready at height 1,026 with 762 blocks durable. They lost power, the leader then
lost its disk, and a finalized round was gone.

**Cause.** Readiness used the published height, and relied on the Raft log to hold whatever the archive had not synced. Blocks fetched from
below an installed snapshot are in no local log.

**Fix.** A replica is ready only while its archive is durable up to the height that its log has discarded. It serves meanwhile, as it does with
a damaged archive. Requiring the archive to reach the height of the first catch-up was rejected: it delays every start, and misses a snapshot
that a running replica installs later.

**Test.** `ArchiveDurabilityTest.aRebuiltReplicaIsReadyOnlyOnceItsFetchedBlocksAreDurable`; without the condition, the organization never recovers.
The finder's scenario passes with real processes. Random schedules had missed this, because they count a disk as lost for 1 s after its replica is ready.

**Cost.** Readiness after a snapshot waits for the archive's next sync.
