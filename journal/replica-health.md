# Acting as if a faulty machine were absent

## Problem

The target is that no fault of one machine delays a reply or an effect beyond 400 ms. In release 0.1.0, on separate machines, a leader
whose packets were 100 ms late kept its role (p99 1.6 s), a follower's slow disk gave 729 ms, and a pause cost the 400 ms timeout. Only 30
of the 70 simulated cells `*/(leader|source)/3/stampede` of the [fault matrix](../docs/fault-matrix.md) were within its limits.

Every replica is on some request's path, because each is the source of some peers' streams. So a faster election gains little by itself.

## Each change by itself

The slowest reply in ms, simulated, one run a cell: `troth simulate faults`, group of 3. Each column adds to the one before it. A healthy
federation has 130 to 150 ms, because of the simulation's outliers. Unrelated changes landed between the columns.

| Leader's fault, `steady` | Before | Syncs off the loop, health reports and elections | Notices, standbys and shorter margins |
| --- | --- | --- | --- |
| Slow disk | 384 | 128 | |
| Pause | 537 | 467 | 301 |
| Delay of 100 ms | 972 | 484 | 339 |
| Cut from its peers | 458 | 436 | 296 |
| Starved CPU | 304 | **849** | 369 |
| Narrow link | 1,313 | 1,000 | 797 |

Replacing a starved leader first made things worse. It stayed the source of streams, and presumably fell behind a faster leader.

| `stampede` | After the above | Lagging siblings are reported; no verdict names a majority | Only reports count as heartbeats |
| --- | --- | --- | --- |
| Source: starved CPU | 563 | 257 | |
| Source: cut from its group | 514 | 256 | |
| Source: narrow link to its group | 463 | 263 | |
| Leader: narrow link to its group | 839 | 785 | 295 (another seed) |

The first of these columns had 59 of the 70 cells within the limits. The final build has 69, with no late pledge and a slowest reply of 377 ms.
A build shortly before it had 26 of 26, chosen mostly from the worst cells of groups of 5.

Time from the fault until a follower can propose, in `ReplicaHealthTest` with `-Dhealth.seeds=20` (60 runs, groups of 3 to 5):

| | Crash | `SIGTERM` | Pause | Receives nothing | Delay | Stalled execution | Starved CPU |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Median, ms | 13 | 18 | 147 | 161 | 176 | 205 | 197 |
| Maximum | 34 | 44 | 171 | 176 | 286 | 274 | 210 |

Delivery of a message that is sent as links are cut, right after another (12 runs; median / maximum, ms):

| | Silence counted from the last frame | From the due heartbeat |
| --- | --- | --- |
| The leader's links, 4 organizations | 226 / 249 | 202 / 238 |
| The same, 60 | 365 / 376 | 245 / 344 |
| All direct links, 4 | 340 / 354 | 319 / 345 |
| The same, 60 | 480 / 511 | 393 / 471 |

On real processes (2 organizations of 3 on loopback, 2,000 pledges/s, a busy machine), five pauses of a leader gave slowest replies of
244 to 379 ms and no late pledge; [before](leader-failover.md), with 4 organizations on an idle machine, it was 574 to 594. One rolling restart gave 139 ms.

On separate 3-core virtual machines that lost up to 30% of their time, at 5,560 pledges/s, three runs each. Build 8908474 lacks the
timeout from the due heartbeat.

| | 0.1.0 | 8908474 |
| --- | --- | --- |
| Cells with no reply or effect over 400 ms | 342 of 606 | 508 of 587 |
| Cells within every limit | 313 | 446 |
| Slowest, ms | 4,782 | 1,364 |
| Late pledges | 50,660 | 614 |

## Design

The options that were not chosen were weighed by reasoning.

| Question | Options | Choice |
| --- | --- | --- |
| A leader's slow disk | Detect it and hand over. Commit on a majority of followers | The second needs no detection. A handover follows only if the disk stays slow |
| Heartbeats | A fast timer with replies. Reports that share the write of other frames | Reports. A busy link needs no frame of its own, and Raft's empty appends are now skipped under load |
| Who replaces a slow leader? | The leader. The followers | Both. A handover's trigger waits in a narrow link's queue (over 500 ms in one trace), and only the leader knows that it receives nothing |
| One number for health | The sum of all latencies. Two parts with one rule | Two parts. In a sum, a sibling's 50 ms collection hides a leader's 100 ms delay, and a filter that removes it makes a burst look like a fault on the slower machine |
| A silent source | Faster stream heartbeats: 3,540 streams pay always. A standby for all: twice the slices. A notice from its siblings | The notice, on the idle connections that exist anyway |
| A slow source | Switch by round trips. Add a standby | The standby, through a follower to another replica. It needs no diagnosis of which end is slow |

No verdict affects safety: it only starts a pre-vote or a handover, or moves a subscription. Reads use no lease. The recovery handshake
answers only with a durable position, and a replica has recovered only once its own position is durable.

## Cost

Three builds ran at once on the same 8 cores of a busy machine, each with organizations of 3 and 5 replicas, the first compiler tier
alone, and 93 pledges/s for each organization, as at 60. Three runs; latencies were dominated by the machine's noise.

| Build | CPU a pledge, ms |
| --- | --- |
| Before | 11.7, 12.0, 12.3 |
| Syncs off the event loop | 12.5, 12.9, 13.2 |
| Health reports and the rest | 12.4, 12.6, 12.9 |

The heartbeats cost nothing net. The log's thread costs 7%, presumably for two more wake-ups for each block and replica. A sync on the loop
while the disk is fast would save that, but the first stalled sync would then look like a pause.

## False failovers

A needless handover costs about as much as `SIGTERM`, whose slowest reply was 139 to 155 ms in the matrix.

| Load | Leader changes |
| --- | --- |
| Simulated, every machine pausing for 12 to 50 ms during a quarter of the time; 40 groups for 60 s | 0 |
| 6 processes and the driver on 8 cores, overloaded to a p99 of 5 to 6 s, about 4 minutes | 0; one refused pre-vote |
| 60 organizations on virtual machines, T1, about 80 s | 1, away from a host that lost half of its time |
| The same, T2, and 100,000 pledges/s | 0 |

## What went wrong

- A replica that had been cut off for 3 s reported both healthy siblings as unavailable, and sent their subscribers away.
- The first gaps of a narrow link lengthened the adaptive timeout. That was my explanation of the worst cell, and fixing it gained
  only 54 ms. A trace showed the cause: old appends trickled out of the queue for 600 ms, and each counted as a heartbeat.
- The minimum tenure never doubled (58 leaders in 60 s), because only the replaced leader knew why it had left. It now follows any change.
- A starved leader once took 2.3 s to replace. Ignoring single outliers of the round trip brought that to 713 ms, and counting two late
  ticks in a row to 210 ms.
- A margin of 60 ms dropped the standby of a long route for one late frame. Only an active route has the short margin.
- Four tests encoded the 400 ms timeout. One required that a pause of 300 ms keep the leader; it now uses 90 ms.

## Not solved

- **The target is missed on separate machines.** In the logs of 5 of the 10 slow cells that I read, a second replica of the same group of 3 was
  silent too, presumably stalled by its host, and in one the faulty leader stalled as well. Two others were the group's first failover, so I suspect the new leader's cold code. In the
  last two, with a narrow link, the pre-vote came after 230 ms, and I did not find where the other 650 ms went.
- A leader that drops its peers' packets in one direction cost about 500 ms there. Noisy hosts lengthen the adaptive margins, which may be why.
- **A leader that loses 5% of its packets** is replaced only after a majority of followers have each timed out on it. Until then the
  simulated p99 is 1.5 to 5 times the healthy one. Its round trips are normal between losses; TCP's retransmission counts would show it at once.
- A machine that is cut from its peers alone is noticed by stream heartbeats, so at 60 organizations the worst case is near 400 ms.
- A stream above 1 MiB/s gets no standby when it is slow.

## The thresholds

Replicas exchange health reports: beside other messages at most every 25 ms, and on an idle link every 50 ms (250 ms between
followers). Each measures its latency as a leader, in two parts:

| Part | Measures | Much slower than another replica if, for about 125 ms, it exceeds |
| --- | --- | --- |
| Response | The round trip to a majority, and the wait for a CPU | 30 ms plus 3 times the other's peak of the last 2 s |
| Backlog | The age of the oldest block that waits for execution, or for a disk that has been slow for 0.5 s | 75 ms plus 3 times that peak |

A replica stays degraded for 1 s after the cause ends. The leader's timeout is twice the longest recent gap between its reports,
from 150 to 400 ms, and is 400 ms for a leader of release 0.1.0. A pause of the follower itself does not count. A follower also
grants a pre-vote if it timed out on the leader within 5 s. Syncs of over 50 ms lengthen a replica's election timeouts in proportion.

## How the fault matrix injects and measures

| Fault | On real processes | In the simulation |
| --- | --- | --- |
| `power-loss` | Every link is cut, and then the process is killed | Unsynced writes are lost too |
| `slow-disk` | 50 writes a second | A sync takes 60 ms |
| `full-disk` | Every write fails, through a limit on file sizes | Writes that grow a file fail |
| `starved-cpu` | 10 ms of CPU in every 100 ms | A pause of 90 ms in every 100 ms |
| `loss-SCOPE` | 5% of the outbound packets are dropped | A loss costs two round trips |
| `narrow-SCOPE` | 2 Mbit/s in each direction | Scaled by the rate, from 5,560 pledges/s |

Every phase has the traffic of `steady --grid`. The fault begins 750 ms before the deadline of a stampede, whose home has the
fault, and 50 ms before the deadline of the 500 aligned rounds, which have 6 pledges each. The slowest latencies count from 400 ms
before the fault. The healthy p99 is the median over the baseline and the control cells.

An injector takes no commands. Each computes the plan from its options, and chooses the target from its group's statuses. It skips
a cell unless the whole group is ready, and the report lists those cells. A fault is undone even if the injector is killed.

No status names a stream's source, so on real processes `source` is the first follower and `follower` the last. The report's
`source_cells_without_stream` counts the cells in which that choice was wrong.
