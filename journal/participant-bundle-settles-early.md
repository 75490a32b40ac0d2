# A participant's bundle is settled while its pledge is on standby

**Found by** a model that tested the operator's tools on real processes.

**Symptom.** A backup ended while a pledge was on standby, and the home called it afterward. `audit verify` accepted the participant's bundle as complete, although a whole committed effect was missing from it.

**Cause.** `VerifiedParticipation.isSettled` required only `Applied`. That message precedes every call and every activation of a deferred effect.

**Fix.** Each deferred or standby pledge also needs a message that ends its wait: the answer to its activation or call, a release, a decline, a lost condition, or the home's retirement.

**Cost.** Such a bundle now needs `--allow-unsettled`.

**Tests.** `ParticipantExplanationTest.settlesOnlyOnceStandbyIsCalledOrReleased`. `ParticipantBundleTest` checks the other direction on histories of every version: if the home's bundle is settled, so is each participant's.
