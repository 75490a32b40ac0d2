# Declining a withheld effect cancelled an event that never had it

A model that tested the clients found it.

An effect of another product overlapped a running event. When the adapter declined that effect, the event was cancelled, and sent with equal
content under a new id in the same distribution. A declined effect counted as a loss of its chain, even if it had been withheld.

An effect of another product now takes no part in any id. The replay still covers it. An id that such a decline may have cancelled earlier, in
release 0.2.0 or while the product was in doubt, is treated as one that is used again.
`OpenAdrTest.keepsAnEventWhenAnOverlappingEffectOfAnotherProductIsDeclined` fails without the fix.

It remains for an effect whose outcome cannot be verified. That depends on the federation file, and no read of an agent says whether a declined
effect was ever sent. Leaving it out would make a cancelled id current whenever a home is missing from the file, so this was not built. The dispatched kW
are right. `VenSessionTest.replacesAnEventWhenAnOverlappingUnverifiedEffectIsDeclined` is the expected failure.

Three narrower designs were rejected by reasoning, because each exchanges this replacement for a worse fault.

| Keep the id if | Fault |
| --- | --- |
| The state file lists the event without the effect | An old file equals a current one. The id may have been cancelled since, or the controller may hold it with the declined effect. |
| A stored list says that the effect was never sent | Every later id of the chain depends on that list, so a lost file leaves 2^k ids to cancel. |
| This process has sent every version | The replacement moves to the next restart, which must keep ids. |

The adapter's own decline no longer replaces the event. See [openadr-logged-answers.md](openadr-logged-answers.md).
