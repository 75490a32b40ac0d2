# A late optIn acknowledged the effect of a recovered site

Found by a model that read the adapter after a tester had shown a similar fault in the effect runners. Reproduced in process.

After a site recovery, a round can be decided again, and an effect's id can return with another power. The restarted adapter sends that as a modification. But an `optIn` to the lost version that arrived
before the next poll matched the state file, and acknowledged the new power, which the controller had never seen.

Such an `optIn` now gets 450, and the next poll has the new version. `EventUpdateTest.acknowledgesAnEffectOfARecoveredSiteOnlyWithItsNewPower` shows both.

## A lost decline restored a cancelled id

If the recovery lost the decline of an acknowledged effect, its cancelled id returned under a higher number. A controller that ignored that id delivered nothing, and the effect stayed assured without a warning.
The model that wrote the fix above read this, and one that tested the fix reproduced it in process.

The state file names the last change that it reflects. If the log lacks that change at a start, each acknowledged event that the file lacks or has as cancelled needs [an answer](openadr-unconfirmed-delivery.md).
`EventUpdateTest.requiresAnAnswerForACancelledIdThatASiteRecoveryRestores` failed before that.

Argued: the log also lacks a change whose effect ended over a day ago, so an old state file can cause the same request. Nothing shows the loss if the state file is lost too, or if the recovered site has issued the effect of that last change again.
