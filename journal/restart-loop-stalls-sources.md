# A replica that kept crashing during its state transfer stopped its sources

**Found by** a model that tested replication on processes. At 800 to 1,300 pledges/s, the organization acknowledged nothing for over 15 s after 48 to 90 restarts of one empty replica.

## Cause

Each start asks for offers, and `RetainedSnapshots.listOffers` renewed the lease of every retained snapshot. So none expired, and each start added about two.
Every checkpoint writes an undo log for each durable snapshot, so its cost grew with the number of restarts, at both sources alike.

## The fix

An offer has a lease of its own, of 30 s, and renews it only for the two newest snapshots. The lease of a read ends as soon as every reader has begun a later transfer.
A source thus retains the checkpoints that it has offered in the last 30 s, and one for each member that may be copying.

An older snapshot is still offered for 15 s, without a renewal. Offering only the newest two would be simpler, but a source that is always two checkpoints behind the other would then never match it.
I also rejected releasing a replica's offers at its next request: a repeated request can overtake the use of the first answer.

## Cost

A receiver must select its checkpoint within 15 s of an offer, where it had 60 s. It waits at most 6 s and two round trips for offers. If it is slower, the attempt ends and is repeated.

## Tests

`StateTransferTest.sourcesRetainABoundedNumberOfCheckpointsForAReceiverThatKeepsCrashing` counts the undo logs after 15 restarts.
