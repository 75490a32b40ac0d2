# An abort did not name the round that took the capacity

**Found by** a model that tested closing on real processes. Two shared pledges of 50 MW each required a total of 100 MW, and an earlier round took half of their resource. The abort was right, but both pledges were
`ROUND_ABORTED` with no reason and no rival. In another round, `shortfall_kw` was 70 although 40 of the 70 kW were attainable.

## Cause

When no packing met the target, the outcome used the first packing *after* its conditions were solved. That set is often empty, and every pledge fits beside an empty set, so none was taken. The shortfall came from the same set, which need not be the largest.

## The fix

In blocks of rules version 5, `MeritSelector.explainMiss` bisects the target for the largest attainable set, and states what that lacks. It then packs the other pledges beside that set *without* solving conditions.
Those that do not fit are `CAPACITY_TAKEN`, and the rest get the reason that their condition is false. If the bisection runs out of steps, the shortfall is the part that is proven.

The history checker now requires that the pledges which are not taken miss the target by at least the shortfall, and that no set reaches more.

**Cost**, argued: an abort with contested claims runs up to about 20 more packing searches, and stops starting them after 4 million steps. Other aborts run none.

## Tests

`MeritOrderTest.abortNamesTheRivalOfAConditionalPledge` and `abortCountsTheLargestAttainableTotal`.
