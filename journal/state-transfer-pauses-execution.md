# A state transfer that could not be installed stopped execution for 10 s

**Found by** seed 3586 of the simulation, in release 0.4.0: a timely pledge was refused 10 s after the last fault.

**Cause.** An attempt pauses execution. In that seed, the blocks that were already in the pipeline made the replica catch up just after the attempt had begun, and a replica that may have answered a request must not skip blocks.
The installation was impossible from then on, but it was retried for 10 s. The group needed that replica.

The same pause had other causes: 10 s for a Raft log that lagged or an archive that one member could not confirm, 6 s for a missing offer, and 10 s for a silent source.

**Fix.** Every step ends the attempt at once if it can no longer succeed. Otherwise the pause ends after 1 s and 6 round trips without progress, the replica logs what it waits for, and the attempt continues beside the execution.
It keeps the downloaded rows for a minute, and pauses again once the log has their height. The confirmation of an archive needs a pause, because it asks for the last executed block, so it gets further short ones at doubling intervals.

**What failed.** At first only bytes of the live state counted as progress. At 256 kbit/s a response waits for seconds behind the Raft log, so execution resumed, fetched blocks over the same link, and delayed the next response further.
The transfer never ended. A backlog on the source's connection now counts too. A dead or paused source has none.

**Tests.** `StateTransferTest.executesItsBlocksWhileItCannotSkipToTheDownloadedState` and `executesBlocksWhileASourceIsSilent`.
Seed 3586 passed before this fix too, because later changes had shifted its faults. So I added the check that ends an impossible attempt to release 0.4.0, where the seed fails, and it passed there.

`RestoredArchiveMajorityTest` had relied on the pause: its restored replicas waited 10 s for a third answer. They now execute the foreign block and halt there. That block therefore has a valid certificate now, as an abandoned one has.
A reviewer found that this case then passed with the archive check removed, which it had detected before. `refutesAForeignBlockOnceTheThirdReplicaReturns` stalls the execution, and fails without the check.

**Cost** (argued). After a source's silence, a replica can fetch blocks that it then skips.
