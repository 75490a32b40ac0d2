# An acknowledgement through the API blocked a controller's events

A model that tested the adapter's fixes found it, by reading the code and then on real processes.

## Symptom and cause

The running adapter withheld an effect of another product, and another client acknowledged that effect. The controller then got
HTTP 503, and missed the cancellation of an unrelated event. `VenSession` took any logged response as a sign that the controller
might have the effect, which guards against a lost state file.

## Fix

A response counts as that sign only for an effect that the process's first read withheld. No earlier process can have sent a
later one. The adapter leaves the other client's acknowledgement in place, and still logs the error.

## Tests and cost

`VenSessionTest.sendsTheOtherEventsWhenAnotherClientAcknowledgesAWithheldEffect` fails without the fix. After a restart that does not
correct the cause, the adapter cannot tell who acknowledged the effect, and answers 503:
`neverOmitsAnAcknowledgedWithheldEffectAfterFileIsLost`.

## Across a restart

The state file now lists the withheld effects whose acknowledgement a running adapter saw arrive, so a restart no longer turns them into
503. An acknowledgement that follows the first read is also known to be another client's. The tests are
`sendsTheOtherEventsAfterRestartsWhileAnAcknowledgedEffectIsWithheld` and `sendsTheOtherEventsWhenAWithheldEffectIsAcknowledgedAfterARestart`.

An acknowledgement between the last poll and the next start still gives 503. I considered trusting any readable file that does not list
the effect as sent. But one restored backup brings back both an old state file and an old federation file, and the adapter's inputs are
then the same, although the controller runs the effect. The API does not say who acknowledged it. Omitting it would stop a plant that
the log shows as delivering.

So the 503 stays, but only while it changes no dispatch. Once an effect or a cancellation that the controller may lack is due within 5 minutes,
the adapter declines the withheld effect, cancels it and sends the rest. Controller and log then agree, whoever had acknowledged it. Declining at
once would make a wrong federation file final at the first poll. The tests are `declinesAWithheldEffectThatTheVenMayHaveOnceAnotherChangeIsDue`, which fails without the fix, and
`keepsAWithheldEffectThatTheVenHasWhileNothingElseChanges`.

## A controller that does not poll

A withheld effect was declined only while a distribution was built, so without a poll its dependents got no notice. After 15 s without a poll, the
session now reads the feed and declines the withheld effects that are due. That read does not decline an effect that has lost its condition, because
an offline controller would keep running it. `declinesAWithheldEffectWithoutAPoll` fails without the fix. The cost is the reads of one poll every 15 s for each
silent controller.
