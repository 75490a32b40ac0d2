# Branch and bound for the selection and the cap

## Problem

The selection's search solved the whole round at each node, and bounded a claim exactly only up to 10 pledges. With more than about 10 contested pledges, a round could
abort although a subset fitted. The cap rule's table ignored conditions, and grew with the cap in kW.

`PlantedRound` showed that ordinary inputs fail too. It hides a valid subset among random pledges of 0.1 to 50 MW, and makes that subset's total the target.
A condition requires a total, a pledge or an amount of a resource. With 10 resources of 10 pledges, 30% of them conditional, 87 of 100 rounds aborted.

## Design

One search, `PackingSearch`, serves both. For the cap, all pledges form one group whose limit is the cap.

| Part | What it gives |
| --- | --- |
| One fixed point with nested savepoints | A node costs what it changes. Before, a round of 20,000 pledges got 53 nodes |
| Each group adds only its largest subset sum to the total, its zone and its resource | The problem decomposes by resource, so a round without conditions needs no backtracking. An unreachable threshold is false at the root |
| That sum from two sorted lists around the greedy prefix | The cost does not depend on the kW, and an exact fill ends it early |
| After a third of the steps: required pledges first, then the largest, and the latest conflict before all | The bounds are exact for what remains |

The first third follows the price order, so the small rounds that the earlier search solved keep their results. A keep-first search gives a maximal set in any order of pledges.

## Results

Rounds that miss their planted subset, of 100 (of 20 in the rows of 3,000 resources). The cap equals the target, and no pledge is divisible.

| Resources x pledges | Conditional | Selection before | After | Cap before | After |
| --- | --- | --- | --- | --- | --- |
| 1 x 400 | 0% | 0 | 0 | 68 | 0 |
| 3,000 x 3 | 0% | 20 | 0 | 19 | 0 |
| 1 x 40 | 30% | 36 | 0 | 0 | 0 |
| 10 x 10 | 30% | 87 | 0 | 1 | 0 |
| 100 x 10 | 30% | 100 | 0 | 91 | 0 |
| 1 x 400 | 30% | 76 | 7 | 95 | 0 |
| 3,000 x 3 | 30% | 20 | 0 | 18 | 0 |
| 1 x 40 | 100% | 88 | 0 | 99 | 0 |
| 10 x 10 | 100% | 100 | 0 | 97 | 34 |
| 100 x 10 | 100% | 100 | 0 | 99 | 37 |
| 1 x 400 | 100% | 100 | 16 | 99 | 23 |
| 3,000 x 3 | 100% | 20 | 18 | 18 | 0 |

The slowest selection rose from 45 to 88 ms of CPU time, and the slowest cap from 243 to 337 ms, on a busy machine. A round whose price order suffices costs what it did.

## Attempts

| Attempt | Result |
| --- | --- |
| No conflict order | 49 selections of 100 x 10 at 100% miss |
| Conflict order without restarts | 11 of them miss |
| An exact bound at every node | Quadratic in a group's size: 26 caps of 1 x 400 and 19 of 3,000 x 3 miss without any condition. A group with room for 12 more pledges is no longer scanned |
| The cap's search over all pledges only | 91 caps of 100 x 10 at 30% miss, presumably because the cap fills with pledges whose required pledges come later. It now starts from the greedy pass's set 8 to 16 pledges above the cap. This was measured only together with the previous change |
| A pledge counts as required whenever a condition names its resource | 76 selections of 1 x 400 at 30% miss, because all are then required. The group's bound already covers that counter |

Not tried: keeping a required pledge by propagation, and learning clauses.

## Why no complete fix exists

One resource whose capacity equals the target is subset sum. With conditions it is satisfiability, even for amounts of 1 kW: give each variable a resource that fits one of
two pledges, give each clause a firm pledge with `any_of`, and let the target need them all. A complete search can therefore take exponential time unless P = NP, and it
runs in the fold, so one round would stop its home. Refusing such pledges needs the same decision. What remains has a hundred or more pledges with random requirements.

## Exact rules of version 4

1. Drop the pledges that alone exceed their claim's limit, and solve. A divisible pledge must fit whole.
2. If a claim still exceeds its limit, its pledges are **contested**. Search them depth first by (price, number), keeping each before dropping it, and take the first valid set.
3. The search has 3 x 2^20 steps, and 16 for each pledge and condition node. After a third, it restarts with the required pledges first, then the largest, and its latest conflicts before both.
4. If the steps run out, keep the pledges in price order while they fit. The decision then logs `search_limited`.

The result is maximal, but need not be the largest or the cheapest. The search [solves thousands of contested pledges](#results), and its fallback retains
whatever holds without contested pledges. The [cap rule](../docs/conditions.md#the-rule) runs on the result. If it releases a pledge that excluded another, the home selects again with
that pledge last, up to 3 times, and takes a result that calls an excluded pledge without exceeding the cap further.

## Large amounts spend the step limit without backtracking

The planted bug `parked-round-tests-once` was missed, because the search of `LimitedSearchTest` failed also without the overdue owner. My first guess was the timing of a probe.
The cause was `LargestSum`: one descent through 59 contested pledges of random size took 0.6 million steps with pledges of up to 200 MW, 1.0 million up to 2 GW and
1.4 million up to 6 GW, and reached the limit at 20 GW. The test now uses 200 MW, and catches the bug.
