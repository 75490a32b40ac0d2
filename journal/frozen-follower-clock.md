# A follower whose clocks froze confirmed a stale time

A model that tested the [repair for suspensions](suspended-group.md) suspended three real replicas for 10 s. The wall clock of one follower
did not count that time, and the other follower resumed 200 ms later. A pledge that was 7 s late was accepted and its round finalized, in
3 of 3 attempts, although two of the three wall clocks were right.

## Cause

To the leader, a suspension looks like a forward step of its own wall clock. The first reply agreed with its stale estimate, which made a
majority of two. The second reply would have corrected the estimate, but the block had been proposed by then.

## Fix

Once its two local clocks have diverged, `GroupClock` overrules a later candidate only when every connected member has replied, or after 2 s.
The leader also no longer hands over as an outlier before its time is confirmed. By reasoning, it would otherwise choose the frozen
follower, which sees nothing wrong with its own clocks. `ClockFaultTest.followerWhoseClocksFrozeConfirmsNoTimeBeforeTheOtherFollowerReplies`
fails without the fix.

## Cost and limit

A forward step of the leader's wall clock beside a connected but silent member delays blocks by about 2 s, once.

If the third replica is dead or silent for longer, the fault remains. The two remaining replicas then see exactly what a forward step of the
leader's wall clock shows, and that step must neither move nor stop block time. `ClockFaultTest` has this case as an expected failure.
