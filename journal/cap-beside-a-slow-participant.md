# A cap made a round expire beside a distant, unneeded participant

**Found by** a model that tested the core, on real processes.

**Symptom.** The home's own pledge met the target, and an expensive one was 1.2 s away. With `decide_by` 2 s after the deadline,
the round expired only if it had a cap.

**Cause.** A capped round needs every owner fresh or silent. It waited at least 1.25 round trips for a `Confirmed`, even beyond
`decide_by` or the delivery limit.

**Fix.** If the other organizations meet the target,
such a wait ends 2 s before the limit, or halfway there if that is later. The organization is then silent until it
answers, and the others can carry the target.

**Cost.** An answer that would have arrived just before the limit can miss the merit order.

**Test.** `WindowEndTest.cappedRoundFinalizesWithoutAnUnneededSlowParticipant`. All five cases failed without the fix.
