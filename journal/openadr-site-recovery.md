# A late optIn acknowledged the effect of a recovered site

Found by a model that read the adapter after a tester had shown a similar fault in the effect runners. Reproduced in process.

After a site recovery, a round can be decided again, and an effect's id can return with another power. The restarted adapter sends that as a modification. But an `optIn` to the lost version that arrived
before the next poll matched the state file, and acknowledged the new power, which the controller had never seen.

Such an `optIn` now gets 450, and the next poll has the new version. `EventUpdateTest.acknowledgesAnEffectOfARecoveredSiteOnlyWithItsNewPower` shows both.

Not covered, and only read: if the recovery loses the decline of an acknowledged effect, its cancelled id returns under a higher number. It is repeated until it is answered, but a controller that ignores that id causes no expiry.
