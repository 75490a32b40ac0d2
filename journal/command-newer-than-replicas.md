# Commands reported an unknown result against 0.1.0 replicas

**Found by** a model that tested upgrades.

**Symptom.** `troth resource import` and `troth updates` exited with 75, which asks for a retry, against real replicas of 0.1.0. The upgrade
steps lead to that combination.

**Cause.** That release lacks `CheckResource` and `ListRoundUpdates`. The SDK reports `UNIMPLEMENTED` as retryable, because a proxy's 404 has the same status.

**Fix.** If every URL answers a read so, the SDK throws `UnimplementedMethodException`. The command then says that the replicas are too old, and exits with 1.
The error itself stays retryable, so that an agent outlives a proxy's fault. An import that skipped the check could write half of a refused file, so it does not.

**Tests.** `DefiniteResultTest.distinguishesAReadThatNoReplicaImplements` and `OldReplicaErrorTest`.

**With one replica down,** the command still timed out with 75. A read that times out after at least half of the URLs answered `UNIMPLEMENTED` now ends in the
same way. It waits for the timeout first, because the missing replica may be restarting on the new release.
`SlowLinkTest.reportsAnUnimplementedReadWhileAnotherReplicaIsDown` fails without the fix.
