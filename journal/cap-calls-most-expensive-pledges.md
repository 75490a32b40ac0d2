# A capped round called its most expensive pledges

**Found by** a model that tested closing on real processes. With a target and a cap of 100 MW, and pledges of 60 MW at 10, 70 MW at 20, 40 MW at 30 and
40 MW at 9,000, the round committed the 40 MW at 9,000 and released the 40 MW at 30. In the solver alone, about half of all random rounds of indivisible
pledges with cap = target called their single most expensive pledge.

## Cause

The first pass of `MeritOrder` kept a release if the *target* was still met. That can walk into a set from which no fit is reachable. Each later pass
started further down the order, so it kept exactly the most expensive pledges, and the first pass that fit won. No step compared prices. Both checkers judged the merit
order only where the first pass fit, which is where it was right.

## The fix, in blocks of rules version 5

The pass keeps a release only if a *valid selection* remains. `docs/conditions.md` has the definition. `MeritOrder` is unchanged, and serves earlier blocks.

A search for each trial would repeat work. But the pass is determined by one selection: the lexicographically smallest valid one, read from the most expensive pledge down.
`FitSearch` finds that, and `MeritSelection.trimToCap` walks toward it until the total fits. The stages:

| Stage | Exact if |
| --- | --- |
| A pass that ignores the cap | Its result fits the cap |
| `TotalTable`, which ignores conditions other than thresholds on the total | Its result's conditions hold, or it has no result |
| Depth-first search, releasing before keeping; `AmountSearch` at its leaves | It ends within its steps |
| `MarginSearch`, then version 4's searches | Never; they only supply a witness |
| One search for each pledge of the witness, with bisection for divisible ones | Each ends within its steps |

- The table counts released kW if that range is narrower than the cap. The cheapest fit is usually within a few pledges of the shortest prefix, so a row has about 1,000 words in place of 12,500.
- `AmountSearch` branches on the leaves of conditions, not on amounts. Bisecting amounts does not end in time if a sum of three divisible pledges misses a threshold by 1 kW.
- If nothing is valid, the smallest total that meets the target replaces the cap. So `max_kw` decides only whether the round aborts.

## Wrong guesses

- **The proposed definition was not quite monotone in price.** Let a divisible pledge require a dearer one, under a cap well above the target. The pass releases the dearer one, and the
  divisible one falls with it. If it raises its price, it is visited first, is only lowered by the excess, and gains kW. A model of 40,000 rounds had not met that case; it was found by
  trying to prove the property. Now a pledge whose condition needs more than the target is released whenever it can be.
- **Claims do not fit into the same pass.** Releasing a pledge "while its claim is over its limit" leaves a set that is not maximal. So the cheapest valid selection is found with the claims as
  constraints, and the packing then starts from it.
  That leaves a gap. With a contested claim and a cap above the target, a price changes which pledges the packing keeps, and so the excess that a divisible pledge absorbs. In 2 of 500,000 random rounds,
  raising a price gained 1 kW. Calling only the cheapest valid selection there would close it, but would stop at the target although the cap has room.
  The same gap can call a dearer pledge of a resource in place of a cheaper one: the cheapest valid selection needs the dearer one, but the pass stops before it reaches that selection.
  A second model's enumeration found it in 304 of 644,000 rounds of up to 8 pledges, all with a contested claim and a cap above the target. [The next section](#contested-claims) closes it.
- I expected the depth-first search to be useless at 300 pledges. It is exact on nearly all random rounds, because the surplus above the target is small after the first descent, and few subsets fit into it.
- Tables of 12 pledges of up to 1 TW used up the steps of the bisection for the smallest total. Such rounds now skip the table.

## Contested claims

The gap came from packing the claims first, around a selection that depends on prices, and then running the pass. `MeritSelection.trimAndPack` reverses the order. The pass starts from all candidates, and
stops when an upper bound of every packing fits the cap. The bound counts a claim at no more than its largest fitting sum, which no price changes. The rest is packed cheapest first.

Both consequences follow. A pledge that the pass visited and kept is in every remaining valid selection, so nothing replaces it. One that it did not visit is subject only to the packing, which is the greatest in the order of price.
A higher price moves a pledge to a visit at which more remains, or later in the packing. A contested pledge is released whenever it can be, like a dependent one, or being lowered by the pass would gain over losing the packing.

| Option | Objection |
| --- | --- |
| Call only the cheapest valid selection | One contested claim would make a round stop at its target, however large the cap |
| Pack cheapest first, then run the pass | A cheap pledge that the pass releases still excludes its sibling |
| Use the new order with cap = target too | A packing of the cheapest and the dearest can beat one of a middle price, which raises the highest called price |

**Cost.** The bound can exceed what the packing uses, so a round can release a pledge that would have fitted the cap. It adds a subset sum for each contested claim and one packing search, which are charged.
`SelectionOracle` enumerates the new definition, and now also tests the exchange of every two pledges, including those that lost their claim. The promise check tests only that exchange in such rounds.

## Activation

The feature follows the block, so a home has it as soon as its own group does. `Selections` caches results between blocks, and a restarted replica has no cache, so the block's rules
are part of the key. A `Forecast` was already refused in a block whose rules differ from the round's. The view's `search_limited` is stored only by blocks of version 5. No field of the
summary and no abort reason is new, so the receipt checks of released clients are unaffected.

## Tests

- `MeritOrderTest`: the reported rounds, and the activation at every block, with and without restarts.
- `MeritSelectorTest` compares the selection with `SelectionOracle`, which enumerates. It also raises prices, and requires that the oracle rejects version 4's rule. `-Dtroth.selection.rounds=100000` is the long run.
- The history checker uses the same oracle, and accepts `search_limited` only outside the exact instances.

The long run agreed on 100,000 rounds and as many standby calls, and 300 seeds of the simulation passed. The promise check's own oracle agreed on all 15,629 of 23,898 random
rounds that it can judge. Planting version 4's rule, or a cache that ignores the block's rules, fails `MeritOrderTest`.

## Cost

Measured with `MeritSelectionTest`, 40 rounds a cell, on one core of a heavily loaded machine. The cap equals the target. The figures are the mean and the longest time of the selection in ms, and the rounds that missed the cap.
Version 5's times include the test against `max_kw`, and it missed none.

| Conditions | Pledges | Version 4 | Missed | Version 5 |
| --- | --- | --- | --- | --- |
| None | 300 | 74, 129 | 0 | 2, 10 |
| The target | 300 | 62, 93 | 0 | 3, 9 |
| Totals of 50 to 150% of the target | 300 | 122, 192 | 7 | 1, 2 |
| 30% require a neighbor | 30 | 8, 13 | 0 | 26, 104 |
| 30% require a neighbor | 300 | 115, 215 | 0 | 14, 47 |
| A neighbor or a total | 300 | 136, 324 | 7 | 25, 148 |
| A neighbor or a total | 3,000 | 57, 181 | 5 | 50, 283 |

Argued, not measured: a round whose first pass fits now sorts twice and builds about five fixed points in place of two. A round whose every search runs out of steps costs up to about
100 million steps, which is over a second, against about 10 million before. The steps are charged to the block.
