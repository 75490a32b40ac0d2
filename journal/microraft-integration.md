# What MicroRaft 0.9 needs around it

MicroRaft takes its executor, clock, random source, transport and store from the caller, so production code runs in the
simulation. I read its handlers before writing the adapter. The fixes use its internal state, so the version is pinned.

## Found by reading

| Behavior | Consequence | Fix |
| --- | --- | --- |
| Most exceptions from callbacks are logged and ignored | It continues after a failed write | `FailureLatch` halts the replica |
| A group of 4 commits on 2 | One copy after a lost disk | `QuorumGate` |
| A refused pre-vote's term is ignored | The longest log with an old term never wins, nor does any other | Adopt the term |
| A rejection moves `nextIndex` back by one, never below `matchIndex` | An erased follower stays behind | The rejection carries the last index |
| No response to a snapshot below the commit index | The leader repeats it until its next snapshot | Acknowledge the commit index |
| A candidate counts its own vote after its removal | A minority can elect it | Send no such request |
| A node terminates when it applies its own removal | A re-added replica terminates on replay | Decode no change as a removal |
| Snapshots closer than a tenth of the interval can move the ring's head backward | Null entries | Take only its periodic snapshots |
| Batches are bounded in entries | 65 blocks in one frame | The codec trims at 4 MiB |

Reads bypass MicroRaft: its queries run only on the leader and inherit the quorum of 2. `ReadHeights` probes all replicas
from the reader, which takes one round trip where forwarding to the leader takes two.

## Found by tests

- Restoring a snapshot that had removed the local replica failed an assertion, in 2 of 2,400 seeds.
- **My gate caused a livelock.** It withheld a current follower's acknowledgements while the last member of the majority
  installed a snapshot. The leader took the silence for a lost majority, stepped down, and the next term restarted the
  transfer: term 33 after 20 s, with no commit. A withheld response now counts as a sign of life while a majority responds.

## Timeouts

MicroRaft's clock runs 10 times as fast, for heartbeats every 100 ms and a timeout of 400 ms. It advances by at most
150 ms between readings, so a replica does not blame others for its own pause. In simulation, leader pauses of 300 ms and
follower or whole-group pauses of 2 s cause no election. From pausing the leader until another can propose, 500 seeds:

| Replicas | p50 | p99 | max |
| --- | --- | --- | --- |
| 3 | 423 ms | 552 ms | 613 ms |
| 4 | 417 ms | 479 ms | 568 ms |
| 5 | 413 ms | 457 ms | 492 ms |

## Slow disks

Syncs share a thread with heartbeats. A leader resigns if its disk is much slower than a follower's, but not if all are
slow. Leader changes in 100 simulated runs of 10 s, after every disk becomes slow at once:

| Mean sync | Compare each side's shortest of 4 syncs | Compare with the follower's longest | Also slow the clock with the disk |
| --- | --- | --- | --- |
| 100 ms | 23 | 2 | 0 |
| 200 ms | 134 | 130 | 35 |
| 450 ms | 232 | 225 | 74 |

The first rule failed because a follower's figure lags the leader's. The cost of the last is that a follower with a slow
disk supports an election later. With only the leader slow, leadership moves in a median of 0.8 s at 80 ms a sync (at most
2.6 s), 1.0 s at 120 ms, and 0.5 s at 450 ms, where the followers time out first.
