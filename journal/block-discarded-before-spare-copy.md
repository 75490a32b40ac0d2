# A Raft snapshot discarded a block before it had a spare copy

**Found by** simulation seeds 1883 and 9719. A model that tested state transfers then showed it on real processes with the default settings.

**Symptom.** One member of three missed a block, and the others crashed within 2 s, just after a Raft snapshot. One damaged record and one erased disk
then lost the block, and the organization stopped for good.

**Cause.** A snapshot discarded every block that a majority had archived, and the spare copy came up to 2 s later. After a crash with no copies yet, the copier
also took everything that it had certified before catching up as needing none, so the window never closed.

**Fix.** The copier tells the log the first height that is neither copied nor known to be on every member, and a snapshot keeps the blocks from there.
A starting copier now skips only what its log has discarded, which by this rule was covered. It copies at once while any member is silent or incomplete.

| Option | Verdict |
| --- | --- |
| Skip a damaged block, and retry it later | Not built. The set of holes would have to survive a restart. While the copier waits, the log is the second copy of that block and of all later ones |
| No limit on what the log keeps | A snapshot has those blocks, and its receiver holds them in its heap. The limit is 64 MiB, beyond which the oldest are discarded as before. The copier then passes a damaged block that the log has dropped |
| Copy after 2 s beside an incomplete member too | Built first. `StateTransferTest.logDiscardsWhatTheOtherReplicasHaveArchived` failed, because the log grew by those 2 s. Nothing is gained by waiting for such a member |

**Tests.** `SpareCopyTest.repairsABlockThatIsDamagedBeforeItsSpareCopy` was the expected failure. `SpareBlockCopierTest` has the restart and the damaged block,
and `CommittedBlocksTest` the limit. Both seeds fail at 013f8edf and pass with this fix on top of it. The process script passed 1 of 1.
Seed 9719 was not diagnosed further, and a fix also shifts a schedule, so its cause remains an inference.

**Cost** (argued, not measured). A snapshot has under 1 s more of blocks, or 2 s while a member lags. A restart copies the blocks since the last snapshot once.

**What remains.** The copier writes at most 16 MiB/s. If it falls 64 MiB behind, the oldest blocks again have one local copy until it reaches them.
