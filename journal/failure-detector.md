# One failure detector

## Problem

No fault of one machine should add more than 300 ms to a reply or an effect. A paused leader cost Raft's timeout of 400 ms and a failover, and eight handover rules missed a delayed, lossy or starved one.
The same fixed timeout was too short for a busy host: [common deadlines caused elections](full-size-baseline.md) in up to seven organizations. An [earlier detector](replica-health.md) was fast, and elected needlessly at every common deadline.

The conflict is real. After 150 ms, a frozen leader looks like one that will resume after 200. Only the other members' recent behavior says which is likelier.

## Design

| Part | Rule |
| --- | --- |
| Measure | Members exchange a report every 50 ms. A sibling's *delay* is the round trip, the age of the oldest report that it has not echoed, or the duration of its syncs |
| Comparison | The *allowed* delay is 30 ms, plus twice the longest delay of the last 5 s in the fastest majority without that sibling, plus the age of the observer's own execution backlog |
| Suspicion | The excess, limited to 50 ms, is integrated over time. A silence is suspected 100 ms after it exceeds the allowed delay |
| Verdict | A member that a majority suspects has failed. Followers ignore such a leader and elect another. Peers get a notice on their idle connections, and the SDKs' [probes](client-hedging.md) get "not ready" |
| Raft's timeout | It grows with the allowed delay, from 400 ms to at most 2 s |
| Limit | One election in 30 s, and notices about a minority of the members. A second of silence confirms a suspicion, which then does not count |
| Idle | Reports end 5 s after the last block, so an idle federation sends no more frames than before. A crowded host reports every 200 ms |
| Routes | No sibling sees a fault between organizations. A busy stream whose heartbeat is overdue by the allowed delay starts a standby through a follower, and drops it when the route delivers again |

A new member, and one that returns from an outage of over a second, counts as having had a delay of 110 ms, which gives about the old timeout for 5 s.

What differs from the earlier detector:

- It remembers the others' delays for 5 s instead of 320 ms. Stalls under overload are rare and long, so a short memory has usually forgotten the last one.
- Execution lag is an excuse, and no evidence. A new leader proposes nothing until it has executed its backlog, so an election before that gains nothing.
- The Raft log has an executor of its own, which leaves the network thread while its tasks sync. Reports, clock samples and signatures no longer wait for a disk.

One handover rule remains, for faults that only the leader knows: if its clock is wrong or its execution lags by a second, and a follower has been eligible for a further second, it hands over. That also works beside followers of 0.5.0.
`CongestionDetector`, `DownlinkMonitor` and the rules for syncs, archives and an inherited backlog are gone. The route's own detectors of queues and stalls remain.

## Results

### Simulation

`./troth simulate faults --cells '/leader/3/(stampede|aligned)'`, seed 1, one run each. Before is about 8fc2b966, and after is d6f115ab, so other changes lie between them. Without a fault the slowest reply takes 103 to 117 ms.

| The leader's fault: slowest reply or effect, ms | Stampede before | After | Common deadline before | After |
| --- | --- | --- | --- | --- |
| Kill | 190 | 160 | 228 | 192 |
| Pause | 607 | 350 | 633 | 349 |
| Power loss | 604 | 342 | 588 | 313 |
| All links cut | 624 | 356 | 597 | 321 |
| Nothing inbound | 922 | **496** | 1,004 | **443** |
| Nothing outbound to its group | 901 | 358 | 915 | 353 |
| Cut from the peers | 705 | 342 | 592 | 307 |
| All links delayed | 981 | 387 | 983 | 361 |
| All links lossy | 620 | **410** | 570 | 376 |
| All links narrow | 1,785 | 400 | 1,192 | 397 |
| Narrow links to its group | 1,832 | **412** | 2,925 | 390 |
| Narrow links to the peers, with the last fix below | 520 | **562** | 734 | **566** |
| Slow disk | 845 | **523** | 492 | **509** |
| Starved CPU | 1,264 | **598** | 334 | 383 |
| Cells within all limits, of 35 | 13 | 26 | 13 | 29 |
| Cells with a late pledge | 5 | 0 | 4 | 0 |

For a source in a stampede, 14 of 35 cells were within the limits before (seed 1), and 26 after (seed 2; with seed 1 no follower was a source). Its worst cell fell from 770 to 544 ms, and none had an election.
That is 105 of the matrix's 630 cells, at about 20 s of CPU time each. Groups of five, plain followers and steady traffic were not measured.

### Real processes

c89e6d08 and d6f115ab alternated on an idle machine of 32 vCPUs, each with its own SDK: 4 organizations of 3 on loopback, 5,560 pledges/s, no warm-up, and the history checker passing. Two leaders were paused for 2 s in each run.

```sh
unshare --net tools/failover-benchmark/run.py D healthy pause -- --organizations 4 --heap 4g
```

| | 0.5.0 | d6f115ab |
| --- | --- | --- |
| No fault: slowest reply, ms | 75, 53, 58 | 88, 46, 57 |
| Paused: slowest reply, ms | 510, 538, 523 | 313, 279, 342 |
| Paused: slowest effect, ms | 471, 501, 492 | 292, 232, 272 |
| Late pledges | 24, 26, 19 | 0, 0, 0 |
| Needless elections | 0 | 0 |
| No fault: CPU a pledge, ms | 2.31, 2.40, 2.32 | 2.79, 2.51, 2.58 |

The CPU time rose by 4 to 21%. The reports and the log's own thread are likely causes, but the row includes every other change since 0.5.0, and was not split. The runs timed out before their `cut` and `kill` scenarios.

With the 12 replicas on 6 cores at 2,000 pledges/s, an earlier version of the detector had no election in two series of one steady run and two gates of 5,000 rounds. 0.5.0 had two, both in one steady run.
The gates' effect p99 was 1.2 to 2.9 s, against 1.1 to 1.9 s. That is little evidence: **60 organizations were not run**, and neither was their idle CPU time.

### What still misses 300 ms

- A slow disk and a starved CPU exceed the allowed delay by little, so the excess needs longer to add up.
- A narrow or lossy link to the peers is invisible to the group, and the route's queue detector is unchanged.
- With 60 organizations a stream's heartbeat interval is 240 ms, so a cut between organizations should take 140 ms longer than above.
- Within 5 s of another member's stall or return, and within 30 s of an unconfirmed suspicion, a failover takes Raft's timeout. On a noisy host that is now up to 2 s instead of 400 ms.
  One stall suffices for that. Untried: lengthening the timeout by the second-longest stall in time. The second-slowest member would not do, because a member that has paused finds all its siblings slow.

## What failed on the way

- **The backlog first ended at a block's certificate.** After a power loss one follower knew of a commit that the other did not, so it waited for a signature, excused the leader, and the election took Raft's timeout: 654 ms.
  The backlog now ends at the execution.
- **Two throttled members waited for each other.** Above a delay of 200 ms each sent only after an echo of its last report. After a pause of 300 ms neither did for 500 ms, and the leader was replaced after it had resumed. A report now follows any received one.
- **A resumed member echoed the oldest queued report,** which kept its delay high for another 50 ms. It now answers 1 ms after the first.
- **The links' jitter excused a slow disk.** Syncs of 60 ms stayed below twice the simulation's scheduling delays, and the leader kept leading at 5 times the healthy p99. Syncs are now compared with the observer's own log.
- **The standby for a silence blocked the one for a queue.** It ended when the narrow route delivered, and the next had to wait a second: 1,339 ms and a late pledge. A standby that ends unneeded now causes no wait.
- **A standby for every overdue route** would have cost a TLS handshake for each short pause of a sender, on idle streams too.

## Tests that changed

- `LeadershipTest` requires that pauses of 300 ms cause no election. It passes because they follow a start or an outage. In a quiet group such a pause now does cause one, as the target demands.
- `StallTest` stalls the log's thread under its new name, and the network thread too.
- Every report draws from the simulated network's one random sequence, so tests that passed by chance showed it. `FourReplicaRecoveryTest` reached its scenario with 7 of 20 seeds before this change, and now waits for the promotion.
  A scenario of `SiteRecoveryTest` raced two timeouts of 3 s for its message, and one of `OffloadTest` depended on how many elections filled its last segment. Their assertions are unchanged.
- The scripted peers of the route tests do not subscribe to notices, like 0.5.0. With that one more frame, two of those tests met a latency outlier or a late cancellation. `PausedReplicaTest` covers the notices.

## An independent test on real processes

Two organizations ran on three cores of a machine with a load average of 80 to 240. A Java and a Python client each sent pledges to the other organization's round, and versioned puts, 50 ms apart.
Signals and nftables made the faults. The table has the slowest call of any client, which was 40 to 200 ms without a fault. Each number is one run.

| Fault | Slowest call, ms | In 0.5.0 | Elections |
| --- | --- | --- | --- |
| The leader is killed | 151 | | 1 |
| The leader is paused for 3 s | 394 | 476 | 1 |
| The leader runs 50 ms of every 200 | 182 | | 1 |
| The leader cannot send to anyone, or receive from anyone | 467, 352 | | 1 each |
| The leader cannot send to its followers | 917, 450, 227 | 590 | 1 each |
| The leader cannot receive from its followers | 773, 549, 286 | 709 | 1 each |
| The leader loses 20% of its packets | 255 | | 0 |
| Each replica's replies to clients are dropped in turn | 338 | | 0 |
| 60 busy loops share the cores | 326 | | 0 |
| All replicas pause together for 600 ms, three times | 685 | | 0 |
| Each replica pauses at random for 65 s, for a mean of 120 ms about once a second | 573 | | 2 |
| **A follower pauses for 800 ms, and the leader 2 s later** | **1,844, 1,916** | 1,066, 1,104 (Java: 496, 451) | 1 each |

The last row is a regression. One ended pause of a follower raises the allowed delay to twice its length for 5 s, and Raft's timeout with it. The slow runs of the one-way cuts were not diagnosed.
None of 33,590 writes was lost or applied twice: each put returned the next version, and each round counted exactly the acknowledged pledges. Delayed links and slow disks were not tested.
