# A standby call rested on an owner that was known to be down

**Found by** a model that tested dispatch. A standby pledge required another organization's standby pledge. That organization was paused, and the home had found it overdue. After a trip the home called both, and the first plant started alone.

## Cause

The call that includes overdue owners passed only the owners with a *silent effect* as unfit to support a condition. An owner with only standby has no effect to be silent about. Without `max_kw`, a call read no freshness at all.

## The fix, in blocks of rules version 5

No other owner's call may rest on a standby pledge or an unreported effect of an overdue owner. A round without `max_kw` reads and logs freshness too, if it has conditional standby, and probes the owners before it calls a conditional pledge. An acknowledged effect still supports a call, because its plant has it.

Alone, that would let a pause of one second stand a round down, since the dependent pledge no longer counts. The [wait for an overdue owner](standby-call-misses-the-target.md) prevents that. After the wait, the overdue owner's own pledge can be called,
and the dependent one follows when that owner answers.

The history checker applies the same rule to the evidence that the call logs.

## Cost

The dependent plant starts later, or not at all. Without `max_kw`, a call of a conditional pledge takes one more round trip.

## Test

`StandbyTest.callsNoPledgeThatRequiresAnOverdueOwnerUntilThatAnswers`.
