# An optOut that failed once was lost

A model that tested the OpenADR adapter found it, with EPRI's VEN library.

## Symptom

A plant opted out while the adapter restarted, or while the organization had no quorum. The effect never became `DECLINED`, and
the plant whose pledge required it shed alone.

## Cause

That VEN answers each pair of id and modification number once, whatever HTTP says. The adapter repeated the event under the same
number, and forgot an answer that it had received but could not log.

## Fix

- `VenSession` writes an `optOut` to the state file before its first API call. `VenQueue` retries it each second, so the VEN need
  not poll again. Polls have their own permits, because during an outage they would otherwise use all four.
- `ModificationNumbers` raises the number every 15 s while an effect has no logged answer.

## Designs that I rejected

| Design | Flaw |
| --- | --- |
| Add 1 for each repeat | The log derives number 1 for "two effects". After a lost file, the VEN would hold number 1 with one effect, repeat its `optIn`, and acknowledge an effect that it never saw. Repeats therefore use the Unix time, which no derived number reaches |
| Treat the earlier number as superseded | A controller that waits a minute for an operator would get 450 for ever. Every number of one content counts |
| Double the interval | A trip after a long outage would wait for minutes |

## What cannot be recovered

An `optOut` that follows a logged `optIn`, never reaches the adapter, and is not repeated leaves no trace anywhere. Only the VEN
knows that its request failed.

## Tests and cost

`VenSessionTest`: `raisesTheNumberOfAnEventUntilAnAnswerIsLogged`, `logsAnOptOutThatFailedWithoutAnotherRequestEvenAfterRestart`,
and `convergesOnTheLogAndNeverGivesOneNumberTwoContents`, which has 200 histories with lost answers and lost or old files.

An `optOut` costs two more writes of the state file. A VEN that never answers sees a new number every 15 s.

## Requests that never reached the session

Another model that tested the connectors sent six `optOut`s during an outage. All got 503, but those beyond the four permits were
discarded unread. The queued ones were also only in memory, behind a request that waited for a quorum.

Each request is now parsed on arrival, and `VenSession.receiveOpts` stores its `optOut`s under a lock that no API call holds. More permits
would only have moved the limit, and would not survive a crash. The answers keep the events that they matched on arrival, so a poll that
overtakes one does not change its reply. The tests are `storesAnOptOutThatArrivesWhileAPollWaitsForTheLog` and
`OpenAdrTest.storesAnOptOutBeyondTheLimitOnRequests`. Unparsed requests beyond the
permits may take 4 MiB for each VEN.

## An outage that outlasts the window

A model that tested the clients sent an `optOut` before the window, while the organization was paused until after it. The stored `optOut` was
discarded, and the log kept `ACKNOWLEDGED`. The adapter compared each effect's end with the time of logging.

It now uses the time of arrival: the organization's last reported time, plus what the monotonic clock has counted since. Only the effects
that had not ended then are stored, so a delivered one is not declined. The cost: a process that never reached the organization knows no time, so its successor
declines all of the event's effects. `VenSessionTest.logsAStoredOptOutForTheEffectsThatHadNotEndedOnArrival` fails without the fix.

## A number that the state file lacks

A model found this by reading the code. After a lost or old state file, only the log shows which effects a number denotes. During an
outage such an `optOut` matched no event, and was not stored.

`UnmatchedOptOuts` now stores its id, number and time of arrival. The next read of the log matches it by the rule for any other answer,
also against ended events. It keeps at most 1,000 for each VEN.
`VenSessionTest.logsAnOptOutToAnUnstoredNumberAfterAnOutage` and `appliesAnUnmatchedOptOutOnlyToTheEffectsThatHadNotEndedOnArrival` fail
without the fix. The cost is one more field in the state file.

A number that can denote several contents is the subject of [openadr-unknown-version.md](openadr-unknown-version.md).
