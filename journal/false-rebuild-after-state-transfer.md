# A state transfer after a key change started a false rebuild

**Found by** a model that tested the state transfer on processes. The receiver logged "Executing the history to rebuild blocks that no replica has" and built a second state, while both other archives were intact. It depended on a timer's phase.

## Cause

Before its installation, the receiver knows no later key set, so it refuses the skipped blocks that it gets. `ArchiveRepair` counted each refusal as a replica that lacks the block, and then called `BlockRebuilder`.

## The fix

A skipped block that some replica has sent is not reported as lost, even if it could not be verified. The repair still moves on to the next height, and returns to this one.

I first made the rebuild check, after its delay of 30 s, that the damaged range had not shrunk. That treats the symptom, and would delay a real rebuild whose range is partly repaired, so I reverted it.

## Cost

A skipped block is not rebuilt at this replica while another keeps sending a copy with an invalid certificate. Checksums prevent that for disk damage.

## Tests

`StateTransferTest.rebuildsNoSkippedBlockThatAnotherReplicaHasSent` removes the signatures from the responses, which takes the same path without the race.
