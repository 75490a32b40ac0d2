# The history checker rejected some mixed histories

A model that tested standby once saw 18 of 5,300 state-machine seeds rejected, and its generator was lost. Another model wrote `AdministrativeChanges`, which adds departures, retirements,
deletions, changed capacities and leader changes to the standby workload. The checker rejected 8 of its first 3,000 seeds.

| Seeds | Report | Cause | Result |
| --- | --- | --- | --- |
| 774, 1551, 2946 | A probe of an overdue peer | The test: `RecordedBlocks` omitted the leader's term, so the checker did not skip the gap at a leader change | It records the term |
| 1375 | A view is `COMMITTED`, and the owner's log `ABANDONED` | The checker: the disposition was right, but the home's view had an `acknowledge_within` timeout that the retired owner never logged | It accepts a timeout that the home logged, if the two are disconnected |
| 2203 | The escrow exceeds a lowered capacity | The checker: it counted declined kW as usable by a live pledge, although the grant had fallen to 0 | Only the grant is usable |
| 787, 1157 | No notice after a reported loss | The product: the condition needs a conditional pledge of the home, for which nobody reports | Open. `PartialOutcomeTest.onlyWarnsAnEffectThatNeedsTheAbandoningMemberThroughAPledgeOfTheHome` |
| 1401 | The same | The product: a call of standby carries no condition inputs, so an alternative that was never committed counts as true | Open. `PartialOutcomeTest.onlyWarnsACalledPledgeWhoseOtherAlternativeWasNeverCommitted` |

The first two rows match 17 of the earlier reports by their messages. The last, a needless park, did not recur; a wrong overdue state can explain it, which is untested.
The two open cases belong to the [loss reports](partly-delivered-outcome.md), which are newer than that run. Both effects have a warning. The checker rejected them while it required every notice that follows from the home's data. Since a notice [needs a proof](partly-delivered-outcome.md#a-failed-attempt-solving-with-a-lower-bound), it requires only those that follow from a condition's names. The long run is:

```sh
./mvnw -Dquick -pl core -am test -Dtest='RandomRetirementTest#*AdministrativeChanges' -Dtroth.core.seeds=3000 -Dsurefire.failIfNoSpecifiedTests=false
```
