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

## Behavior in release 0.4.0

- A body above 1 MiB, or above 2 KiB for each event of the largest distribution if that is more, gets HTTP 413. One with a DOCTYPE, more than 32 levels or invalid XML gets 406. A VEN may have 4
  polls and 4 other requests in progress. Further ones get 503, and their `optOut`s are stored. Beyond 4 MiB of those at once,
  they get 429 and are discarded.
- If a file in `state_directory` is lost, old or corrupt, the adapter replays the feed and cancels every event that it may
  have sent. Keep the file across an upgrade from a release before 0.3.0: if that release had missed several of a chain's over 8 declines
  under rules version 1, or one of over 22, its id may be cancelled only by omission.

`OpenAdrTest` runs the adapter between a test VEN and real replicas. The 2.0b schemas are not in this repository. With a
copy of them, it also validates every message in both directions:

```sh
./troth test -Dtest=OpenAdrTest -Dtroth.openadr.schema=/path/to/oadr_20b.xsd
```

The adapter has also been run with the OpenLEADR 0.5.34 client: registration, report registration, overlapping and late
effects, both answers, a lost cancellation, and restarts with an intact, old, corrupt or missing state file. It has not been run with a physical controller.
