# A late effect revived the id of an ended event

A model that tested the clients showed it.

A late effect overlapped both an ended event and the active one. The three became one event under the ended id, and the active event
was cancelled. A controller that treats a completed id as final then delivers nothing.

`EventSchedule` now leaves out a chain that had ended when the late effect's round was decided. Only past intervals lose power by
that. The decision's time is another organization's, so the chain must also have ended by our own. Remembering ended ids in the
state file would cover an effect that is issued long after its decision too, but ids must derive from the log.

`VenSessionTest.neverRevivesAnEndedEventForALateEffect` shows it. The cost is one sort for each late effect that overlaps an ended one.

## Deferred effects

Another model that tested the connectors deferred an effect until the event that it overlapped had ended. It was sent under the ended
id, with a number below the controller's. The feed has no time of issue, but it marks such an effect as `late` although it was decided
before its window.

If such an effect outlasts its event's first one, it raises the event's [generation](openadr-earlier-ids.md), and so gives it a new id in
the first distribution. The replay derives that id too. The test is `sendsADeferredEffectThatExtendsAnEndedEventUnderANewIdAtOnce`, which fails without the fix. The cost is a
cancellation and a replacement if the event was still running.

An id is still used again if the controller does not poll between the effect's issue and the event's end, or if the effect was both decided late and
deferred. `VenSession` gives it the Unix time as its number, and treats it like [a restored id](openadr-restored-mapping.md). A new id whenever an
event's first effect ends would cover that, but would interrupt every chain of overlapping rounds. The test is
`raisesTheNumberOfAnEndedEventThatIsExtendedAndDeclinesItWithoutAnAnswer`.

## An extension that another client acknowledged

A model that tested this fix let the pledging agent acknowledge the extending effect. The adapter took that for the VEN's answer, so it did not
treat the id as used again. A VEN that ignores ended ids delivered nothing, and the log kept `ACKNOWLEDGED`. A logged answer now counts only at
the first read, for an event that the state file lacks. `VenSessionTest.declinesAnIgnoredExtensionThatAnotherClientHasAcknowledged` fails without that.
