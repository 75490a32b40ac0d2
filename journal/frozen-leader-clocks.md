# A leader whose clocks froze accepts a late pledge (open)

This was a lead from the models that tested the release. I reproduced it in the simulation, after the
[other repairs of the clock](clock-source-jump.md). The leader stops for 25 s, and neither of its clocks counts that time. Its last
confirmation still looks new, so it stamps a pledge that is 20 s late with the old time. That needs the others not to have replaced it:
one of three is dead, or they were paused too. `ClockFaultTest` has both cases as expected failures.

## The attempt

While the other responsive members were no majority, I held each block until samples that were requested after its inputs had been taken
confirmed the time. Sampling before taking the inputs would not do, since the freeze can come in between. That fixed the case of a dead member.

It adds a round trip to each block, and a write in one case of `SlowGroupLinkTest` then exceeded the fixed 3 s of `CommandRouter`. That
timeout would have to follow the round trip first, so the change is not in. The case of a paused group needs the same wait for every block of a
healthy group, which I did not try.
