# After a lost state file, an optOut declined too few or too many effects

A model that tested [an earlier fix](openadr-lost-opt-out.md) found the second fault on real processes. The first was a stated limit of that fix.

## Symptom and cause

The state file was lost, and the controller opted out of an event that now had several effects.

| Symptom | Cause |
| --- | --- |
| The `optOut` was discarded. If an outage outlasted the window, the log kept `ACKNOWLEDGED`. | A number that could denote several contents matched nothing |
| After a second start, the answer was also logged for an effect that the controller lacked. So was an `optIn`. | The first start stored the event that it derived, and the second took that as the content of any higher number |

## Fix

The file now has the time by which its events' effects had been read. It is evidence only for a Unix-time number above that time. Marking
derived events as unsent is not enough: one can be sent as number 1, and ignored by a controller that holds a higher number.

`VenSession.matchUnknownVersion` declines the effects that every such version has. That cancels the event, and the rest is sent under a new id.
`UnconfirmedOptOuts` stores the effects that the version may have had. The controller has either refused or never received them, so they are
declined when due, unless it answers a later version first.

I rejected declining every effect whose round was decided before the number's time. An effect can be issued long after that decision, and the feed
has no time of issue.

## Tests

In `VenSessionTest`, `logsAnOptOutToAnExtendedEventAfterFileIsLost` and `logsNoAnswerForAnUnsentEffectAfterASecondStart` show the two faults.
`requestsAnotherAnswerForAnEffectThatAnOptOutMayHaveCovered` and `expiresOrDeclinesAnEffectThatAnOptOutMayHaveCoveredIfItBeginsWithoutAnAnswer` cover the uncertain effects.
`acceptsOnlyCurrentVersionAfterFileIsLost` had pinned the discarded `optOut`, and now makes the same assertions for an `optIn`.

## Cost

Three fields in the state file. The decline of an uncertain effect waits for the controller's next answer, at most until about a minute into its window.

## Open

Two cases remain if the file is lost and the controller cannot be asked again before the window ends. In each, a controller that did deliver
gives the adapter the same inputs, so a decline could be wrong too.

| Case | Expected failure |
| --- | --- |
| The event joined two chains. Its number may be from before that, when the second chain was a separate event. | `keepsAJoinedEffectAcknowledgedIfAnOutageOutlastsItAfterFileIsLost` |
| The id has been replaced, and the number is not 0, so it may be the cancellation's. | `discardsAnOptOutToARepeatOfAReplacedEventAfterFileIsLost` |

Both are closed by [openadr-logged-answers.md](openadr-logged-answers.md).
