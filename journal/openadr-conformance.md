# Modification numbers, order and registration ids departed from OpenADR 2.0b

A model that compared the adapter with the conformance rules found these.

| Departure | Now |
| --- | --- |
| A new event of two effects began at number 1 | It begins at 0 |
| A cancellation jumped to the Unix time | The first one adds 1 |
| Cancellations preceded active events | Active events come first, unless they may replace a cancelled one |
| An unknown `registrationID` got 200 | 452 |

The numbers came from the log alone, so that a lost state file could not repeat one. Counting needs to know what was sent, and an
old file looks like a current one. So the adapter counts only for events that its own process created. A count never exceeds
the derived number, which makes the change from one to the other safe. Steps of more than 1 remain after a restart and for
repeats: there the rule conflicts with a right dispatch, and the dispatch wins.

One reported case has no fix that keeps the documented ids. OpenLEADR's default `on_update_event` answers a modification with the earlier answer,
without calling the application. On the wire that is an ordinary `optIn` to the new number. Only a new id for each overlap would
reach the handler, and that cancels running events ([openadr-events.md](openadr-events.md)).

`VenSessionTest.countsVersionsFromZeroAndListsAnActiveEventFirst` and `OpenAdrTest.answersRegistrationAndReportMessages` show it.
`cancelsAbsorbedEventAndLogsNoAnswerToIt` pinned the old numbers, and now pins the new ones. There is no other cost.
