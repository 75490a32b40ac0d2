# A scrub passed without a member

**Found by** a model that tested the recovery fixes. On starved cores, `ManualTest` failed because `replica scrub --except` listed the members of epoch 0 as the current ones.

**Symptom.** A group had grown to 4, and the fourth replica was down. The other three were paused for 7.5 s as `troth replica scrub` began. It listed those three, and exited with 0.
With pauses of up to 5 s it exited with 1.

**Cause.** If no majority confirms the members within 5 s, `ReplicaGroup.fetchView` returns the latest key set that the command knows, which can be that of the federation file. That suits `replica status`.
The scrub kept that list after the group had answered again. `verify-keys` and the key set changes began with the same view.

**Fix.** Those commands call `fetchConfirmedView`, which waits for a confirmation until `--timeout`, and then fails with `UNAVAILABLE`.

**Test.** `RemovedReplicaTest.getsNoTokenFromAnyClientWithOrWithoutAMajority` requires that error from a scrub without a majority.

**Cost.** Without a majority, a scrub prints that error in place of its table.
