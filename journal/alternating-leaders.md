# Unfit replicas passed leadership between them

Two models, testing replication and client histories, set two clocks of five wrong. Those two replicas then led in turn, for a second each.
Every term restarts the grace periods, so rounds were late or expired.

A leader gave up for reasons that its choice of a successor knew nothing about, and among equals it always took the first id.

Each Raft message now says whether its sender is unfit: its clock is an outlier or disputed, or its execution or a store is a second behind.
A leader transfers only to a fit replica, and otherwise stays. A random choice among equals would have ended this case, but not that of a
wrong clock beside slow disks, where each side prefers the other. `FiveReplicaTest` covers both, and two replicas that cannot execute.

A replica of an earlier release always counts as fit.
