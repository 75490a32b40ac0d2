# One level-triggered evaluator closes a round

## Problem

Rules version 3 closed rounds with votes, and each fault got its own patch: precommits, grace restarts, retries, reassignments, refreshes. The patches had
faults of their own. A precommitted round issued 200 of 800 kW, 10 s after a needed owner had stopped. Others are in [avoidable-expiry.md](avoidable-expiry.md),
[refresh-without-the-distant-owner.md](refresh-without-the-distant-owner.md) and [small-sibling-aborts-a-round.md](small-sibling-aborts-a-round.md), with the repairs that failed.

They share a cause: a round could promise to finalize, give up a state that was sufficient, or restart a wait without limit. Version 4 has no such step.
Its rules read the grants, the freshness and the time, so any evaluation may decide, and a further one is harmless. The results below are from the state machines, unless they name real processes.

| Case | Version 3 | Version 4 |
| --- | --- | --- |
| A needed owner stops while the round waits for an unneeded grant | 200 of 800 kW issued | No effect |
| Siblings of 10 and 25 kW, 30 kW free, 15 needed | Aborts | 25 kW |
| Every block is 1.1 s after the last, and an unneeded owner is down | Expires after 60 s | Finalizes within 12 blocks |
| A needed owner 3.9 or 4.5 s away, and a late grant (5 cases) | 0 of 3 effects | 3 of 3 |
| A window of 7 or 7.9 s, and an unneeded pledge that requires a silent owner | Expires | Finalizes |

## Where the first design was wrong

It had been checked with a model that had no caps, outages of the home or short windows. Running version 3's scenarios on it found the first two rows.

| First design | Failure | Now |
| --- | --- | --- |
| A capped round waits for every owner only within grace | When grace ends, only the home is fresh. It called its own pledge at 50 instead of a healthy owner's at 10 | It also waits for owners that are not overdue, up to a cutoff |
| A probe is overdue by block time | After a pause of the home for 5 s, every peer was overdue. It called the pledge at 900 instead of that at 10 | The running clock counts |
| Selecting by price makes reassignment needless | Under a cap of 20 kW, a cheap 30 kW pledge excludes a 20 kW sibling and is then surplus | Select again with surplus pledges last. Removing them instead could give a set that is not maximal |
| Above 10 pledges, a claim's bound is the lesser of its limit and its total | 30 siblings of 10 kW ahead of one of 395 kW exhausted the search, and the round aborted | The total omits the pledges that no longer fit |
| The cutoff is halfway from the deadline | A home that returns after it would finalize without asking for any grant | Halfway from the attempt's start |
| With `confirm_firm_pledges=false`, nobody is overdue | A round that needs a silent owner's grant would never park, and block its rivals for the whole outage | An owner that owes a grant is probed |
| No decision defers an effect in the last 1.5 s | That rule is the cause of the short window's expiry | It waits only for owners that are not overdue. The target never rests on a deferred effect, so its expiry splits nothing |
| A timer backlog probes every peer in each block | The answers of peers without a pledge started more blocks, so a throttled backlog ran too fast | Only owners of pledges are probed |
| `search_limited` is in the outcome's summary | Released clients compare the certified summary with the fields of the view, and would reject the receipt | It is in the home's decision event |

Three mistakes in the code: a replacement requested an evaluation without moving the timer, so a restarted replica would have evaluated earlier than the others.
The tests' second state machine, which restarts at every checkpoint, showed that. A cutoff margin of at least 1 ms ended grace before the first request in a round of 1 ms, and left out the home's own shared pledge.
And the first test of a limited search ran for 10 minutes: a round without conditions reported its size as 0, so no node counted against the limit.

## Short rounds

Version 3 opened any round. With a window that ended 4.5 s after the deadline, other organizations could not pledge. Just above 5 s, a shared pledge got 20 ms of grace.

| Option | Objection |
| --- | --- |
| Shrink the delivery margin with the window | [Tried before](finalization-at-window-end.md): 12 of 146 rounds were split without a fault |
| Narrow a short round's audience to the home | The opener would not get the round that it asked for |
| Require the whole grace | 10 s by default, and no grace that outlasts the window, which works well |
| **Require 2 s for closing, unless the audience is the home alone** | Windows of 5 to 7 s, which worked on fast links, are refused |

An unmeasured peer becomes overdue after 1.5 s. With less than that, one silent owner could expire a round that does not need it. With 2 s, an owner 960 ms away still counts.

A close `decide_by` is not refused, because early requests let such a round finalize. For a while it ended grace halfway, so that a silent owner could not expire the round.
That left out a shared pledge that version 3 counted, whose owner paused for 1.5 of 2 s. Grace is a promise to the agent, and an opener can set a shorter one, so `decide_by` no longer shortens it.

## Work and memory

A selection is cached until its limits change, but charged on every use. A replica that has restarted has an empty cache, and must fit the same rounds into a block.
All rounds probe at multiples of 500 ms. With a phase for each owner, a round of 60 owners would be evaluated 60 times as often.
A shared pledge is charged 256 bytes for its claim. That figure is computed from the fields, not measured.

## Exact rules of version 4

Grace runs on the **running clock**: block time, except that a leader change or a gap of over 1 s between blocks counts at most 250 ms. It never restarts.
An unparked round causes a block every 500 ms, so an idle home is not mistaken for a paused one. Blocks [behind a stall](../docs/architecture.md) do not end a gap.

These bounds limit the work of one block:

| What | Bound | Beyond it |
| --- | --- | --- |
| Timer work per block | The block's `timer_work`, in pledges, plus 4 per offer or command in the block, with each round counted as 10 plus its pledges, or as one for each 128 bytes of its offers if that is more, and one for each 128 steps of its searches | While a round of a common deadline is neither decided nor parked, the block also has its `common_deadline_work`, until one receiver's messages reach 4 MiB. It then spends up to `timer_work` again on the timers that became due last, first for rounds that share their deadline with the fewest. The others wait for the next block. One round's evaluation is never split |
| Cancellations per block | 10,000 pledges, which count as timer work. One round is never split | `OVERLOADED` |
| Grant work per block | 4,000 grants visited and reports, plus 4 per request in the block. A resource's pass is never split before 20,000 reports | Other resources' passes wait for the next block. After a pass over more than 4,000 grants, that resource's next waits 10 µs per grant |
| Grant reports per block | 4 MiB, checked after each pass | The others follow in later blocks |
