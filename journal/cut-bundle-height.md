# `verify` overstated the height that a cut bundle covers

## Found

A model that tested the audit removed the later event runs from a settled bundle's last block. `verify` printed "through height 12",
although 12 declines and a notice of that block were gone.

## Cause

Each run has its own Merkle path, and nothing certified says which run is a round's last in a block. Consecutive event numbers prove only
that nothing is missing before the bundle's last event.

## Fix

The summary claims every event *before* the last block's height, and says that later declines and notices may be missing.
`AuditCommandTest.claimsCompletenessOnlyBeforeTheLastBlock` checks it.

`explain` said so only as text. Its JSON and CSV showed a pledge without a response, and no bound. They now have `complete_before`.
`ExplanationAccuracyTest.statesOnlyWhatAPrefixOfTheLogProves` checks that for every prefix of every round's log in ten histories, and fails without it. It also checks that no prefix
gives an `effect_state` that the owner's log contradicts, and found none.

## What remains

A bundle that is cut after its settlement still verifies. No format and no offline verifier can prevent that:

1. Take two histories that are equal up to a time T, at which the round is settled and exported as the file F. In the first, nothing follows. In the second, a
   decline reaches the home after T. A partition can delay one without bound, so that is possible for every T.
2. F is an honest export of a settled round in the first history, so `verify` must accept it, years later too.
3. F exists in the second history as well, with the same bytes, and lacks the decline. `verify` reads only F and the federation file, so it accepts it there.

The argument holds for any content of F, so a certified head for every round in each header does not help. It would move the height that is proved, but
the file's holder still chooses T. A certified "no more events" record escapes step 1, but the home would then have to drop a delayed decline, or wait
for every participant. `verify` would also have to reject every bundle until the window ends, and every released one.

So the tools state the bound. An auditor who needs every decline exports the round from the home's archive, or runs `cross-check`.
`TruncatedBundleTest.claimsCompletenessOnlyUntilTheCut` shows both halves: the cut bundle equals the earlier export, and its stated bound precedes the decline.

## A participant's bundle

The same three steps apply, with the participant's export as F: it is settled before its agent can decline, and before a notice can arrive.
`TruncatedBundleTest.exportsAParticipantBundleThatIsAPrefixOfTheLaterExport` removes the last batches of a bundle, with its decline and notice, and gets the earlier, settled export.
No verifier can refuse the one and accept the other.

A message can also be removed before one that stays, as in `ParticipantBundleTest.verifiesABundleWithoutItsDeclineAndNotice`. Sequence numbers count all rounds of a stream, and undisclosed messages are salted hashes,
so that gap looks like a message of another round. A certified counter for each round and direction would expose it, at the cost of a field in every message and a counter for each round and participant.
It was not built: whoever wants to hide a decline would cut the bundle before it instead, which the proof above covers.
