# A plant was pledged inside its own outage

**Found by** a model that used the console as a control room would.

**Symptom.** After an outage report, the resource showed 184 MW free in that window, and a new pledge was accepted. The report only ended what existed.
The manual said to lower the schedule too, which an operator may not do.

**Constraint.** The fix had to hold under rules version 5, and beside replicas of release 0.5.0, so the fold could not change. The options were argued, not measured.

| Option | Why not |
| --- | --- |
| An outage record in the resource's state | Exact, and the better design for a later rules version. It changes the fold, so it protects nobody until that version is active |
| A record outside the state, which the API or the leader enforces | A lagging replica, or one of 0.5.0, admits the pledge. The leader cannot tell a new pledge from the repeat of an accepted one. The replicas' projection sums would differ |
| A step of 0 kW in an admin's put | It becomes the ceiling, so the plant's capacity is lost and the outage cannot be ended. It also lifts the agent's deratings in all other windows |
| A step of 0 kW, put in the name of one of the resource's agents | The log would name an agent that did nothing, and a resource need not have one |
| **A step of 0 kW under the ceiling, put by a proxy agent** | Chosen. Every released fold enforces it |

An agent's report is one put of its own. For an operator or an admin it is three, each logged with the reporter's token name: list the agent `troth.outage`, put the schedule as that
agent, and remove it. `ScheduleUpdate` reads the resource before each put and makes the one that is missing, so concurrent reports and repeats after a crash converge.

**My first version put 0 kW only.** The fold refuses that beside a withdrawal that awaits an unreachable home, and beside a commitment that a stand-down ends before the outage.
The report then lowers the capacity to exactly what is held, which also leaves nothing free. That put, unlike one of 0 kW, succeeds beside a pledge that was admitted during the report, so
the report lists the pledges again and sets `has_more`.

**The end.** An outage ends with its window. `RestoreResource` ends it earlier: it raises steps that are 0 or wholly committed to the ceiling, or to the agent's lower `capacity_kw`.

**Costs.**

- The schedule does not record why a step is 0. A later put that omits the step ends the outage, although its `if_version` proves that the writer has read the step.
- The report overwrites the agent's own steps in the window, and the end does not bring them back.
- An end raises every step of 0 in its window: also the overlap with another outage, and an agent's own step.
- An admin's put that repeats the step makes it the ceiling, which no end can raise.
- An operator's report cannot list the proxy beside 1,000 agents.
- A report raises the resource's version by up to three.

All of them need the record in the state.

**Tests.** `OutageTest` (each role, an unreachable home, a stand-down, and a pledge that races with three reports), `OutageSchedulesTest`, `ControlRoomCommandTest` and `ConsoleStandbyTest`.
