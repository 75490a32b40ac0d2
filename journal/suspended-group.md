# A suspended group accepted a late pledge

A model that checked client histories stopped all three replicas of a home for 25 s, and hid that time from their monotonic clocks, as
Linux does for a suspension. A pledge that was first sent 20 s after the deadline was accepted, although every wall clock was right.

## Cause

Samples aged by the monotonic clock only, so those from before the suspension were still fresh. To the leader, its own wall clock had
stepped, which it is built to ignore. The next samples corrected that, up to a second too late.

## Fix

`LocalInstant` reads both clocks. A confirmation of the time, and a request for samples, are void once the two have diverged by over
50 ms since. The leader then samples at once and proposes when a majority has replied. It cannot tell a suspension from a step by
itself, and no longer tries. `ClockFaultTest.suspendedGroupRefusesAPledgeAfterTheDeadline` fails without the fix.

A step of the leader's wall clock now delays one block by one round trip.
