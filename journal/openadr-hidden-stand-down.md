# A withheld effect hid a scheduled stand-down from the controller

Found by a model that tested the connectors, on real processes.

## Symptom and cause

The adapter restarted with a federation file that lacked the home of an effect for the next day, so every poll got HTTP 503. The running effect's round was
stood down 45 s ahead, and 7 s before that time the controller still had 40 MW for the rest of the hour.

`WithheldEffects.hasDueChange` ends the 503, by declining the withheld effect, when another change is due. It counted issues and declines. A stand-down is neither.

## Fix

A stand-down within the next 5 minutes is a due change, unless the VEN has answered an event that has it. Having sent it is not enough, because that response may be lost;
the [record of unanswered events](openadr-unanswered-replacement.md) tells the two apart. The withheld effect's own stand-down counts [only if it leaves no delivery](openadr-early-stand-down.md).

A wrong guess: I expected a lost state file to hide the stand-down as well. It does not, because every effect then counts as newly issued.

## Tests

`EventUpdateTest.sendsADueStandDownAlthoughAnotherEffectIsWithheld`, `keepsAWithheldEffectOnlyIfTheVenHasAnsweredTheStandDown` and `cancelsAWithheldEffectThatIsStoodDownBeforeItsStart`.

## Cost

Argued: with a wrong federation file, a withheld effect is declined in one more case. If it is in delivery, it stops up to 5 minutes before the other effect's stand-down would have stopped it.
