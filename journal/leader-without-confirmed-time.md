# A leader that could confirm no time kept leading

A model that tested the clock's repairs delayed one of three replicas by 2.2 s in the simulation, and stepped the leader's clock. That test
passed at first, and failed after an unrelated change of the schedule. With six different instants for the step, five runs still refused a
write 40 s later. On real processes, a leader whose round trip rose to 2.4 s stopped all writes while every replica was ready, as it did in 0.2.0.

The leader had handed over to the distant replica, which [can now win an election](election-over-long-round-trip.md). Clock samples that take
over 2 s are discarded, so it proposed nothing. Nothing made it resign, since it had no samples that disagreed.

A replica whose time has been unconfirmed for about 4 s now reports that it is unfit, and a leader hands over after 8 s. The gap keeps two
replicas that share one slow link from passing leadership to each other. The cost is that a leader's link that is congested for 8 s can cause
an election. `ClockFaultTest` covers the choice of the successor at all six instants, and the handover.

This rule does not cover a leader whose samples take just under 2 s. In two real runs at 1.8 s, the others replaced it all the same.
