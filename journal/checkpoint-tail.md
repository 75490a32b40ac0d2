# Checkpoints and the tail latency

**Problem.** At 5,560 pledges/s on one machine, the p99 of deadline-to-effect alternated between about 30 and 70 ms from one second to the next, with the period of checkpoints.

## Measurements

`troth bench steady --grid --rate 5560 --heap 2g` for 10 s, without the warm-up and stopped before the history check, on an idle 32-vCPU machine. Each figure is one run.
A temporary build timed the parts: the capture on the fold took 5 ms (at most 23), encoding 70 to 85 ms, and the write 31 to 37 ms.

| Variant | Deadline-to-effect p99, ms | Raft syncs over 5 ms | Wait for the host's CPUs, s |
| --- | --- | --- | --- |
| Each replica writes at once | 81, 65 | 326, 80 | 61, 3 |
| RocksDB does not sync (unsafe) | 73 | 108 | 8 |
| No checkpoint | 32 | 27 | 12 |
| Each replica delays its write at random | 53, 56 | 161, 106 | 35, 16 |
| **The same, and a young generation of 384 MB in place of 96** | 30 | 21 | 6 |

I had suspected the capture and RocksDB's sync. Neither was changed in the last row. My explanation is that all 12 replicas wrote at the same instant: they competed for cores, and the
write's allocation started a young collection on a whole quorum at once. The period disappears with the delay. The last row is a single run, and the host's waits confound the last two.

## Decision

`CheckpointJitter` draws the delay. The timed build used a simpler one, uniform up to 1.6 s less the last write's time; **the committed one was not timed**. It also leaves twice the estimated time
before the next checkpoint, whose header needs this digest, and it delays neither a burst nor a backlog. The simulation's writes take no virtual time unless a disk stalls, so it rarely delays one.

The cluster launcher gives a heap of 2 GiB or more the larger young generation. Its pauses take 22 ms in place of 14, and are a quarter as frequent. That was not measured on small machines.
With both changes, a rising rate had an acknowledgement p99 of 58, 107, 113, 122 and 326 ms at 82,000, 93,000, 102,000, 109,000 and 119,000/s, and 200 µs a pledge. From 130,000/s it was overloaded.

A longer interval would also hide checkpoints, but a restart executes the blocks since the last one. It was not taken.

A review found that the delay could move a write onto a common deadline, from which the leader keeps checkpoints away. The delay now also ends before that deadline.
Only a home knows its common deadlines, so a participant's write can still meet one.
