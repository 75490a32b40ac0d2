# An admin's update through an SDK lifts an agent's limits

**Found by** a model that tested the clients on real processes.

**Symptom.** An agent had lowered its battery from 40 MW to 10 MW, with a step of 0 MW for an outage. An admin's script set the zone that it already had, or added an energy budget.
Both limits were gone, and a 40 MW pledge inside the outage was accepted. Both SDKs did this, in 4 of 4 cases.

**Cause.** An admin's put replaces all of an agent's limits, unless it changes only the product, the zone or the agents. The [earlier fix](admin-put-lifts-limits.md) guarded only the `troth` command.

**Fix.** `prepareResourceUpdate` and `prepare_resource_update` refuse an update that would lift a limit which it does not change, and name that limit. A put of whole terms still lifts them.
`troth resource put` no longer goes through that method, because its options state which limits the user means. It now reads the resource once, in place of twice.

| Option | Why not |
| --- | --- |
| Let the server keep each limit that a put does not change | Putting the ceiling again is the documented way to lift the limits. An agent's step can also exceed a capacity that the admin lowers |
| Return a request that changes nothing | There is none: a put at the current version lifts the limits, and one at an older version can be refused |

**A gap in the first fix.** A model that tested it repeated the agents in another order than the sorted one. The guard took that for a change, but the server sorts the list, saw the same ceiling, and lifted the limits, through both SDKs.
The guards now ignore the order of lists and the notation of times, and count no empty product as a change.

**Cost.** A provisioning script that repeats an admin's terms gets an exception while an agent has lowered the resource. It must catch that, or compare the terms first.

**Tests.** `ControlRoomCommandTest.liftsNoLimitOfAnAgentThroughTheSdk` and Python's `test_lifts_no_limit_of_an_agent_by_accident` and `test_takes_no_other_notation_of_the_ceiling_for_a_change`.

**A third path.** A model that tested the second fix found that Python's guard rounded a time to milliseconds, while the server truncates it. An update that repeated a budget with a time such as `00:00:00.000900`
passed the guard, and lifted an agent's budget from 1 kWh to 9,000 kWh. Steps go through the same code. `parse_millis` now truncates.
`test_keeps_agent_budget_if_repeated_time_has_microseconds` showed the lifted budget before that, and now expects the refusal.
