# The cap rule missed a subset that fits

**Found by** a model that ran stress tests.

**Symptom.** Of 10, 70, 10 and 80 MW under a cap of 20 MW, the round called 70 MW.

**Cause.** Each pass releases pledges greedily in a rotation of the merit order, and no rotation kept both small
pledges.

**Fix.** If no pass fits, a depth-first search repeats the first pass on each subset that meets the target.

**Tests.** `CapSearchTest`: 3,000 random rounds of up to 12 pledges fit exactly, and some do not in version 2.

**Cost.** Up to 200,000 more steps for a round that exceeds its cap. The problem contains subset sum, so a large round
can still miss a fit.

## The search ended with 30 pledges

Of 30 indivisible pledges, one subset fitted, and the search reached its step limit first.

**Fix.** `SubsetSums` then builds a table of the reachable totals, from the cheapest pledge up. It checks the conditions of its result, and repeats without the pledges that fail.

**Tests.** Four cases in `CapSearchTest` failed before. One has 300 pledges, and a cap of 750 MW that one subset meets to the kW.

**Cost.** Up to 3 million words, or 24 MB, for a round that exceeds its cap after the other searches.

**Still open.** `CapSearchTest.exceedsTheCapIfTheSearchReachesItsStepLimit` needs a cap of 15 GW to the kW. The table can also miss a fit in which a cheap pledge needs an expensive one.
The problem is NP-hard. Without a limit one round could stop its home, and aborting instead would break the promise that a cap never prevents a finalization.
