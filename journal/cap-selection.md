# Selecting pledges under a cap

## Problem

A capped round should call cheap pledges, keep every condition true, and never abort because of the cap. Every replica
must get the same answer in bounded time. With indivisible pledges alone this contains subset sum, so some approximation
is unavoidable.

## Direction of the search (reasoning)

Adding pledges from the cheapest up is the textbook merit order. But its intermediate sets are not consistent: a cycle,
or pledges that each need the full target, hold only all at once. If its steps run out, it has no answer.

Removing pledges from the most expensive down starts at a set that is known to be feasible, and can keep that invariant:
try a change, propagate it, and roll back if the target is lost. It can stop at any step. It also reuses the solver
unchanged, apart from an undo log. We chose it.

The target is tested on a second fixed point, that of the confirmed pledges. Otherwise a cheap pledge from an
organization that is cut off would displace the confirmed one that made finalizing safe. Planting that bug fails the
property test.

## One pass was not enough

The first version made one pass, and one retry without the pledges that need a total above the cap. I expected misses to
be rare. To check, I generated rounds of 8 indivisible pledges of 1 to 9 kW, half of them with a condition, with the target
at half the total and the cap 10% (at least 1 kW) above it. Brute force says whether any selection fits.

| Rule | Ended above a cap that was reachable |
| --- | --- |
| One pass and the retry | 625 of 2,950 (21%) |
| Further passes that start one pledge later each, within the same step limit | 5 of 2,954 (0.2%) |

The two rows are different samples from one generator. With 300 indivisible pledges of 1 to 51 MW, a target of 800 MW and
a cap 1% above it, the second rule fitted the cap in 1,000 of 1,000 rounds. A later pass keeps some expensive pledges, so
it buys a fit with a higher price. An exact backtracking search was not built.

## Cost

On a shared 32-core AMD EPYC, last three of four runs:

| Round | Selection, ms |
| --- | --- |
| 500,000 pledges, 60% released, sorted as boxed indexes with a comparator | 1,453-1,531 |
| The same, with price and index packed into one `long` | 334-452 |
| 300 divisible pledges whose conditions make the cap unreachable, which exhausts the steps | 10-14 |

The packed sort was measured together with the extra passes, which that round does not need. The last row was measured
before each pass got the whole step limit, which can at most double it. That change keeps a last pass from being cut short
and winning with a total that one more step would have lowered.

## The passes and searches of version 4

If a pass ends above the cap, further passes follow. Pass `n`, counted from 0, starts `n / 2` pledges down the order and
wraps around; an odd pass first treats every total above the cap in a condition as false. The first pass that fits the
cap wins. If none does, pass 0 is repeated on each subset that meets the target, depth first and without the more expensive pledges
first, for up to 200,000 further steps.

Next, a table lists the totals that the confirmed pledges can reach, adding them from the cheapest up until one total fits. A pledge whose condition is false in that
selection is excluded, and the table is built again. The tables have 3 million words of 64 totals in all, counted in the amounts' greatest common divisor. Without
conditions, that finds any fit among 230 indivisible pledges under a cap of 800 MW, or ten times as many if all amounts are multiples of 10 kW.

From rules version 4, the [selection's search](../docs/protocol.md#selection) follows, with the cap as the limit of all confirmed pledges. It runs on the set that pass 1 leaves
8 to 16 average pledges above the cap, and then on all.

If nothing fits, the first pass with the smallest total wins. The search counts steps, not time, so every replica and every replay
gets the same result. The limit of the passes is 200,000 steps plus 16 for each pledge and condition node.
