# An effect in delivery was declined if its controller did not answer again

Found by a model that reviewed the journal, by reading, and reproduced in process.

A controller runs an event that a second effect has extended, and whose first effect has ended. The state file is lost, and the log has no `optIn` that names the extended version.
The event may therefore have ended at the controller, which may ignore its id. The adapter repeated it three times, got no answer, and declined the second effect after 45 s.
The controller was delivering it. It got the cancellation, and the dependents got notices.

The cause was the [rule for doubts](openadr-logged-answers.md#design). A controller that delivers in silence and one that ignores the id send the same polls, and a decline was the only way to withdraw an acknowledgement.

## Fix

The adapter repeats the acknowledgement with a `valid_for` of 1 ms, so that it [expires](acknowledgement-expiry.md). The home then warns, and cancels nothing. The event is repeated until an `optIn` renews the acknowledgement or an `optOut` declines it.
The same holds for an [effect that moved to an unanswered event](openadr-unanswered-replacement.md). An unacknowledged effect stays so, which already warns.

The request waits for the effect's start, although an earlier one would have the same result. A pending expiry is in no view, so a restarted adapter would not know that it must cancel it. An expired one is in the pledge, and needs no state file.
Since an answer reverses it, the expiry does not wait for three distributions, and so also covers a controller that has stopped polling.

## What still declines

- A round of rules version 4 or earlier. Its home may not understand the expiry, and the power would stay assured without a warning.
- A doubt that an `optOut` caused. The controller has refused something, and may never repeat that.

## Tests

`EventUpdateTest.expiresTheAcknowledgementOfAnEffectInDoubtUntilTheVenAnswers`, `expiresTheAcknowledgementOfAMovedEffectAtItsStart` and `repeatsAnEventWithAnExpiredAcknowledgementAfterARestart`. The seven tests of the decline now name an older round.
`declinesAnEffectInDeliveryIfItsRoundHasNoExpiry` passes while that fault exists.

## Cost

Argued: a controller that does ignore the id now causes a warning, where it caused a notice and a standby call.

## An effect that ended within the timeout

A model that tested the fix found a regression. Such an effect stayed acknowledged and warned nobody, where release 0.4.0 declined it after its end. The doubt was dropped at the end, before its timeout.
Restoring that decline was rejected by reasoning: it would cancel and replace an event whose other effects are still in delivery. The organization ignores an expiry after the window.

The expiry is now due 20 s before the effect's end at the latest, since the adapter checks only every 15 s for a controller that does not poll.
`expiresTheAcknowledgementOfAnEffectInDoubtThatEndsWithinTheTimeout` fails without that, with and without polls. On real processes, with a doubt from about 40 s before the end, the dependent got no warning before the change and got one after it.

Argued cost: a doubt that arises in the last 20 s leaves the controller no time to answer, so even a healthy one can cause a warning, which its `optIn` clears.
A doubt that arises in the last 15 s can still end unchecked if the controller sends nothing more.
