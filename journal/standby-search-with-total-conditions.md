# The standby search gave up on conditions on the total

**Found by** a model that checked histories. Twenty plants of 40 MW each required a total of 800 MW, which was also `max_kw`. One tripped, and a subset of 40 standby pledges had exactly 40 MW.
The search found no call, so 19 healthy plants got `CONDITION_LOST`, or the round stood down.

**Cause.** An effect whose condition was false was a candidate that the search could release. The table's cheapest solution released some, the last check rejected it because those plants would still run, and branch and bound spent its steps on their subsets.

**Why the checks missed it.** The oracle lists calls, so it only saw rounds of up to 9 pledges, where branch and bound ends. The history checker skipped rounds that the oracle cannot list, and no event said that the search had given up.

**Fix** (`STANDBY_SEARCH`). Requiring [every restorable condition](standby-ignores-a-lost-condition.md) covers the case in which such a call exists. The other searches now get a problem for each range of totals between two thresholds:

- An effect that every total of the range restores is fixed.
- The called kW are bounded by what fits `max_kw` together with the effects that they restore, which a bisection on the total finds. A pledge whose smallest amount exceeds that is no candidate.

With conditions on the total alone, each solution of the table is then a valid call.

**A failed attempt.** With only these two bounds, round 1,098 of 1,500 random ones still reached the step limit. Each trial of the bisection for the largest total searched up to the cap, including the ranges that earlier trials had excluded. It now ends below them.

**Tests.** `StandbyTotalConditionTest` compares rounds of 800 MW and up to 300 pledges with subset sums. None of 1,500 reached the limit. `StandbyDisplacementTest` has the reported round.
The history checker rejects `standby_search_limited` in a round for which the manual promises an exact search. The planted bug is `restored-effects-released`.

**Cost.** Three more passes over the conditions for each range. The bounds also prune other searches. Millions of steps for one call in `PlantedRound`, as the median and the most of seeds 0 to 7:

| Conditional pledges | 1,000 pledges | 3,000 pledges |
| --- | --- | --- |
| 30% | 0.2, 6.7 | 0.2, 0.2 |
| 60% | 0.6, 5.8 | 0.2, 1.4 |
| 100% | 3.8, 20.4 | 4.8, 16.0 |

These figures precede the last change of the bisection. The round of `StandbyCostKnownIssueTest`, with 30%, fell from 18.6 to 0.4 million, so that test now uses the dearest round of the table.
