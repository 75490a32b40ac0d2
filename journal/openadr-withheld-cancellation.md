# A withheld effect was declined without a cancellation (open)

A model found it by reading the code.

**Symptom.** A controller had an event, but its answer was lost. The adapter restarted without its state file, withheld the effect, and
declined it at the window's start. A controller that ignores an omission would run the declined effect.

**Cause.** The replay that derives cancellations leaves out withheld effects. It was repeated only for those with a logged answer.

**Failed attempt.** The replay was repeated from the start of the history whenever an effect that the first read had withheld was declined, verified or ended.
That sent the cancellation. But the adapter cannot tell a first start from a lost file, so it also cancelled ids that it had never sent.
`OldReplicaProductTest` and `OpenAdrTest.keepsAnEventWhenAnOverlappingEffectOfAnotherProductIsDeclined` failed, and the change was undone.

**Test.** `VenSessionTest.omitsAnUnansweredWithheldEffectThatIsDeclinedAfterFileIsLost` is an expected failure.
