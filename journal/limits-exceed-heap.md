# Input within the limits exhausted a small heap

## Found

The gap was known, and a model that ran stress tests showed it: with 910 MiB, which `troth cluster start` can choose by default, a replica exited after
3,900 resources and 1.7 million plain pledges.

## Cause

The limits are part of the rules, so they cannot depend on a heap. They assume 8 GiB, and blocks of rules version 1 lack most of them.

## Fix

Each block reports the sum of the state's charges. `HeapBudget` compares it with the replica's heap, and the API then answers 429 to whatever would
add a pledge or a round, or add or enlarge a resource. Nothing reaches the log, so it works under every rules version. Repeats, withdrawals, responses and
puts that take no more memory pass.

The first threshold, 65% of the heap beyond 128 MiB, admitted fewer than 50,000 pledges after those resources. It is now 90%, which admits over 240,000.
Refusing to start below 8 GiB was the other option. It would rule out a federation on one machine.

## Test

`HeapBudgetTest`, which fails if the budget is never exhausted. With real processes and 910 MiB, the same input gets 429 and no replica exits. With 384 MiB,
a round that was filled until 429 closed, and pledges were accepted again afterwards.

## Cost

The charges are estimates of the peak, so a small heap refuses some input that it could have held.

## Offers and the API's pools

That fix left two ways to exhaust a small heap. Both were found by reading.

Other organizations' offers and announcements are in the log before any replica judges them. [Flow control](peer-flow-control.md) bounds both.

The API's pools totalled 480 MiB on any heap. They now shrink to half of what the state leaves. Each admits one charge beyond its part, since a fixed share of
a small heap would refuse a large block or an export for good.

Test: `HeapBudgetTest.apiPoolsShrinkWithTheFreeHeapButAdmitOneLargestResponse`. The cost is earlier refusals on a heap with under 960 MiB free.

## Not solved

- The replica that takes a request or leads decides, so an organization's replicas need equal heaps.
- All limits at once were not run at 8 GiB.
