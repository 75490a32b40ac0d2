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
