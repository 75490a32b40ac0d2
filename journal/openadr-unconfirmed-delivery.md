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

## After an optOut, and in a round of version 4

The first fix kept the decline in two cases, and a model that was fixing the known issues reproduced the first in process.

- **An `optOut` to a superseded version.** A controller accepted an extension, and its `optOut` to the earlier number arrived late. The effect in delivery was declined 45 s later. Its acknowledgement now expires instead.
  `expiresAnEffectInDeliveryThatAnOptOutMayHaveCovered` shows that. My first version also dropped the doubt at the end of an unacknowledged effect, and the 300 random histories of `declinesEveryEffectOfAnOptOutWhateverHappensToTheFile` found refusals that were never logged.
  An effect that ends without an expiry is therefore still declined, after its end. Argued cost: a controller that did refuse, and stays silent, causes a warning where it caused a notice and a standby call.
- **A round of version 4.** The adapter asked for a round of version 5, but the expiry needs only a round of version 4 whose owner and home have since activated version 5. `ExpirySupport` now reads both from the status that each check fetches anyway.

## What still declines

An owner or a home of rules version 4 or earlier, or a round of version 3 or earlier. No fix exists in those rules: their only message that withdraws an acknowledgement is the decline, and a controller that delivers in silence sends the same polls as one that ignores the id.
Never declining would leave the second one assured without a warning. The decline at least cancels the event, so the log and the controller agree.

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

A doubt that arose in the last 15 s still ended unchecked if the controller sent nothing more, because each request checked before it raised its own doubts. The distribution, and the match of an `optOut`, now check again at once.
If that write fails, the distribution is still sent, and the check is repeated a second later. `expiresAnAcknowledgementWithTheDistributionThatPutsItInDoubt` reproduced it. Cost: such a distribution waits for one block.

## The adapter's record of an expiry was wrong

One model that tested the expiry read the first case, and another reproduced it and found the second, both on real processes.

| Case | Result | Cause |
| --- | --- | --- |
| The resource lacks the adapter's agent when the expiry is due | The effect stayed assured, although the agent was restored in its window, and got no decline after its end | A refused request counted as an expiry, so it was never repeated |
| The adapter is down from after the expiry until after the end | An effect that a stored `optOut` may have covered was declined, despite its expiry | The first check preceded the first read, which is what shows an expiry |

An expiry now counts only if the organization accepted it and answered before the effect's end, since it ignores a later one. No doubt causes a decline before the first read.
`ClientEffectLogTest` and `declinesAnEndedEffectAfterARestartOnlyIfItsAcknowledgementHadNotExpired` fail without that. The in-memory log had hidden both bugs: it refuses no expiry, and knew each one before its first snapshot.

Argued cost: a refused expiry is sent again at each check, and a decline that is due at a start waits for the next check, at most 15 s.

## An old effect was declined despite its expiry

The model that fixed the previous bug noted this case, and another reproduced it on real processes whose clocks it moved 3 days ahead with libfaketime.
The adapter was down from after an expiry until then. At its start it declined the effect, which a stored `optOut` may have covered.

**Cause.** The adapter learned of an expiry only from its own timely request or from a snapshot. A snapshot omits the effects that ended before the previous UTC day, and does not read an ended effect's pledge again.
By the code, an expiry that was applied just before the end, but whose response was late or lost, led to the same decline.

**Fix.** Before it declines an ended effect in doubt, the adapter reads its pledge, and drops the doubt if the acknowledgement has expired.

**Tests.** `declinesAnEndedEffectAfterARestartOnlyIfItsAcknowledgementHadNotExpired` also restarts after 3 days, and fails without the fix. The in-memory log had hidden the bug, because it knew the expiry of an effect that its snapshot omitted.

Argued cost: one read for each such decline. The response has a receipt, so the read fails while the pledge's block is in an unreachable history store.

## The late decline could hit another effect

A model that read the previous fix found two faults. Neither was run on real processes.

**Causes.** A decline names only the effect's id, which a site recovery can free for another round or window. The adapter even declined if the pledge was missing from its round. And one failed read ended the whole check, so the other declines waited and the VEN got status 503.

**Fix.** The adapter declines an ended effect only if its pledge is issued in the same round and that round has the same window. From rules version 5 the request has `if_cursor`, which covers a recovery after those reads.
`if_cursor` alone would not do: an adapter that restarts after the recovery has a current cursor and the old state file. These declines now come last, and one that fails stays due without ending the check.

**Tests.** `ClientEffectLogTest.declinesNothingIfASiteRecoveryHasReusedTheIdOfAnEndedEffect`, `sendsTheFeedCursorWithTheDeclineOfAnEndedEffect` and `EventUpdateTest.servesTheVenWhileThePledgeOfAnEndedEffectIsUnreadable`.

Argued cost: a second read for each such decline. While a read fails, each request of that VEN waits for the client's retries of it.
