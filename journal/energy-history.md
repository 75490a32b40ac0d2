# Counting pruned commitments in a later energy budget

## Problem

Rules version 1 prunes a commitment at a checkpoint, 60 s after its window and its budget periods end, and logs nothing. A
budget that was added afterwards did not count it: a resource committed 200 kWh of a budget of 120, and `cross-check`
rejected the log. Adding today's budget in the afternoon is ordinary use, so refusing every such period was no fix.

Version 1 has the opposite fault too. Under a 31-day budget it keeps every commitment of the period in memory.

## Options

The sizes are estimates for 4,000 resources with 96 windows a day. Only the last option was built.

| | Memory | Answer |
| --- | --- | --- |
| Keep commitments for 31 days | 12 million, at about 400 bytes: 4.8 GB | Exact |
| Leave them in the store, and scan them at a put | None | Exact, but one put can read millions of rows |
| Up to 64 merged totals a resource, in memory | 1.5 KB a resource, which nearly doubles a plain one | Depends on what was merged. A month from local midnight needs 744 totals, since the rules know no time zone |
| Count unknown energy at the resource's capacity | None | Safe, but `remaining_kwh` is wrong, and no oracle can say which refusals are right |
| **Totals for each quarter hour, in the store** | Only the rows that no checkpoint has stored yet | Exact, or refused with the time to use |

A resource has a ring of 32 rows, one a day, so nothing is ever deleted and a put reads at most 32 rows. Every time zone's
midnight is a quarter hour. A total also keeps its first and last instant and whether its power was constant, so most
other bounds are exact too.

The budgets in force do not read the history. Each keeps its own pruned energy, which is exact wherever its period starts,
and which a restart loads with the resource. A put logs those amounts, so applying it needs no store.

## The timer

My first design swept all resources once a minute. A commitment that a stalled pledge retains then causes a block each
minute for as long as the stall lasts, and the sweep's cursor is state that no event holds. Instead, each resource's event
says where the next examination starts, and the end of a pledge in an examined window moves that point back. A stalled
organization needs no block for pruning.

All timers fall on one instant of each minute, 23.5 s past it, away from the usual deadlines. A block prunes up to a bound
and leaves the rest to the next. Pruning 240,000 commitments of 4,000 resources took 229 blocks and 230 ms of fold time,
with a store in memory.

## What version 1 already forgot

Its `pruned_until_millis` says until when energy may be missing. A new period that starts earlier is refused. A period that
version 1 had accepted is harder: leaving it would spend the energy twice under version 2, and treating it as empty would
turn accepted shared pledges into `TAKEN`. So it admits no new pledge until an admin moves its start, and accepted pledges
finish as they were admitted.

One thing got stricter. A declined commitment stops blocking lower terms only until it is pruned, because the history
does not separate declined energy. A decline can also arrive after the pruning.

## Exact rules of version 4

Committed capacity stays consumed for its window, even if the agent declines the effect. New resource terms are refused
with `CAPACITY_IN_USE` if they are below what is held, granted, or committed and not declined. A refusal names up to 4
of the rounds concerned. A budget that is added or lowered must also cover the past windows of its period, unless that has ended. One that
is kept or raised causes no refusal.

A timer prunes a commitment 1 to 2 minutes after its window ends, unless a live pledge overlaps it, and logs
`commitments_pruned`. From then on, the resource refuses a pledge whose window starts before that end. The commitment's
energy stays consumed, declined or not, but what is declined prevents no lower budget. It is kept for 31 days in totals for each quarter hour, so a budget that is added
or moved later counts it exactly. Where the amount is unknown, the put gets `INVALID_STATE` with the time to use:

- The period starts or ends inside a past quarter hour that had commitments with different windows, and the resource does not
  have that budget already.
- The period starts before the end of a commitment that rules version 1 pruned, which kept no energy. If version 1 accepted
  such a budget, pledges in its period, and puts that lower it, get `INVALID_STATE` until an admin moves its start.
  Until then, a shared pledge that version 1 admitted gets no grant either.
