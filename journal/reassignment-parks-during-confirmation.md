# A lock reassignment parked a round that awaited a confirmation

**Found by** a model that tested the clearing fixes, with more seeds of `RandomReassignmentTest`. It was not shown on separate processes.

**Symptom.** At seed 170 the history checker reported `parked while it awaited a confirmation`, and no other violation.

**Cause.** A round parks after its grace only if it awaits no `Confirmed`. The parking for a reassignment lacked that condition.

**Fix.** `LockReassignment` finds no reassignment during an attempt that awaits a confirmation.

**Cost.** A round that can finalize without the awaited answer does so without the reassignment.

**Test.** `RandomReassignmentTest.doesNotParkWhileAConfirmationIsAwaited` runs that seed, which failed without the fix. With it, 4,000 seeds pass.
