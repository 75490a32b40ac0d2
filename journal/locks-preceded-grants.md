# A later round of version 3 took an earlier round's grant

**Found by** a model that tested upgrades. One organization still ran 0.3.0. Its round recalled the grant of a round with an earlier deadline, which then aborted, in 4 of 4 trials.

**Cause.** To keep two schedulers free of deadlock, every round with locks preceded every round with grants. Only a class comment said so.

**Fix** (`MERGED_PRIORITY`, by block). Both passes use (deadline, round id). The grant pass counts a lock request only before the claims of later rounds. The lock pass treats a claim that lacks kW
like a blocked waiter: no later round gets a lock in its span, and later locks there are recalled once the claim's report shows that it must wait. If the grant pass changes which claims lack kW, both run again.

Computing shares for locks too was rejected without a run: a recalled lock has no timeout that marks it as overdue, so a parked claim would expect it forever. A parked claim thus still waits for a later round's lock.

**Tests.** `MixedRulesPriorityTest`, three cases in `GrantTest`, and `GrantOracle` in `RandomGrantTest`, which mixes versions 1 to 4. The Spin configuration `later-locks` has no timeouts,
and deadlocks if the lock is not recalled, or if it passes the earlier claim.

**Cost** (argued). A pass on a resource with both kinds sorts its lock waiters and visits all grants, and is charged for that. While owners of versions 4 and 5 both serve a round of version 3, they order it
differently, so two rounds can wait for each other until one's grace ends and it parks.
