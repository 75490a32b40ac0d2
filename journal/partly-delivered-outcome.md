# A home is lost after only some members received its outcome

A model that reviewed this journal noted that the proof of the [lost last message](last-message-can-be-lost.md) covers this case only if no survivor has the outcome.
The home finalizes, east gets its `Outcome`, and the home is lost before west gets its own. West retires the home and abandons the round.
East's plant, whose condition names west's pledge, kept its effect with only a warning, although east's log proved that the condition was false.

## What a member can prove

| Fact | Who has the proof |
| --- | --- |
| The status and `committed_kw` | East: the home's certificate of east's `Outcome`. It is in east's archive; the state machine keeps only its location |
| West's dispositions in an aborted round | East, by the summary: nothing is committed |
| West's dispositions in a finalized round | Nobody. An `Outcome` lists only its receiver's pledges, and `log_hash` covers events that only the home has |
| West issues no effect of the round | West: its certified `Abandoned` without `outcome_known`, which it already sent to the audience |

**West's effects cannot be recovered.** West and the home each offer 30 kW under a cap that admits one of them beside east's pledge. In one run the home's
pledge is cheaper, and in the other west's is. East gets the same summary and dispositions in both, and west gets nothing. Only the hash differs, and no survivor
has the events to test it against. An effect at west is wrong in the first run, so west can issue none in the second.

Sending every owner's dispositions to every owner would change that. It shows all commitments to all, multiplies the outcome's bytes by the number of owners, and fails again if only
the home's own plants got the outcome.

## The fix

So the survivors can agree only that west does not deliver. From rules version 5, `Abandoned` without the outcome makes every leaf that names the sender false at its receiver.
`LostConditions`, which finds what an organization's own declines have cancelled, then gives the `CONDITION_LOST` notice, or withholds an effect that becomes due later.

- No message is new, and no capacity is released, so no kW counts twice.
- A member speaks only of its own pledges, which it could also decline. It cannot state an outcome.
- A home that still runs declines the same pledges when west's `CLOSE` arrives, so its `Notice` agrees.
- East does not know west's kW, so the notice's lower bound on `remaining_kw` is 0.

It costs one id in the round's row for each abandoning member, and one solve of the receiver's own pledges for each `Abandoned` (not measured).

`PartialOutcomeTest` has the cases. The history checker requires the notice, and accepts such a loss only if the sender's own log has the abandonment.
The first attempt gave no notice at all: `Selection.solve` returns at once if no member is removed, and an abandonment removes none of the receiver's.
That run failed three cases of `PartialOutcomeTest`, and the checker's new rule failed three of `RandomRetirementTest`.

## What stays open

| Case | Why | Expected failure in `PartialOutcomeTest` |
| --- | --- | --- |
| West reports `ABANDONED` while east reports the outcome | Possible, and not built: see below | `reportsAbandonedAlthoughAnotherMemberHasTheOutcome` |
| A condition on a total, or the target | The two runs above look the same to east, and the total holds in one. A notice would stop a plant wrongly, so it gets the warning | `onlyWarnsAnEffectThatNeedsTheAbandoningMemberThroughATotalOrAThirdMember` |
| North's condition names east's pledge, which named west's | East's notice is not a cancellation until its agent declines, and a decline goes only to the home. Members would have to report declines to each other. Not built | The same |
| An `any_of` names west's pledge and a third member's that was never committed | A model that tested the fix saw this on real processes. The outcome lists the false leaves, but east keeps them only for deferred effects, so that leaf counts as true. Storing them for each round was not tried. The history checker assumes the same | `onlyWarnsAnEffectWhoseOtherAlternativeWasNeverCommitted` |

A member that has the outcome, and abandons only deferred effects or standby, does not say which. Their dependents also get only the warning.

**Forwarding the outcome** was designed against the code, and not built:

- East cannot just repeat the summary in a message of its own. West would release holds on east's word that the round aborted, which counts their kW twice if east lies.
- So east must send the home's receipt. Its state machine does not have it, so east's leader would read the archive and propose it as an input, and west would verify it against the home's key history.
- West would have to store that receipt, because its view of a round cites a message in its own log, and clients reject a `FINALIZED` or `ABORTED` without the home's certificate. Bundles and both audits would need the same second source.
- West has certified `ABANDONED` by then, which is a final status for clients and the round feed.

For a finalized round it would change the reported status and no effect. For an aborted one it would also free west's holds.
