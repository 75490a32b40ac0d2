# An expired token declared a disk intact

A model that tested the fix of [one replica's clock](one-clock-decided-answers.md) showed it with real processes. A group stopped, an admin token then expired, and one replica
started alone. `declare-disk-intact` with that token took effect, where release 0.4.0 answered 401. It needed the replica's signing key too.

**Cause.** Without the majority's time, authentication refused only what the last block proved expired. A command's block checks the expiry again, but a declaration takes
effect without a block.

**Fix.** While the majority's time is unknown, a declaration also refuses a token that has expired by the replica's own clock.

**Test.** `TokenRotationTest.expiredTokenDeclaresNoDiskWhileTheMajorityIsDown`.

**Cost** (argued). A lone replica whose clock is ahead can refuse a valid token with an expiry. The error advises a token without one, and one such admin token always exists.

A second model confirmed that refusal on real processes, with the clock 120 s ahead and a token valid for under 100 s. A token valid for an hour, and one without an expiry, were accepted.
No rule can accept that token and refuse an expired one. A lone replica has the same disk, token and clock reading whether its clock is right and the token has expired, or the clock is ahead.
Expected failure: `TokenRotationTest.refusesAValidTokensDeclarationIfALoneReplicasClockIsAhead`.

The refusal delays no recovery. A group makes no block until a majority's clocks agree, and from then on the token is judged by that time. The error now shows the replica's time, and says to correct the clock or start a majority.
Test: `TokenRotationTest.acceptsAValidTokensDeclarationDespiteItsClockOnceAMajorityAgreesOnTheTime`.
