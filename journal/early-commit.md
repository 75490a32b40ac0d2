# Fewer hops in a block, and blocks that start on time

## Problem

At 2 ms round trips inside an organization, a block took 7 to 11 ms ([sixty-organizations.md](sixty-organizations.md)), of which
execution was under a tenth. A pledge pays three blocks, and a closing two. The time went to three things:

- Four hops: append, acknowledgement, commit notice, signature.
- MicroRaft has one append in flight for each follower, so a block also waited for the previous one's acknowledgement.
- The pacer held a deadline or an outcome as long as any pledge.

[block-latency.md](block-latency.md) had rejected commits by followers, because of reads and the recovery fence.

## Each change by itself

`LatencyExperiment` (in `testkit`'s tests) runs the steady workload in the simulation, with round trips of 2 and 40 ms and syncs of
1 ms. These runs used `12 3,4,5 1112 SEED` with seeds 1 to 3, before early requests, so a closing has four blocks. Each row adds one
change to the row above. Times are medians in ms; a cell gives the range of the seeds.

| Build | Acknowledgement | Deadline-to-effect | Blocks a pledge | Frames in groups, a pledge |
| --- | --- | --- | --- | --- |
| Before | 75.0 to 75.4 | 110.6 to 111.3 | 2.06 to 2.08 | 51 |
| Followers commit from sync reports | 70.9 to 71.1 | 103.6 to 104.6 | 2.23 to 2.27 | 59 to 60 |
| Pipelined appends | 67.5 to 67.8 | 99.2 to 100.3 | 2.37 to 2.40 | 63 to 64 |
| Input priorities, and polling before a timer | 67.5 to 67.8 | 97.4 to 98.2 | 2.36 to 2.38 | 63 to 64 |
| **Pledges wait a whole block latency, not half** | 69.1 to 69.4 | 96.6 to 97.2 | 1.96 to 1.98 | 55 to 56 |

The worst p99 fell from 114 to 104 ms for acknowledgements, and from 186 to 163 ms for effects. Those are mostly the simulation's
own outliers: frames that take five times as long, and threads that stall for 20 ms.

- Faster blocks made the pacer propose more of them, since its interval follows the latency. The last row gives 1.6 ms of the
  acknowledgement back for 17% fewer blocks. Closing no longer pays for a longer interval.
- A group of 3 has 12 frames a block instead of 14. A group of 5 has 36 to 40 instead of 36.
- Groups of 3 gain most: the first two changes took their median acknowledgement from 72.9 to 64.4 ms, and that of groups of 5
  from 77.1 to 69.9 (one seed).

With early requests, and with the outliers removed from the simulation for one run (`4 3,4,5 3336 1`), the decision is 0 / 1 ms after
the deadline (p50 / p99), and the effect 30.9 / 33.4 ms. Of that, 20.3 ms is the trip.

## Real processes

Four organizations of 3 on one idle 32-vCPU AMD EPYC machine, before early requests, alternating, all three runs. One cluster with
`--heap 3g` took `troth bench steady --grid --rate 5560 --ramp 8 --warmup 12 --seconds 6` and then `--rate 556 --warmup 2 --seconds 7`.
All the changes are measured together.

| | 5,560/s before | After | 556/s before | After |
| --- | --- | --- | --- | --- |
| Acknowledgement p50, ms | 20.0, 12.1, 13.1 | 15.3, 11.9, 12.9 | 9.9, 8.1, 9.4 | 9.4, 9.0, 9.1 |
| Its p99 | 74, 51, 38 | 40, 36, 37 | 20, 18, 20 | 21, 19, 18 |
| Deadline-to-effect p50 | 30.6, 18.5, 19.8 | 20.1, 16.3, 17.0 | 15.7, 13.1, 15.6 | 13.8, 12.9, 12.7 |
| Its p99 | 76, 69, 55 | 53, 43, 46 | 32, 32, 36 | 39, 32, 24 |
| CPU a pledge, ms | 3.09, 3.11, 3.18 | 3.09, 3.05, 3.10 | 10.0, 8.3, 9.2 | 9.8, 9.2, 9.2 |

A hop on loopback is short, so the gain is small. At 556/s only the median effect improved, and the CPU did not change at either rate.

A high rate did not regress. With early requests, `troth bench steady --heap 4g --rate 50000 --ramp 20 --warmup 2 --seconds 6
--setup-seconds 4 --batch-interval-ms 2` gave these figures. The highest rate was not searched for.

| | Before | After |
| --- | --- | --- |
| Acknowledgement p99, ms | 114, 63, 61 | 65, 58, 60 |
| Deadline-to-effect p99 | 104, 62, 54 | 61, 50, 59 |
| CPU a pledge, µs | 356, 311, 313 | 326, 315, 295 |

## Design

[docs/replication.md](#behavior-in-release-040) has the rules and the safety argument.

| Question | Options | Choice |
| --- | --- | --- |
| Who tells a follower of the others' syncs? | All followers tell all: 12 more frames in a group of 5. A ring: 4 more | The ring. A follower needs only the leader and one other, and a certificate needs only two followers, so one slow follower delays no certificate |
| How does a follower apply the recovery fence? | Its own sessions, which needs a handshake among followers. The leader's session | The leader's. Each append names the generation that the leader recorded for its receiver, which is what the argument of [replica-recovery.md](replica-recovery.md) needs |
| How does a read see an early commit? | The leader reports its last proposed height. Each replica reports its own commit height. The leader delays its reply | The delay. A proposed height may never be committed, and a starting replica would then wait for it while the organization is idle. A restart forgets a follower's commit height. The delay also works for readers of release 0.1.0 |

Pipelining needed two things besides moving `nextIndex` ahead. MicroRaft's handler moves it back at each acknowledgement, so
`AppendPipeline` replaces that handler. And `QuorumGate` kept only a follower's latest acknowledgement: one that always ran ahead of
the majority would never have been counted, so the gate now releases the majority's part of it.

## Evidence

- `EarlyCommitTest` has followers commit while the leader receives no acknowledgement. It also plays the fence's counterexample for
  a follower, which commits two blocks at one height once the test rewrites the generations.
- A leader that answers reads at once fails the tests of `testkit`'s `replication` package, which compare each read with every
  replica's commits. **The federation's simulation missed that bug in 100 seeds**: the window is one hop, and two clients must hit it
  with one round.
- The planted bug `commit-without-majority` made a replica diverge at seed 76.

## What failed or gained little

| Change | Result |
| --- | --- |
| Bystanders' outcomes and acknowledgements wait 25 ms | 2.38 blocks a pledge instead of 2.43, at 36 organizations (one seed). I expected a third fewer; presumably the sender's batching already attaches most of them to other messages. Kept |
| Knowing the next timer while a timer's block is in flight | The proposer learns of it only when that block is sealed. But at 83 rounds a second in 4 organizations, the decision's p99 is 1 ms after the deadline, so nothing is left to gain. Not built |
| A block each millisecond while a timer's block is in flight | Deadline-to-effect rose from 30.9 / 33.4 to 32.7 / 38.5 ms, presumably because the syncs queue |

## Rejected by reasoning

- **Executing on append** would save a third hop in groups of 4 and 5, about 1 ms a block. The fold has no undo, so each truncated
  entry would cost a reload from the checkpoint, during a failover.
- **Syncing on another thread.** The run without outliers is about 1.5 ms above the sum of its hops and syncs, which bounds the gain
  while disks are healthy. It would have to hold back MicroRaft's acknowledgements and commits until the sync ends.
- **A checkpoint's header** waits only for a digest that began 2 s earlier, and the leader postpones a checkpoint while its own write runs.
- **Clients that prefer the leader** would save one hop of an acknowledgement, and move all API work to the busiest replica.

## Behavior in release 0.4.0

A follower does not wait for the leader to announce a commit. It counts the syncs itself:

| Replicas | A follower hears of the syncs of | Hops from a proposal to its certificate |
| --- | --- | --- |
| 3 | The leader | 2: the append and the leader's report together, then the signatures |
| 4 or 5 | The leader, and the previous connected follower in the order of their ids | 3 |

The leader still counts the acknowledgements, and its commit index reaches any follower that lacks a report. That takes 4 hops,
as it does during a change of the voters. Up to 3 appends to a follower are in flight; one that
is further behind gets them in batches.

These rules make an early commit as safe as the leader's:

| Concern | Rule |
| --- | --- |
| A later leader must have the entry | A follower counts only an entry of the current term, which its own log holds, and needs a majority of the voters. Raft's election rule does not depend on who counts |
| A replica reports a sync and then loses its disk | Every report names the leader's *session*, and only reports of one session count together. A replica draws a new *generation* when it starts and when it answers a recovery, and it counts or reports a sync only if its generation is the one with which the session began. So each other member of the majority synced the entry before it answered that replica's recovery |
| The voters change | A follower counts only while its log has no uncommitted change. A later change has voters whose majorities meet the counted one, and the change after that needs the entry to be committed |
| A read misses a block that only followers have committed | The leader answers a read's probe once it has committed every entry that it had when the probe arrived |
