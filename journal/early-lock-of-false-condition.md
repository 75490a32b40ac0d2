# An early request aborted a round beside free capacity

**Found by** a model that tested clearing.

**Symptom.** A resource had 60 MW left, and two shared pledges in one round: 60 MW with a false condition, then 40 MW
without one. The first was locked early, the second became `TAKEN`, and the round aborted.

**Cause.** Early requests name every shared pledge, and a `TAKEN` that the round's own locks caused was final. The same
happened without early requests if a condition became false only through the sibling's `TAKEN`.

**Fix.** An early request locks only if the round's whole claim on the resource fits, and otherwise answers `IDLE`. The
home releases locks outside `possible`. A pledge that only sibling locks exclude stays live, and is retried once.

**Tests.** `EarlyRequestTest`; `EarlyRequestOutcomeTest` compares the status and the committed kW of 400 random rounds
with and without early requests, and shows that version 2 fails that. Spin: `early-siblings`.

**Other attempts.** The first fix differed in 2 of 400 rounds. In one, `IDLE` answers arrived separately, so a later
pledge was asked again first and took the capacity; the home now keeps the order of acceptance. In the other, a pledge
that neither fit nor held got the other of its two true dispositions, so the test compares amounts. Asking early only
for `solve(active)` was rejected without a run: a later withdrawal still changes that set.

**Cost.** One more round trip where an early request does not fit, and up to two for each retry. A pledge is retried
only once, and only in a version 3 round.
