# `max_kw` aborted rounds that had a selection

**Found by** a model that read the journal, and reproduced on processes by another. With target = `max_kw` = 50 MW, a firm pledge of 25 MW, and shared pledges of 5, 35, 5 and 15 MW on a resource with 45 MW free,
the round aborted, although 25 + 5 + 5 + 15 fits. Four of 20 rounds of 100 or 300 conditional pledges aborted too.

## Cause

The packing of claims and the cap rule ran one after the other, with one retry. Neither knew the other's limit. When the retry or the cap rule's search failed, the abort claimed the whole target as its shortfall.
The history checker accepted any abort that said `search_limited`.

## The fix

In blocks of rules version 5, `FitSearch` has both the claims and the limit as constraints; see [the cap rule](cap-calls-most-expensive-pledges.md), which also has the cost. A round aborts if that search proves that no selection exists, or runs out of steps.
In the second case the abort has `search_limited`, no `shortfall_kw`, and marks as taken only pledges that do not fit alone. The view, `troth show`, the console and `troth audit explain` say that the search gave up.

A new abort reason would have been clearer, but released clients reject a receipt with an unknown one.

Of 120 random rounds of 300 pledges with neighbor or total conditions and an exact `max_kw`, version 4 missed 14 and version 5 none. The problem stays NP-hard, so a miss remains possible outside the exact instances of `docs/conditions.md`.

## Tests

`MeritOrderTest.findsTheSharedPledgesThatFitTheirClaimAndTheMaximum`, `MeritSelectorTest` and `MeritSelectionTest.findsTheExactSelectionAmong300Pledges`.
