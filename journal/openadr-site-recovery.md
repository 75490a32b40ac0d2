# A late optIn acknowledged the effect of a recovered site

Found by a model that read the adapter after a tester had shown a similar fault in the effect runners. Reproduced in process.

After a site recovery, a round can be decided again, and an effect's id can return with another power. The restarted adapter sends that as a modification. But an `optIn` to the lost version that arrived
before the next poll matched the state file, and acknowledged the new power, which the controller had never seen.

Such an `optIn` now gets 450, and the next poll has the new version. `EventUpdateTest.acknowledgesAnEffectOfARecoveredSiteOnlyWithItsNewPower` shows both.

## A lost decline restored a cancelled id

If the recovery lost the decline of an acknowledged effect, its cancelled id returned under a higher number. A controller that ignored that id delivered nothing, and the effect stayed assured without a warning.
The model that wrote the fix above read this, and one that tested the fix reproduced it in process.

The first fix inferred the recovery: the state file names the last change that it reflects, and the log lacked that change. That showed nothing if the state file was lost too, or if the recovered site had issued the effect of that change again.

The feed's cursor already has the number of site recoveries, so the state file now stores it. If the two differ at a start, each acknowledged event that the file lacks or has as cancelled needs [an answer](openadr-unconfirmed-delivery.md). A lost file counts as 0.
`EventUpdateTest.requiresAnAnswerForACancelledIdThatASiteRecoveryRestores` has both cases. On real processes, a controller that ignored the id stayed assured after a lost file before this change, and expired after it. One that answered stayed assured.

Argued cost: a site that was recovered long ago asks for these answers after each loss of the state file. The log does not tell an agent when the recovery was.

## An optOut outlived its effect

A model that tested the [late decline](openadr-unconfirmed-delivery.md#the-late-decline-could-hit-another-effect) showed both cases on real processes. The controller opted out while the site was down, so the adapter stored the answer. The recovery then lost the effect.

| The effect's id | Result |
| --- | --- |
| Was issued again, for another round and window | The restarted adapter declined the new effect |
| Stayed unused | The decline got `NOT_FOUND` and stayed due. Each request of the controller got status 503, by the code until the lost window ended |

**Cause.** A response names only the effect's id, and the adapter logs a stored `optOut` before its first read.

**Fix.** At a recovered site, the adapter logs no response for an effect whose pledge is missing from its round, or whose round has another window. That covers a stored `optOut`, a late answer, which gets 451, and the decline of an effect in doubt.
An `optOut` still declines the same pledge and window at another power. An adapter that keeps running through the recovery, against the manual, does not detect it.

**Tests.** `EventUpdateTest.logsAnOptOutAfterASiteRecoveryOnlyIfItsEffectSurvived` and `declinesAnEffectInDoubtAfterASiteRecoveryOnlyIfItSurvived`. `ClientEffectLogTest.detectsAnEffectThatASiteRecoveryHasLostBeforeTheFirstSnapshot` and `reportsNoLostEffectWithoutASiteRecovery` cover the reads.

Argued cost: one read for each effect of an `optOut` that is logged before the first snapshot. At a recovered site, two more for each effect that the snapshot lacks.
