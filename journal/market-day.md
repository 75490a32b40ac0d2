# Clearing a market day

## Problem

A day of 96 separate rounds gave a factory with a one-hour minimum run the quarters 1, 2 and 4, emptied forty batteries by 08:00, and cost
2.1 times the optimum. Another round committed 80 MW on a 50 MW line. One round with intervals, groups and zone limits can express all three.
Its selection is a mixed-integer program with 130,000 variables for 4,000 resources, which no block of 20 ms can solve.

So a solver runs outside the fold, and the fold verifies its proposal, with prices that prove a lower bound. The verifier is `core.day`, the closing rules are
`core.home.day`, and `node.day` runs the `solver` module. [The protocol](../docs/protocol.md#market-days) has the rules.

## Rules that the verifier fixes

- The cost is the sum of bid x called kW x intervals, plus the priced shortfall. Sums have 128 bits.
- A whole condition must be true in each interval of its pledge. `any_of` may thus rest on one neighbor in the morning and another in the evening.
  `requires_pledge` reads a pledge in any window, and follows replacements through the code of ordinary rounds.
- A zone limit counts only the round's product. A line's limit is the kW called on that resource in the interval.
- The bound prices totals, zone limits, energy limits and links, and solves each group exactly. It first drops the pledges that exceed a limit alone, or whose
  conditions are false although all others are called. It covers excluded pledges too, but a proof of infeasibility covers only the callable ones.
- Multipliers are integers, which is too coarse for bids near 30. A proposal therefore has a `bid_weight` that scales the bids. A weight of 0 is the proof of infeasibility.
- A group's energy escrow is also at most the energy of its power escrow. Otherwise a group without `max_count` would hold overlapping alternatives twice.

## The solver

1. Subgradient ascent (Adam) on the verifier's own relaxation gives the prices, and mean amounts near an optimum of the linear program.
2. Each group draws members at random, keeping its mean energy.
3. Simulated annealing changes the blocks. Groups and conditions always hold, and totals and zone limits have adaptive penalties. Independent pledges for one interval
   are no variables: a merit order completes each interval, with branch and bound for their `min_kw`. A last phase makes them variables too, so every day is covered.

It stops at a proven 0.02%, after 200 million steps, after 6 s, or when cancelled.

## Measured

`DayBenchmark` solves synthetic bids for the grid data set, each day in a cold JVM with a heap of 160 MiB. The seeds, from 2,000, were not used to tune a parameter.
The runs had two cores of a heavily loaded 32-core server, so the timeout counted the solver thread's CPU time. A cell has the proven gap in percent for 92, 96 and 100 intervals.
The targets are 0.1% for 4,000 resources and 1.5% for 400. **`CONDITIONS` misses both.** How much of its gap is the bound's is not measured.

| Scenario | 4,000 resources | 400 | 40 |
| --- | --- | --- | --- |
| `AMPLE`: plants can meet the peak | 0.020, 0.017, 0.020 | 0.017, 0.023, 0.020 | 0.127, 0.479, 0.120 |
| `TIGHT`: the peak needs blocks | 0.019, 0.019, 0.020 | 0.020, 0.142, 0.032 | 0.241, 0.035, 0.098 |
| `BLOCKS`: mostly batteries and factories | 0.020, 0.020, 0.018 | 0.109, 0.131, 0.103 | 1.266, 1.811, proof |
| `INDIVISIBLE`: every plant has a `min_kw` | 0.025, 0.018, 0.028 | 0.192, 0.075, 0.125 | 4.279, nothing, 0.727 |
| `NETWORK`: crossing zones and a line | 0.020, 0.020, 0.020 | 0.020, 0.020, 0.048 | 5.393, 1.058, 0.021 |
| `CONDITIONS`: every kind, and chains of links | 1.043, 1.448, 0.575 | 0.106, 3.346, 0.132 | 0.614, 0.168, 0.018 |
| `SHORTFALL`: priced, with negative bids | 0.020, 0.013, 0.020 | 0.292, 0.035, 0.050 | 2.844, 4.320, 2.858 |
| `INFEASIBLE` | proof, proof, proof | proof, proof, proof | proof, proof, proof |

| Median, and worst, of the solved days | 4,000 resources | 400 | 40 |
| --- | --- | --- | --- |
| Solver, CPU ms | 3,863; 6,487 | 4,678; 5,724 | 3,941; 5,276 |
| Solver, elapsed ms | 5,427; 9,757 | 4,919; 6,239 | 4,082; 5,482 |
| Building the model, cold, CPU ms | 466; 632 | 184; 299 | 97; 123 |
| First verification, CPU ms | 83; 105 | 39; 53 | 28; 37 |
| Verification, median of 15, CPU ms | 27; 38 | 5; 9 | 2; 3 |
| Baseline, CPU ms | 406; 705 | 58; 71 | 17; 25 |
| Proposal, kB | 216; 266 | 23; 26 | 3; 4 |
| Peak resident MiB, with the generator | 231; 244 | 101; 108 | 92; 96 |
| Valid baselines, and their median gap | 18 of 21, 4.4% | 17 of 21, 5.0% | 15 of 19, 5.4% |

### Small days: libraries against annealing

These are days of 40 resources with the seeds 101 to 104. A cell is the cost above our bound, in percent, or a dash for no solution. The libraries had the plain
formulation with default settings, on a busy machine. SCIP ran through OR-Tools 9.15, and an asterisk marks its proof of optimality. Their solutions were not rounded or verified.

| Method | `BLOCKS` | `INDIVISIBLE` |
| --- | --- | --- |
| **This solver,** about 3 s of CPU | 0.54, 6.36, 4.16, 2.75 | 4.00, 9.28, 3.33, 1.51 |
| SCIP, 5 s | 19.09, -, 4.84, - | -, -, 3.61, - |
| SCIP, 45 s | 0.35, 4.52\*, 3.68\*, 2.26\* | -, -, 3.34\*, 6.85 |
| ojAlgo 57.1, 5 s | -, -, -, - | -, -, -, - |

Most of a small day's gap is the bound's: we are at most 1.8% above SCIP's best, which takes it 17 to 45 s. No library is used. ojAlgo called seven of these feasible days
infeasible, and an easy day too, with its dense, sparse and experimental solvers. The cause is unknown: its linear relaxation of that easy day equaled our bound to 0.01%.
The `INDIVISIBLE` seeds 101 and 102 prompted the branching below, so they are no fresh test.

### What each change gained

| Change | Day, resources | Gap before | After |
| --- | --- | --- | --- |
| Dispatch 200 pledges near an interval's margin, not 32. All 809 gave 0.16%, with fewer moves | `BLOCKS`, 4,000 | 0.51% | 0.05% |
| Start from mean amounts, not from one late minimizer a group (with 134 near the margin) | `BLOCKS`, 4,000 | 0.05% | 0.009% |
| Branch and bound when completing an interval | `INDIVISIBLE`, 4,000 and 400 | 0.24%, 1.85% | 0.05%, 0.07% |
| Branch and bound for every move, in a second phase | `INDIVISIBLE`, 40 | No selection on 3 of 4 days | All 4 |
| Undo a failed attempt to support a condition, and raise no sums at the start | `CONDITIONS`, 4,000 | 7.8% | 0.67% |
| Divide the temperature by the number of marginal pledges, not by its root | `BLOCKS`, 4,000 | 0.036% | 0.018% |
| A first step of 0.3, not 0.1 | `SHORTFALL`, 4,000 | 0.16% | 0.04% |

Wrong guesses:

- Sampling each group from another minimizer should have been unbiased, but started 7% above the bound. A battery's minimizer alternates between nothing and more than its
  energy, and cutting the excess loses that energy.
- The last phase was meant to repair `min_kw`. It seldom improves anything that the dispatch covers, because a block's move needs an offset in each of its intervals.
- Five annealing schedules differed by less than the seeds do on small days. More runs are no substitute for better moves.
- With the default timeout on the wall clock and half a core, gaps at 4,000 resources reached 0.5%, and once a stall left no selection. Now the prices get more of the time, and a
  first selection is built even after the timeout. **The solver still needs a core of its own for 3 to 4 s:** given 40 to 65% of one, four days had 0.07 to 0.32%.

### Correctness

`DayOracleTest` enumerates every selection of random days with every feature, using rules written apart from `core`. On 20,000 days
(`-Dtroth.day.count=20000`), the verifier agreed on every selection, and no bound or proof was false. With 150,000 steps, the solver solved 11,756 of the 11,772 feasible days, 11,741 optimally, and the other 16 with its default budget.
It proved 8,112 of the 8,228 others infeasible. The baseline solved 11,441.
Removing any of the oracle's 14 rules makes the comparison fail, and so does each of the five `day-*` planted bugs.

## Closing beside the fold

| Question | Decision | Rejected |
| --- | --- | --- |
| When does the fold read a verdict? | The leader logs the proposal, and ends the search with a second command once it has the verdict. Up to 500 pledges, both share a block | One command: the fold would wait for the model, the verification and the baseline, 0.5, 0.1 and 0.4 s at 4,000 resources |
| Who must be fresh? | Every selected owner, so a day defers no effect | Deferred holds, which would need a rule for each interval |
| A day without a selection or a proof | It aborts with `search_limited` after three complete searches | Waiting for the expiry, which holds every bid until the day starts |
| When does it expire? | At the end of the first interval | At the end of the window: an outcome could then call a pledge that has ended |
| `zone_limits` without intervals | The same path, with one interval, and 2,000 steps for each pair of pledges | A greedy rule in the ordinary selection, which can miss a target where zones overlap |
| Who gets the `DayResult`? | The whole audience, so that each member can compare its share of the gap | The home alone |
| Should the bound price other conditions? | No. It stays valid, and `audit explain` solves the day again | A multiplier for each condition and interval. `any_of` has no linear form without further variables, and the gain is not measured |

Failures and wrong guesses:

- **The ordinary grace of 3 s was too short.** An owner that was cut off for 14 s, or restarted, lost all its bids for a day that began two days later. The gaps were 17% and 48%, not under 1%. A day's default is now 60 s.
- **So was the solver's timeout of 6 s.** With nine replicas on three cores of an overloaded server, it ended a day of 130,612 pledges at a proven gap of 24.7%. A day's search now has 20 s, and the steps end it earlier on a free core.
  The same day then had a gap of 0.0225% and cost 3.7% less, but was decided after 24 s, not 12 s. Each figure is one run of `troth bench day`.
- The simulation's seed 35 found a round that waited forever for an excluded owner that had been retired.
- An owner first stored a pledge's window and group only if its round had intervals. A resource is rebuilt from its own events, which lack the round's terms, so a field bit now says so.

The checker has its own model of a day (`DayModel`), and `RandomDayTest` runs it with a replay on random days with faults. Half of the simulation's seeds with the newest rules have days.

## Limits

- **The block with a large day's outcome takes far more than 20 ms.** For 130,612 pledges of three owners, two owners folded it in 1.6 s and 4.6 s of elapsed time, on the three overloaded cores above.
  The first warning took 0.5 to 0.6 s there, and the start of the attempt 0.13 s. Other rounds wait meanwhile. Each visits every pledge; applying an outcome in several blocks would bound it.
- A replica that has not computed a review when the search ends, as after a restart, computes it in the fold.
- **The bound ignores conditions other than links,** unless they can never be true. Where they bind, the proven gap misses 0.1% even for a good selection.
- A day that only indivisible amounts or conditions make infeasible has no proof.
- The dispatch's marginal pledges count toward no zone's total and no participant count, so a condition that barely holds can be missed.
- The search is a heuristic. It returns nothing for one small `INDIVISIBLE` day (seed 2,058, `DaySolverKnownIssueTest`), for which SCIP found a selection in 60 s, 66% above the bound. Four seeds and four times the steps did not help.
- The baseline can miss a valid selection, and mostly does where blocks must meet a narrow range.
- Validation refuses shared pledges, a standby pledge with a condition, and a `cap_kw`. Standby restores an interval's target, but no higher threshold of a condition.

## Faults on real processes

A script that shares no code with the rules cleared 36 days of 24 hours on 3 organizations of 3 replicas, in network namespaces. A day had 21 resources with groups, conditions, standby and a zone limit, and its batteries
also pledged to another home's round. Within 2 s of each deadline came one fault: the leader killed, paused or isolated, an owner cut off in one or both directions, a power loss of the home or an owner, an erased follower, or none.
Then 8 or 12 effects were declined under a second fault.

The script recomputed each interval's total, the zone, the groups, the conditions, the cost, the energy budgets and what remains, and checked the notices and the calls of standby. It found no violation.
It has no planted errors of its own. In the first 9 days it overbooked its batteries, whose bids were rightly refused.

| Finding | Change |
| --- | --- |
| An owner that was cut off for 14 s, or restarted, was excluded after about 11 s. Those 6 days had gaps of 13 to 48% | A day's default `grace` is 60 s. In the last 9 days, no gap exceeded 2.1% |
| An outage of one interval withdrew all of the resource's bids | It reads each pledge's window |
| `cross-check` reported missing notices while a call of standby waited for a probe | It knows that a day has a hard limit |
