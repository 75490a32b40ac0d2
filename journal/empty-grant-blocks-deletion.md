# An empty grant prevented a resource's deletion

A model that tested the closing found it. A round had parked, and the resource's only pledge was declined. The view had no holder, but the deletion got `CAPACITY_IN_USE` until the round ended.

**Cause.** A grant lasts until the outcome, even at 0 kW, and `Admission.checkDeletion` counted every one.

**Fix.** With `DELETION_BESIDE_EMPTY_GRANTS` it counts a grant only if some of it is not declined, as a put does. The grant itself stays, so its declined kW are still consumed if the resource is created again.

**Tests.** `ResourceDeletionTest.deletesBesideTheEmptyGrantOfAParkedRound` and `keepsADeclinedGrantConsumedThroughADeletion`.

**Cost.** None but the rules version.
