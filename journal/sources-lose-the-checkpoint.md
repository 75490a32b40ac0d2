# A replica exited if its sources lost their state

**Found by** a model that reviewed the state transfer's limits. `StateTransferTest` showed it.

**Symptom.** A source whose state was erased or corrupt left the transfer for good. After the first such loss, reads of the history waited for the whole copy. After the second the replica exited with 75 and began again,
and beside a dead member that start needed an operator.

**Cause.** A source answered `unavailable` for any checkpoint that it did not hold at that moment. But a source of a group of three that has lost its state must execute every block, since only one other replica could offer a checkpoint.
So it computes the very checkpoint again, and discarded it two checkpoints later.

**Fix.** A replica that is asked for a checkpoint above its own answers `pending`, and retains that checkpoint when it gets there. The receiver keeps it as a source, copies from another meanwhile, and logs both changes.
A short history can be executed before the receiver's next request, so a receiver also names its checkpoint when it is asked for offers, which such a source does first.
The rebuilt rows are trusted no more than before: a read needs two equal answers, and the copy its certified sum. Release 0.4.0 reads `pending` as `unavailable`.

**What remains.** The replica still exits if every source sends wrong rows, has skipped past the checkpoint, or is silent for 30 s while another replica is connected. Nobody it can reach then has those rows.
A newer checkpoint cannot replace them: a block that waits for a read would see names that later blocks bind.

**Tests.** `StateTransferTest.completesTheCopyIfEverySourceLosesItsState` and `secondEmptyReplicaExecutesTheBlocksOfTheOnlySource`, in which a read no longer waits for the copy.

**Cost.** Two fields in the answer to a query.
