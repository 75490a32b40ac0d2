# A restart declined a running, acknowledged effect

A model that tested [the fix for withheld effects](openadr-withheld-cancellation.md) found it. No release has it.

**Symptom.** An effect overlapped an earlier one of an unknown home, or a declined one of another product. Its controller took 60 s to answer.
About 47 s after a restart with an intact state file, the adapter declined the effect and cancelled its event.

**Cause.** A process that could send every effect would have cancelled the event's id. Each start therefore treated the id as one that is used again,
and such an id is declined after three unanswered versions.

**Fix.** If the state file lists the event as sent, a missing answer does not decline it. Its number is still raised, it is repeated until it is
answered, and an answer to a possible cancellation is not logged. That mark is not stored, so a second restart does not decline it either.

**Tests.** In `VenSessionTest`: `keepsASentEventThatOverlapsAWithheldEffectWithoutAnAnswerAfterRestart` fails without the fix.
`declinesAnIgnoredIdThatAProcessWithEveryHomeCancelledAfterFileIsLost` and `logsNoOptOutToACancellationIfOldStateAndFederationFilesAreRestored` cover what it preserves.

**Cost.** One case is open again. An operator restores both an old state file and an old federation file, the id was cancelled in between, and the
controller ignores a cancelled id. The effect then stays acknowledged, and is not delivered. Until an answer arrives, the adapter's inputs equal
those of a slow controller with intact files. `keepsAnIgnoredIdAcknowledgedIfOldStateAndFederationFilesAreRestored` is the expected failure.

That case is closed by [openadr-logged-answers.md](openadr-logged-answers.md).
