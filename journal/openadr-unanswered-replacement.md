# A replacement event was never asked for again

Found by a model that tested the clients, on real processes.

## Symptom and cause

A VEN accepted the merged event of two effects. One was declined, so the other was sent under a new id. The VEN's `optOut` to that id was lost in a restart of the adapter.
The event was repeated only as number 0, which the VEN had already answered, and 40 MW stayed assured that nobody delivered.

`SentEvents.numberEvent` took an event as answered if the log had a response for each effect. That response belonged to the cancelled event. The same held for a
modification that adds no effect, such as a stand-down, and for an answer with an error code.

## Fix

The state file lists the events whose present content has no answer, and each is repeated under higher numbers until it gets one.

It also lists the acknowledged effects that moved out of a cancelled event. They get a request in `Confirmations`, and are declined if the event has begun, was sent three times,
and 5 minutes have passed. The longer of the two timeouts applies because a decline is final, and a controller has [taken 60 s](openadr-restart-decline.md). The request expires with the effect.
An unanswered modification of the same id declines nothing, since the VEN still runs that event.

## Tests

`EventUpdateTest.repeatsAnUnansweredReplacementUnderAHigherNumber`, `repeatsAnUnansweredStandDownAndDeclinesNothing`, `declinesAMovedEffectAtItsStartUnlessTheReplacementIsAnswered`
and `keepsTheAcknowledgementOfAMovedEffectThatEndsBeforeTheTimeout`.

## Cost and limits

Argued: two more lists in the state file, and one more write of it for an answer. A file of 0.4.0 has neither, so its events count as answered, and keep their ids.
A controller that delivers a replacement and never answers it now has that effect declined.

The effect stays acknowledged if the VEN stops polling. If the state file is lost, or a start's replay replaces the stored event with a longer cancellation, the new event is repeated, but silence declines nothing.
