# A put tested energy budgets against the wrong energy

Models that tested clearing and the core found three faults in one check.

| Put | Result | Cause |
| --- | --- | --- |
| Unchanged limits, after a declined commitment was pruned | `CAPACITY_IN_USE`, so no agent could be removed | The energy history did not know what was declined |
| Today's budget below a commitment whose window had ended | Accepted | A budget was tested only through the windows that had not ended |
| A lower budget in a period from which rules version 1 had discarded a commitment | Accepted, and then exceeded | The energy of a current period was taken to be exact |

**Fix**, in rules version 3. The history keeps the declined part of each total. A put tests every budget that it adds or lowers, and whose
period has not ended, against all energy that is not declined. If version 1 discarded some of it, the put gets `INVALID_STATE` with the time to use.

A budget that the put keeps or raises is not tested. Testing all of them would bring the first fault back for each resource that older
rules left overdrawn or without a history. Skipping the kept budgets alone would have cured the reported case, but not a budget that is lowered after the pruning.

A put still counts declined energy where the history cannot tell: if version 2 pruned it, or if the
period divides a quarter hour of varying power. That can only refuse a lower budget. `ResourceKnownIssueTest` shows both cases. The state no longer has those windows.

Rules version 4 ends the second case for what it prunes. A budget in force already kept its own pruned energy, which is exact wherever its period starts,
and now keeps the declined part too (`DeclinedEnergyTest`). Splitting the history's totals at each budget's bounds would also be exact, but repeated puts could
grow a day's row without limit. What earlier versions pruned stays counted until its period ends, which takes at most 31 days.

A decline that followed the pruning was a third case. It is now added to the history, and `BudgetTest.lowersABudgetByWhatIsDeclinedOnceItsCommitmentIsPruned` failed before that.

**Tests.** `BudgetTest` and `PruningTest.keepsButDoesNotLowerABudgetWhoseEnergyVersion1Discarded`. `EscrowOracle` applies the new rule to
every put of the random histories.

**Cost.** One number for a quarter hour with a decline. Lowering a budget reads one history row for each past day of its period. An agent that
reports its remaining energy must add what the period has committed, or start the period later.
