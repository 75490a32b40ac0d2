# Block time followed one drifting clock

[The first design](group-clock.md) noted this as a limit, and a model that ran stress tests showed its price. With one replica of three
down, the leader's wall clock gained 0.4 s every 0.5 s. A round aborted 13 s before its deadline.

## Cause

Each reading adopted the replica's own wall clock if that was within 1 s of the previous result. The tolerance thus applied to every
step, and never to their sum.

## Fix

The estimate is now clamped between the candidate clocks instead of being set to one of them. While a minority is wrong, that range
reaches a correct clock, so a clamp can only move the estimate toward one. With two clocks, the estimate stays where it was while one
of them leaves. `ClockFaultTest` drifts the leader by 400, -400 and 30 ms a step, and requires each block to be within 200 ms of the true
time. All three cases fail without the fix.

I first considered following whichever candidate is nearest. On paper that follows a slow drift too, whenever the correct clock begins
a few milliseconds further away than the drift's step.

## Cost

If a member is dead and the oscillator of another drifts, which moves both of its clocks, nothing says which of the two is right. The
group then waits once they are 1 s apart: after about 5 hours at 50 ppm without NTP. It used to follow the leader.
