# The condition solver

## Problem

Closing a round computes a greatest fixed point several times, on the fold thread. A round may have 500,000 pledges, or a
chain of 100,000 in which each requires the next. Re-evaluating every condition until nothing changes needs one sweep per
link of such a chain: 5 x 10^9 evaluations (calculated, not run).

## Options

Only the third was built; the first two were rejected by reasoning.

1. **A worklist of pledges, re-evaluating a dependent's whole tree.** Linear for chains, but every pledge with a
   `total_at_least_kw` depends on every other, so each removal wakes all of them.
2. **The same, with a heap for each total.** It works, but has three mechanisms (totals, references, participants), and
   a wide `any_of` is still evaluated once for each child that turns false.
3. **Counters and gates.** Every leaf is `counter >= threshold`, also `requires_pledge`, whose counter is 0 or 1.
   Counters only fall, so a counter's leaves, sorted once, turn false in order behind a cursor. An inner node counts its
   false children. Each leaf, gate and pledge changes once. A reference to a pledge that never arrived is a counter that
   nothing feeds, and needs no special case.

## Measurements

One JVM on a shared 32-core AMD EPYC under other load, four runs each; the range of the last three, in ms.

| Round | Compile | Solve |
| --- | --- | --- |
| Chain of 100,000 that collapses entirely | 77-106 | 13-18 |
| Chain of 500,000 | 238-323 | 37-73 |
| 500,000 without conditions | 32-93 | 0.1-0.2 |
| 500,000 with random total thresholds | 226-411 | 91-121 |

Compiling costs more than solving. It reads every pledge's protobuf and hashes the ids that conditions name, so compile
once per round and solve as often as votes change. A test pins the chain at exactly 2 steps per pledge.

## A wrong first interface

The planned `explainUnmet(index, members)` needs the totals of `members`, which takes linear time. Called once per
removed pledge, it would have made the collapsed chain quadratic again, after the solver had avoided that. It became an
`Explainer` that computes the counters once.

## Checking

3,000 generated rounds are compared with an oracle that tries every subset. A planted off-by-one in a gate's tolerance
failed three tests.
