# A leader whose clocks froze accepted a late pledge

This was a lead from the models that tested the release, and it was reproduced in the simulation after the
[other repairs of the clock](clock-source-jump.md). The leader stops for 25 s, and none of its clocks counts that time. Its last
confirmation still looks new, so it stamps a pledge that is 20 s late with the old time. That needs the others not to have replaced it:
one of three is dead, or they were paused too.

## Fix

`BlockTimeGate` holds every block until a majority has answered a request for samples that was sent after the block's inputs were taken.
Sampling first would not do, since the freeze can come in between. The messages are those of both earlier releases.

| Detail | Reason |
| --- | --- |
| The block gets the estimate for the instant of the request | The time of the reply would make every pledge a round trip later, and would include a jump during that round trip |
| It is at least each agreeing reading less 1 s | A sample is an interval as long as its round trip, so a slow link could hide a freeze of that length |
| Requests have increasing IDs | Their key was the monotonic time, which a frozen clock repeats, so an old reply could have answered a new request |
| The leader waits for all connected members after any wall clock has moved ahead | It did so only for its own. A paused follower with a correct wall clock still has the old estimate, and would have supported the frozen leader with it |

## The first attempt

It held blocks only while the other responsive members were no majority. That fixed the case of a dead member but not that of a paused group, and
a write in `SlowGroupLinkTest` then exceeded the command timeout, which has [since followed the round trip](command-timeout-over-long-round-trip.md).

## Tests

`ClockFaultTest.leaderWhoseClocksFrozeBesideADeadMemberAcceptsNoLatePledge` and `leaderWhoseClocksFrozeWhileItsGroupWasPausedRefusesALatePledge` were
expected failures, and only their assertions changed. A test in `ArchiveScrubTest` failed on the new schedule: it crashed a replica and scrubbed at
once, and a block arrived after the scrub. It now waits for a successor's first block.

## Cost

One round trip inside the organization, and two small messages for each follower, for every block. [Fewer blocks](two-hops-one-sync.md) now pay it.

In the simulation's production profile, the median of 201 writes at an idle leader rose from 3.3 to 4.2 ms with a round trip of 0.5 ms, and from 14.2 to
25.4 ms with one of 10 ms. Throughput was not measured.

## On real processes

With one replica dead, the other two suspended for 10 s and either of them frozen, the late pledge now gets 503 and the round aborts. Release 0.2.0 finalized
it with the follower frozen. My first runs passed for the wrong reason: the JVM looks `clock_gettime` up in libc itself, so a preloaded library that fakes the
clocks does not reach the boot clock unless it also replaces `dlsym`.
