# One measure of a replica's health

**Problem.** No fault of one machine should delay a reply or an effect beyond 400 ms. At 871c95c7, 27 of the 70 simulated cells
`/(leader|source)/3/stampede` were within the limits, and the slowest took 3,016 ms. Nine handover rules missed a delayed, lossy or starved leader.

**Design.** Members exchange a report every 40 ms, on the thread that runs Raft. A sibling's delay is the round trip, or the age of the oldest report that it has not echoed,
so pauses, blocking syncs and link faults raise one number. Its excess over 20 ms plus twice the delay of a majority without it is summed, and 220 ms is a suspicion.
Followers that agree ignore the leader and elect another, at most once in 30 s. Peers get a notice on their idle connections, and change their source.
The constants follow from the 400 ms budget, and were not tuned. A leader still hands over for what only it knows: its clock, its stores and its sync time.

| Cell, seed 1, one run each | Slowest reply / effect before, ms | After, with the heartbeat rule that was later removed |
| --- | --- | --- |
| `pause/source` | 524 / 463 | 232 / 95 |
| `pause/leader` | 624 / 585 | 399 / 345 |
| `starved-cpu/leader` | 1,574 / 1,832 | 422 / 457 |

With a leader that loses 5% of its frames, 1 of 1,000 writes took over 100 ms, against [151](lossy-leader.md). A suspicion lasts about 1.5 s, so the followers agree although
each loss stalls only one.

**What failed.**

- A receiver changed its route after a late or queued heartbeat. `narrow-peers/leader` only fell from 3,016 to 2,564 ms, presumably because the next direct route shares the link.
  `SlowRouteTest` and `StreamRoutingTest` each failed one case in that build, so it was removed. The latter still fails another case, whose cause is unknown. Preferring a proxied route after a queue is untried.
- One delay of 750 ms before every handover was too long for a slow disk.

**Not done.** Faults of the links to peers alone are unchanged. Syncs still block the group's thread. Needless elections on stalling hosts and the reports' CPU cost are not measured.
A leader that pauses for about 150 ms is now replaced; 300 ms used to be tolerated.
