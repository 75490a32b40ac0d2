# A leader that reached its relay through a follower tried only one of its replicas

**Found by** a model that tested the core and its links on real processes.

**Symptom.** Two organizations were cut from each other, one's leader could not reach the third, and the replica of the third that served its proxied stream could not reach the sender. The peer stayed `UNREACHABLE`, although two other replicas could have relayed.

**Cause.** The fallback to the relay's other replicas used only the leader's own links, which were the broken ones.

**Fix.** If the relay's working link is proxied, the fallback draws from the links through every follower.

**Cost.** Further connection attempts through followers while no route works.

**Test.** `PartialCutTest.findsTheOnlyWorkingReplicaOfARelayThroughAFollower` failed without the fix in the two cases in which the serving replica is cut.
