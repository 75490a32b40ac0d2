# Two ways remain to issue an effect after a recorded decline

**Found by** a model that tested rules version 3. Both are **still open**, with expected failures in
`ConcurrentDeclineTest`. In both, the agent gets its effect and then a `CONDITION_LOST` notice.

## An alternative that is not committed

**Symptom.** With 1,200 seeds, `RandomVersion2Test` failed at seeds 436 and 1144. An owner issued an effect whose
`any_of` named its own declined pledge and another organization's pledge or resource.

**Cause.** An outcome lists only its receiver's pledges, so `LostConditions` takes every leaf about another organization
as true, also one that was false at the decision.

**Considered, not built.** Taking such a leaf as false would cancel valid effects without the home's knowledge. The owner
needs the leaf's value in the outcome, or a way to defer the effect itself. Both change the messages. The history checker
keeps reporting the case.

## A confirmation that overtakes a decline

**Symptom.** In a version 2 round, the home stops between an early answer and the deadline. An owner withdraws, and then
declines. The home returns and finalizes on that pledge.

**Cause.** Such a round gets the report only after the home has refused the withdrawal. If the home sends a `Confirm`
before it receives the withdrawal, the `Confirmed` precedes the report. A version 3 round is not affected.

**Considered, not built.** A `Confirm` from after the deadline shows that every unanswered change will be refused, so the
owner could report first. It would have to store that it has reported, and the audit and the checker would have to follow.
