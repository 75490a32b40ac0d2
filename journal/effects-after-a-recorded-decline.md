# Two ways to issue an effect after a recorded decline

**Found by** a model that tested rules version 3. In both, the agent got its effect and then a `CONDITION_LOST` notice.

## An alternative that is not committed

**Symptom.** With 1,200 seeds, `RandomVersion2Test` failed at seeds 436, 491, 902 and 1144. An owner issued an effect whose
`any_of` named its own declined pledge and another organization's pledge or resource.

**Cause.** An outcome listed only its receiver's pledges, so the owner took every leaf about another organization as
true. For the same reason it missed a zone total or a participant count that its decline had lowered, and the history
checker exempted those two kinds.

**Fix.** The outcome follows `condition_inputs`: a bit for each leaf that was false, and the zone totals and the participant
count that the receiver's conditions read. It needs version 3 only at the home and at that receiver, so a third member
that lags does not switch it off. The decision's event holds the inputs, and a bundle's replay computes them again.

**Tests.** `ConcurrentDeclineTest`, at the outcome and at an `Activate`. Each case also has an effect that must still be
issued. The checker now evaluates every kind of leaf in a version 3 round, and for any outcome that has inputs.

**Considered, not built.**

- Sending the names of the committed pledges that a condition reads could exceed the largest batch.
- Deferring such effects at the home only moves the race from the `Outcome` to the `Activate`.

**Still open with a home at version 1 or 2.** Take two rounds that differ only in which of two equal pledges of another
organization is committed. The owner receives the same outcome in both, apart from an opaque hash, and must issue in one and
withhold in the other. Declining in doubt would destroy a valid effect for good. Waiting has no reliable end, because a `Notice` does
not say which declines it covers. So the owner issues, and the notice follows a round trip later. For an older round's
outcome without inputs, the checker now takes other organizations' leaves as true, as the owner must.
`ConcurrentDeclineTest` has the expected failure.

**Cost.** One more pass over the leaves at each decision, and up to 256 bytes for each committed pledge. Not measured.

## A confirmation that overtakes a decline

**Symptom.** In a version 2 round, the home stopped between an early answer and the deadline. An owner withdrew, and then
declined. The home returned and finalized on that pledge.

**Cause.** Such a round got the report only after the home had refused the withdrawal. A `Confirmed` could precede it, and
so could a `Votes` or an `Applied`.

**Fix.** Once the home has closed the round, it refuses every change that it has not answered. The owner therefore sends
its delayed reports before it answers the first message that shows the closing. A `Confirm` from after the deadline now counts as
one. The existing closing flag records that they were sent, so the new state that an earlier design expected was not needed.

**Test.** `ConcurrentDeclineTest.reportsADeclineBeforeConfirmingInAVersion2Round`, with a home at version 2 and at 3.

**Cost.** One scan of the owner's pledges when an older round closes. The answer to an early request can still precede the
report, but it vouches only for the time of that request, which is before the deadline.
