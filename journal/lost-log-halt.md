# The lost-log halt missed a survivor that had missed two elections

## Found

A model that read the history for weakened checks. A new leader halts if its log ends before a block that it has executed. After seed 1270
halted falsely, the check ignored executed blocks of a later term than the leader's. A survivor that had fetched such blocks, and then
led after the others lost their disks, would propose other blocks at their heights. Nobody ran that case.

## Cause

A replica that fetched the blocks below a snapshot also executed whatever the response held beyond its own Raft log.

## Fix

A fetched block waits until the replica's log has committed its height. The executed height can then exceed the log only if the disk was so at the
start, which the halt checks without regard to terms. It also makes an archive that is ahead of the log a proof that the log was cut.

## Tests

`LostLogTest.replicaExecutesNoFetchedBlockBeyondItsRaftLog` has the schedule of the test that it replaces, which asserted that the replica ran
ahead and then halted.

That left the halt itself without a test, as a model that reviewed the fix noticed.
`LostLogTest.leaderHaltsWhenItsRaftLogEndsBeforeAnArchiveThatItHasNotExecuted` now reaches it through false declarations for two old disks.

## Cost

A replica that catches up executes its last blocks when its log has them, and not earlier.
