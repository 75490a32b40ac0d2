# The admin's terms as a ceiling

## Problem

An agent may change its resource's capacity and budgets, to report a derating or a state of charge. Nothing bounded that,
so it could raise 40 MW to 80 MW, or drop the budget, and commit the same battery twice. These decisions are reasoning,
checked by `CeilingTest`.

## Power

A put is refused if its capacity exceeds the ceiling's at any instant. That includes the past, because a round's window may
start before its deadline. The comparison needs no state: admission counts every commitment against whatever terms are in force.

## Energy

| Option | Result |
| --- | --- |
| Require that the agent's budgets in a period add up to at most the ceiling's | Unsound, and my first design. With 100 kWh a day, the agent puts 100 for the morning and 0 for the afternoon, spends it, and puts 0 and 100. Each put passes |
| The same, plus what each part has consumed | Sound with care, but a released hold raises the sum for a budget that crosses two periods, and a put could fail for reasons that are hard to state |
| Require the ceiling's periods, with less energy | Sound, but an agent cannot set today's state of charge under a monthly ceiling |
| **Keep the ceiling's budgets in force beside the agent's** | Sound whatever the agent puts. Costs a second lookup for a resource whose periods differ |

With the last option no put needs refusing. One that raises or omits a budget is refused all the same, since the agent
would otherwise believe that it had an effect.

## An admin's put

Always replacing the agent's limits would let a change of `zone` silently undo a derating. Always keeping the lower of the two
would leave an admin no way to undo a faulty agent, and the minimum of two schedules can exceed the limit on steps. So the
agent's limits survive exactly those puts that change something other than the limits. `if_version` ensures that the admin
has seen them.

## At activation

Version 1's state does not say who set the terms, and the log may be years long. The terms in force become the ceiling.
If an agent had lowered them, an admin must put them again; if it had raised them, the ceiling is too high until then.

## Exact rules of version 4

An admin's terms are the resource's ceiling. An agent may put other limits (capacity, schedule and energy budgets), and
gets `PERMISSION_DENIED` if:

- its capacity is above the ceiling's at any instant, past or future;
- one of its budgets lies within a period of the ceiling and has more energy; or
- none of its budgets overlaps a budget of the ceiling that has not ended.

The ceiling's budgets stay in force beside the agent's, so splitting or shifting periods gains no energy. An admin's put
replaces both sets of limits, unless it differs from the ceiling only in `product`, `zone` or `agents`. Putting the ceiling
unchanged therefore undoes the agent's limits. With a stale `if_version` that put gets `INVALID_STATE`, unless it repeats the
admin's last put, which succeeds without a change.
