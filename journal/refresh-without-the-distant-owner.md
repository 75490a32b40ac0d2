# A vote before the last refresh made every effect of a round expire

**Found by** a model that read the [previous fix](refresh-waits-for-unneeded-answer.md). Reproduced on the state machines, not on real processes.

**Symptom.** A precommitted round needed an owner with a round trip of 3.9 or 4.5 s, and also had a nearby owner. After a vote in the
4 s before its last refresh, it could finalize with every effect expired. Round trips of 1.2, 2.5 and 3.5 s did not show it.

**Cause.** Since the previous fix, the home asked the nearby owner alone while it awaited the distant one. Such a `Confirm` cuts the
lifetime of answers to 2 s, and can count as the last refresh.

**Fix.** The home starts no refresh while it awaits its slowest organization and the others are not sufficient. That delays their `Confirm` until it answers.

| Variant | Failures in 120 runs: both round trips, 30 vote times, with and without a paused unneeded owner |
| --- | --- |
| Before | 17 |
| Previous fix reverted | 10, and every run with a paused owner at 2.5 and 3.5 s |
| An answer lasts 1.5 of its own round trips | 12 |
| No refresh while any needed owner is awaited | 2, and new failures at 2.5 s when a needed nearby owner returns late |
| This fix | 2 |

**Open.** One vote time at 4.5 s still fails, and without a paused owner it does so with the previous fix reverted too. It is not traced. By reading, the
delayed last refresh asks the distant owner again when its answer can no longer arrive in time.

**Test.** `LastRefreshTest.issuesEveryEffect`, and `expiresEveryEffectAfterAVoteShortlyBeforeTheLastRefresh` for the open case.
