# Declining a withheld effect cancelled an event that never had it

A model that tested the clients found it.

An effect of another product overlapped a running event. When the adapter declined that effect, the event was cancelled, and sent with equal
content under a new id in the same distribution. A declined effect counted as a loss of its chain, even if it had been withheld.

An effect of another product now takes no part in any id. The replay still covers it. An id that such a decline may have cancelled earlier, in
release 0.2.0 or while the product was in doubt, is treated as one that is used again.
`OpenAdrTest.keepsAnEventWhenAnOverlappingEffectOfAnotherProductIsDeclined` fails without the fix.

The adapter's own decline of an unsent effect [has its own reason](openadr-logged-answers.md), and changes no id either.

## Another client declines an effect that cannot be verified

Whether an effect is verified depends on the federation file, and the log does not say whether a declined one was ever sent.

| Keep the id if | Result |
| --- | --- |
| The effect is unverified now (reasoning) | A cancelled id becomes current whenever a home is missing from the file |
| The state file lists the event without the effect (reasoning) | An old file equals a current one. The id may have been cancelled since |
| A stored list says that the effect was never sent (reasoning) | Every later id of the chain depends on that list, so a lost file leaves 2^k ids to cancel |
| The running process had that id, with equal content, at its previous read | Built, as `RetainedEventIds` |

The retained id is one that the log gave before the decline, so the replay already cancels it, and nothing is stored.
`VenSessionTest.keepsAnEventWhenAnotherClientDeclinesOverlappingUnverifiedEffects` was the expected failure.

A restart before the event ends still replaces it, with equal content, and must. Take a second history, in which a process without the state file has meanwhile
cancelled the id, and the file is then restored. The log and the file are the same in both. Keeping the id would there send a cancelled one, which a controller may ignore.
