# Standby was not called for a lost condition while the target held

**Found by** a model that tested standby. A round had a target of 800 kW, and committed 1,000 kW. A plant of 100 kW tripped, and a running plant that required a total of 1,000 kW got `CONDITION_LOST`, while 100 kW stayed on standby.

**What was promised.** `docs/standby.md` called standby only for the target. But the table of half-executed rounds promises that standby which can replace a plant prevents a half-execution, and a false condition is one. So the rule was wrong.

**Fix** (`STANDBY_SEARCH`, blocks of rules version 5). `StandbySelection` first looks for the cheapest call that meets the target and restores every condition that the whole standby would. If that does not fit `max_kw`,
the call restores the target as before. Once the target holds, a call restores the first condition that fits, and the next evaluation tries the others.

**Rejected.** Restoring the target first in every case. A pledge is called once, so a divisible one would be spent on the smaller amount.

**A failed attempt.** I first left the restored effects out of the search's order, and tested them only in its last check. The search assumes that such pledges cannot fail, so it never raised a divisible pledge for them:
4 of 10,000 small rounds departed from the oracle. `FitProblem.required` now makes the bounds and the amounts respect them.

**A side effect.** Requiring the conditions prunes the search. Of 10 planted rounds of 1,000 and 3,000 pledges, 9 now take at most 1.5 million steps. Two of these took over 16 million before. The other takes 18.6 million, so `StandbyCostKnownIssueTest` now uses it.

**Cost** (argued). A call can buy more than the target, up to what the conditions need. If the first search fails, it adds to the time of the others. A condition of another product's pledge causes no call by itself.

**Tests.** `StandbyConditionTest`, whose first case asserted the loss before. `StandbyOracle` has the new ranking, and `StandbySelectionTest` now also compares the rounds whose target holds.
The history checker and the promise check accept a call beyond the target only if it restores a condition.
At first that included the condition of a pledge in the same call, so a needless pair of pledges passed. A model that reviewed the checkers limited it to earlier effects.
