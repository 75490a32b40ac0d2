# Standby replaces a plant that trips after the decision

## The problem

In a trial of a control room's evening, a 400 MW plant tripped after an 800 MW round was decided. A healthy 200 MW plant lost its condition,
and a 450 MW peaker that had pledged was already released as surplus. A second round takes a deadline and new pledges, and cannot revive the lost condition.

## Decisions

**Standby is a hold, and the call is a second resolution.** Committing it at the decision would have needed no new state. But a commitment is never released, and is
pruned into the energy history, so uncalled standby would have consumed a battery's budget. As with every hold, only the home's message frees it. In the model, an owner that
releases on its own timer counts a kW twice (`OWNER_TIMER_RELEASES`).

**The call precedes the notice.** A notice is final, because a plant may have acted on it. So the home solves the conditions with the called pledges before it reports any loss.
Owners used to anticipate the notice after their own decline. With standby, that cancels an effect that the home still counts (`OWNER_INFERS_TOTAL`), so they
now infer only a loss that no call can repair.

**Silence calls standby and cancels nothing.** A silent plant may act, so it counts toward `max_kw` and not toward the target. The timeout follows the running clock: a home that
returns from an outage would otherwise find everyone silent. It is logged as an event, so that a bundle explains the call.

**Too little standby is still called.** Part of the relief is better than none on a grid. An operator who wants all or nothing sets `required_kw`.

## The sweep

`OptionSweepTest` injects one decline, partition or pause before each block of a round in which two plants meet the target and a third is surplus.
The two are unconditional, need the total, or name each other. Each option ran the same 5,655 cases, and release 0.4.0 gives these counts:

| Option | Delivered | No plant acts | Half-executed after a decline | After an outage | Of these, without warning |
| --- | --- | --- | --- | --- | --- |
| Version 3 | 5,139 | 349 | 146 | 21 | 21 |
| Version 4 | 5,139 | 349 | 146 | 21 | 0 |
| `standby_kw` | 5,445 | 57 | 146 | 7 | 0 |
| `required_kw` | 5,139 | 429 | 66 | 21 | 0 |
| `required_kw`, `acknowledge_within` | 5,085 | 480 | 66 | 24 | 0 |
| All three | 5,423 | 158 | 66 | 8 | 0 |

With standby, no run is half-executed unless the plants name each other. Its 146 are other runs than version 3's: one decline takes out both plants, where version 3
delivers nothing, and standby delivers half of the target. [stand-down](stand-down.md) explains the other rows.

## What went wrong

The examples passed, and `RandomContingencyTest` then found four bugs:

- A shared pledge that became standby was charged other memory after a restart than before it.
- A faulty home's timeout before the outcome caused a null dereference in the fold.
- A call that did not restore the target repeated `TARGET_LOST`.
- A called pledge did not get the warning that was already in force.

Sequences that were derived from the promises found four more, which the checker had accepted and the sweep does not contain:

- **A call rested on a silent owner.** That owner's standby came last, but counted as certain, so a healthy plant that required it got an effect. A condition must now hold without any
  other silent owner. The cost: two pledges that need each other are not called while one's owner has acknowledged nothing.
- **Standby turned a clean stand-down into a half-executed round.** With all three options, a paused owner timed out, and the home called that owner's own standby. This kept `required_kw`
  until the second timeout, which came after the last moment for a stand-down. A running owner answers a timeout even without its agents, so the home now waits for that answer before it calls the owner.
- **Skipping only prefixes was too weak under `max_kw`.** With room for 400 kW, a cheap 100 excluded a 350. Neither restored the target, so the first attempt stood, and `required_kw`
  stood down a round that could keep 750 of 800. The call now tries subsets and keeps the largest total. One limit for all subsets still failed `StandbyOrderTest`, because each restores other
  conditions. With a limit for each, the call equals an exhaustive search in its 3,000 instances of up to 5 pledges. Beyond 8 pledges it can miss a fit: the problem contains subset sum.
- **`assured_kw` was no lower bound after a stand-down.** An owner that was cut off subtracted only its own effects.

## A stopped owner that has only standby

Silence was known only from effects, so such an owner counted as healthy. Its pledge was called, counted toward `max_kw` for good, and left no room for a running plant.

| Option | Objection |
| --- | --- |
| Stop counting a call that is not acknowledged | The plant may act, and `max_kw` is a hard limit |
| Probe standby owners all the time | It misses an owner that stopped since, which is likely in the event that also tripped a plant |
| Probe before every call | Without `max_kw`, the next call repairs the mistake, so the round trip buys little |
| **Probe before a call under `max_kw`** | That call and the notice take a round trip longer, or about 1 s longer beside a stopped owner |

An overdue owner is still called last: omitting it would make a notice final because of a pause of 2 s. At first "last" meant once no other owner had standby. So that pause still caused
the notice if the others' standby did not fit `max_kw`, and a stand-down if it was too little for `required_kw`. Both now count every owner's standby.

That fix still called the running owners first. With 400 of a required 800 kW left and `max_kw` at 850, it called a running 250. The paused 450 then no longer fitted, and the round stood
down in the block of the call. If the running owners cannot prevent a stand-down, the home now chooses among all owners. Without `required_kw`, such a call can still leave a notice that the paused owner would have prevented.

The checker had accepted any call that a stand-down followed. It now rejects one, and rejects a call of an overdue owner if the others' unconditional standby, taken in merit order within `max_kw`, keeps `required_kw`.
It does not search conditional standby. Three planted bugs fail these checks and the demand for a probe behind a delayed notice. The random workload finds the missing probe in 3 of 100 seeds,
and only `StandbyTest` is known to reach the other two.

## Behavior in release 0.4.0

The home **expects** each effect that is not declined, expired, lost, deferred or silent, and whose condition holds among the expected ones. If these miss `target_kw`, it calls standby:

1. It takes the shortest prefix of the merit order that restores the target, and lowers its last pledge as far as `min_kw` allows. The rest of that pledge is released.
2. If no prefix does, it calls every pledge whose condition holds, unless the round stands down.
3. Owners that have a silent effect and have reported nothing come last. No other owner's pledge is called on a condition that needs theirs.
4. Pledges that would exceed `max_kw` are lowered or skipped. If that misses the target, the home tries again without each subset of the first 8 pledges, and takes the largest total.
   After 2 million solver steps it omits only prefixes.

With `max_kw` a call cannot be made good, so the home first probes the owners, unless `confirm_firm_pledges` is false. The call and the notice wait one more round trip, or until
a stopped owner is [overdue](../docs/protocol.md#freshness). An overdue owner is called only once no other standby can be, or to prevent a stand-down.

A call precedes the notice, so an owner anticipates that notice only for a condition that names its own pledges or resources.

## The audit of a notice that waits for a probe

The promise check found that `audit cross-check` rejected a correct log: a notice came 348 ms after its decline, behind the probe of a call under `max_kw`, and the audit
allowed only a backlog of timers. No event marks the start of that wait. A time limit would be wrong after an outage of the home, so the audit requires the notice once no standby
can be called. The history checker, which sees the probes, and the replay bound the wait more tightly.
