# A withheld effect was declined without a cancellation

A model found it by reading the code.

**Symptom.** A controller had an event, but its answer was lost. The adapter restarted without its state file, withheld the effect, and
declined it at the window's start. A controller that ignores an omission would run the declined effect. If the event had a second effect, that one was
also sent under its own id, and ran twice.

**Cause.** The replay that derives cancellations leaves out withheld effects. It was repeated only for those with a logged answer.

**Failed attempt.** The replay was repeated from the start of the history whenever an effect that the first read had withheld was declined, verified or ended.
That sent the cancellation. But the adapter cannot tell a first start from a lost file, so it also cancelled ids that it had never sent.
`OldReplicaProductTest` and `OpenAdrTest.keepsAnEventWhenAnOverlappingEffectOfAnotherProductIsDeclined` failed, and the change was undone.

**Fix.** The first read also derives the ids that a process with another federation file or product could have sent. `WithheldEvents` keeps each
cancellation until the id cannot become current again, or until the event would duplicate an effect that is due. Cancelling at once would make the
usual remedy, a restart with a corrected file, use a cancelled id again.

Those two tests gave the adapter exactly the inputs of this fault, so no fix can pass them. Each now has two cases. If the effect is
issued after the start, the assertions are unchanged. If it exists at the start, exactly one more event is expected: its cancellation.

**Found on the way.** The model that fixed it compared the controller's dispatch with the log in random histories, which showed three more faults.

| Fault | Fix | Test in `VenSessionTest` |
| --- | --- | --- |
| An id that was sent while a home was unknown was only omitted after a lost file. The replay guessed the missing homes from the answers. | It replays a chain without each set of its homes. With more than 4, it tries each single home and the former guess. | `cancelsAnEventThatWasSentWithoutOneHomeAfterFileIsLost` |
| With an old state file and an old federation file, a cancelled id returned below its cancellation's number. | Its number is raised. Also declining it without an answer was [a regression](openadr-restart-decline.md). | `raisesTheNumberOfAnIdThatAProcessWithEveryHomeMayHaveCancelled` |
| A decline's cancellation was one poll late if another withheld effect caused 503. | The adapter checks again after each decline. | `cancelsADeclinedWithheldEffectInTheSamePollIfAnotherOneBlocksDistributions` |

**Tests.** In `VenSessionTest`: `cancelsAnUnansweredWithheldEffectThatIsDeclinedAfterFileIsLost`,
`cancelsAnUnansweredEventWithAWithheldEffectBeforeItsOtherEffectBegins`, and the 100 histories of
`dispatchesTheUndeclinedEffectsWhateverEarlierProcessesWithheld`.

**Cost.** More cancellations of ids that the controller never had. A restart raises the number of an event that a withheld effect would replace.
The replay of a chain with 4 homes computes 15 more sets of events for each change.
