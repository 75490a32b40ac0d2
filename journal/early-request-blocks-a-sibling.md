# The early request of a pledge with a false condition blocked its sibling

**Found by** a model that tested the core, on real processes.

**Symptom.** Another round had locked 50 of 100 MW. A round had shared pledges of 60 MW with a false condition, and of 30 MW. The
30 MW were never locked.

**Cause.** The home asked for both early. The first blocked the resource's queue, and a request cannot be cancelled.

**Fix.** The home sends no early request for a pledge whose condition is false, if a shared pledge of its resource follows it. A
condition that becomes false after the request still leaves that request queued for one grace period.

**Cost.** An early request for such a conditional pledge solves the round. If the condition becomes true in the last round trip,
the pledge may be asked only at the deadline.

**Test.** `EarlyRequestTest.pledgeWithAFalseConditionDoesNotQueueAheadOfItsSibling`. Both cases failed without the fix.

## Undone (open)

Another model that tested the core showed on real processes that the cost was a wrong outcome, with no fault. A pledge whose condition became true in the
last round trip was asked after its sibling, or after a later round. That one took the capacity, and the round aborted with `TARGET_NOT_MET`.

Withholding the siblings' early requests too would keep their order. It was not built, because a later round would still lock the capacity and finalize before
the recall arrives. A fix needs a message that cancels a request.

The original fault needs another round that keeps its lock, as when its home is down, so it is the lesser one. The home asks for every pledge again.
Both cases of `EarlyRequestTest.commitsAPledgeWhoseConditionBecomesTrueInTheLastRoundTrip` failed before that.
`queuesAPledgeWithAFalseConditionAheadOfItsSibling` shows the open fault.
