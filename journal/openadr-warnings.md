# The OpenADR adapter dropped every warning

Found by a model that reviewed the journal against the guarantees, by reading.

## Symptom and cause

A plant behind the adapter kept running while its round's home was unreachable or its condition was at risk, and neither its controller nor the
adapter's log said so. `ClientEffectLog` read only the feed's effects and notices.

## Fix

The adapter requests warnings. `EffectWarnings` logs and counts each one of an effect that has not ended, and keeps the last by effect. The idle read,
every 15 s, does so for an offline VEN too. The adapter has no metrics endpoint, so the count is a field of the log line.

The event's `vtnComment` gets `warning=REASON effect=ID`. A changed event needs a new `modificationNumber`, so a changed warning is numbered as a repeat:
the content is the same, and an answer to an earlier number still counts. The VEN need not answer it, and nothing is declined.

The state file [has the warnings that were sent](openadr-restart-raises-number.md), so a start delivers a clearance from the downtime.

My first version also sent `UNACKNOWLEDGED`. `OpenAdrTest` showed that an event which waits for its first poll then starts at the Unix time instead of 0, and the clearance
would ask every slow controller for a second answer. That reason is now always logged, but sent only after another one.

Rejected by reasoning: a further signal, which a controller that does not know it may answer with an error or an `optOut`; and a cancellation, since missing evidence must never cancel.

## Tests

`EventUpdateTest.sendsAWarningAndItsClearanceUnderHigherNumbers`, `sendsAClearanceThatWasLoggedDuringARestart` and `logsAnOptOutToTheNumberBeforeAWarning`;
`EventXmlTest.appendsWarningsToTheComment`; and `OpenAdrTest.sendsAWarningInTheEventsComment`, on real replicas. No test reads the log line.

## Cost

Argued, not measured: no further request to the organization, and one more distribution for each change of a warning. A controller that asks a person about every modification asks again, so an active event is [no longer modified](openadr-refused-warning.md).
