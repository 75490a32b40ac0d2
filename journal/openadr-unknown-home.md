# One unverifiable effect blocked all of a controller's events

A model that tested operators' inputs found it.

## Symptom and cause

An organization was admitted while the adapter ran, and one of its rounds committed the resource. The adapter's federation file
lacked that home, so reading the feed threw before the cursor advanced. Every poll got 503, and the controller missed
cancellations and effects of all other homes.

## Fix

`ClientEffectLog` withholds that one effect, and tries to verify it at each read. Logging alone would leave the round
half-executed in silence, so `VenSession` declines the effect once its window has begun. Declining at once would be final although
an operator may have hours to correct the file. Taking the new home's keys from a replica would end the independence of the check.

Withholding is wrong for an effect that the VEN already has, as after a restart with an older federation file: its omission
cancels it. That case still gets 503.

## Tests and cost

`OpenAdrTest.withholdsAnEffectWhoseOutcomeCannotBeVerified`, and the two tests of withheld effects in `VenSessionTest`. Each read
makes one more request for each unverified round.
