# A withheld effect was stopped 5 minutes before its own stand-down

Found by a model that tested the [fix for hidden stand-downs](openadr-hidden-stand-down.md), on real processes. No release has the fault.

The adapter restarted with a federation file that lacked a running effect's home, and the round was stood down 280 s ahead. The adapter declined the effect at the next poll. Release 0.4.0 left it running.

`WithheldEffects.hasDueStandDown` counted the withheld effect's own stand-down. A decline cannot tell the controller that time. It stops the plant at once, and gives its dependents notices.
That stand-down now counts only if it leaves no delivery, so that the plant does not start.

Tests: `EventUpdateTest.keepsAWithheldEffectInDeliveryUntilItsOwnStandDown` and `cancelsAWithheldEffectThatIsStoodDownBeforeItsStart`. They replace a test that asserted the early cancellation.

Cost, argued: such a plant stops up to one poll after the ordered time, as in 0.4.0.
