# An extension over an old decline replaced a running event

Found by a model that tested the connectors, on real processes.

An effect for a later window is declined. Another runs as its own event. A third overlaps both windows. The running event was cancelled, and the same distribution had
its replacement with the right power, where a modification was expected. That matters if the controller ramps down at a cancellation, or refuses the new id.

`EventSchedule.createEvent` hashed every declined effect that overlaps the event's present span into the id, so the id changed when the span grew over one.

## Fix

The hash has the declines that the event overlapped when it began or last lost an effect. `createEvent` finds that change by reverting the history. The id still follows from the log, and at each such change it equals the id of 0.4.0.

The rules differ only after an extension over a decline. There, an upgrade would have returned to the id that 0.4.0 had cancelled. So the search also stops at an id that is known to have been sent: the state file has it, or a logged `optIn` names it.
`PastEvents` lists the ids of both rules after a lost file.

Rejected by reasoning: keeping the id in `RetainedEventIds` only postpones the replacement to the next restart. Choosing the rule by the round's version would keep the fault in mixed federations, and an old adapter can serve a new round.

## Tests

`EventUpdateTest.modifiesARunningEventThatIsExtendedOverAnEarlierDecline` and `keepsTheIdThatRelease040GaveAnExtensionOverADecline`, each with and without the state file.

## Cost and limits

Argued: a replay derives each state twice, and a start after a lost file sends one more cancellation for each such extension.
If 0.4.0 has replaced such an event, the controller has not answered, and the state file is lost in the upgrade, the adapter returns to the cancelled id. The log cannot show that, so such an id needs
[an answer](openadr-unconfirmed-delivery.md). The first version of the fix asked for none, and a controller that ignored the id left the running effect assured (`EventUpdateTest.requiresAnAnswerForAnIdThatRelease040MayHaveReplaced`).
A return to 0.4.0 replaces the event once.
