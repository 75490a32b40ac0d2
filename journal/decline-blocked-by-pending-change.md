# A pending change blocked a decline

**Found by** a model that tested clearing.

**Symptom.** While the home was down, a tripped plant withdrew and then got 503 for every decline. The home returned,
refused the withdrawal and finalized on that plant.

**Cause.** `Responses` refused a decline while the pledge or a change of it was pending.

**Fix.** A version 3 block records it from the deadline on. A version 3 round gets the report directly behind the
change, and a version 2 round once the change is refused or the round has closed, because its home would log a report for a withdrawn pledge as
invalid. A pending pledge is reported with its acceptance. A pledge and its pending replacement are declined together,
and consume the larger amount.

**Tests.** `PendingDeclineTest`, for rounds of both versions, and the random suites. Spin: `pending-declines`.

**Other attempts.** The first run failed because the home still rejected the report for a withdrawn pledge.

**Cost.** A declined pending pledge keeps its hold, and so prevents a lower capacity, until the home answers.

## The home ignored the decline of a replaced pledge

**Found by** a model that read the code.

**Symptom.** The home had accepted a replacement, and its answer was on the way when the plant tripped. The home logged the decline of the original, and then finalized on the
replacement and issued its dependent's effect.

**Cause.** The owner declines both, but can report the replacement only once it has its number.

**Fix.** The home applies the decline of a replaced pledge to its replacement, and the second report changes nothing. The history checker and the audit follow that rule.

**Tests.** Both cases of `ReplacementDeclineTest`, before and after the decision, failed before.

**Cost.** Such a decline rebuilds the round's index of names.

A model that tested the core found the replacement's case too, on real processes behind a one-way firewall: the home issued a dependent effect
4 s after it had logged the decline. Its script passes with the fix that `ReplacementDeclineTest` covers.
