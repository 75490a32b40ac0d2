# An early TAKEN outlived its cause

**Found by** a model that ran stress tests.

**Symptom.** A firm hold was withdrawn before the deadline, and the round still aborted with `CAPACITY_TAKEN`.

**Cause.** The answer to an early request was final, although capacity changes until the deadline.

**Fix.** In a version 3 block, a request answers `IDLE` in place of `TAKEN` until a `Prepare` has shown that the round
is closed. The home then asks again.

**Tests.** `EarlyRequestTest.usesCapacityThatBecomesFreeAfterTheEarlyRequest`, `EarlyRequestOutcomeTest`, and a rule of
the history checker.

**Other attempts.** Using the participant's clock for the deadline would save a round trip. It was rejected without a
run, because a clock that is ahead brings the fault back.

**Cost.** One more round trip for a pledge that really is taken.
