# Leader failover

## Problem

With 60 organizations at 5,560 pledges/s, the slowest reply after a leader was killed or paused took 0.93 to 1.28 s. The target is
1 s, and every pledge that a failover delays past its deadline is refused.

## Where the time went

A simulation of two organizations of three replicas, with 20 ms each way between them and 1 ms inside, failed the home's leader
100 times for each row. A participant sent a pledge every 20 ms around the fault. The figures are the median and the maximum, in
ms. The first three count from the fault.

| Fault | Build | Suspected | Elected | First block | Slowest reply |
| --- | --- | --- | --- | --- | --- |
| Kill | Before | 421, 476 | 429, 624 | 447, 638 | 631, 831 |
| | + `ElectionTrigger` | 11, 14 | 17, 148 | 32, 161 | 222, 358 |
| | + MicroRaft's own check postponed | 11, 22 | 17, 158 | 33, 171 | 218, 347 |
| | + `SpareConnections` | 11, 21 | 17, 140 | 33, 155 | 132, 253 |
| Pause | Before | 427, 487 | 433, 616 | 449, 632 | 637, 812 |
| | + `ElectionTrigger` | 407, 413 | 413, 580 | 428, 596 | 614, 779 |
| | + MicroRaft's own check postponed | 407, 415 | 414, 437 | 429, 451 | 617, 654 |
| | + `SpareConnections` | 407, 415 | 414, 429 | 429, 444 | 525, 589 |

- **Detection was two thirds.** The kernel closes a dead process's connections, so a follower now starts its pre-vote then. A GC
  pause or overload closes no connection for 3 s, and one follower's reset is refused by the others, so neither causes an election.
- **Split votes were the tail** of a pause, at 100 to 200 ms each. Followers now start 10 ms apart in the order of their ids. That
  helped only once MicroRaft's periodic check, which ignores the order, was postponed. Under a tenth of the kills still need a second
  round; its cause was not traced.
- **The new leader's handshakes** with each peer took two round trips. A follower now keeps one idle connection to each peer.
  That is 118 more sockets for an organization of three in a federation of 60, and as many inbound.

The timeout of 400 ms stays. It is all that detects a pause, a power loss or a partition, and a shorter one would depose a leader
for a pause of 300 ms.

## Real processes

`troth bench failover --rate 5560 --fault kill --ramp 8 --seconds 30 --no-replay`, on 3 organizations of 3 replicas with 1 GB heaps,
on loopback. The builds alternated on 32 cores that other work also used, at a load average of 44 to 99. Each run has three faults.

| Fault | Build | Slowest reply, ms | Late pledges |
| --- | --- | --- | --- |
| Kill | 4215768 | 914, 823, 820 | 233, 192, 176 |
| | 541af42 | 294, 282, 212 | 0, 0, 0 |
| Pause | 4215768 | 996, 683, 905 | 233, 180, 289 |
| | 541af42 | 880, 787, 686 | 124, 112, 108 |

For a pause, the gain in the slowest reply is within the noise: one more run of the old build, without a pair, took 768 ms.
Loopback hides what the spare connections save. The slowest pledges of the new build were sent 160 to 480 ms after the pause, to
the paused organization, which suggests the clients' move to another replica.

On an idle 32-vCPU machine with 4 organizations, e31e291 and 51ad6dc alternated three times. The slowest reply after a kill fell from
640, 579 and 620 ms to 163, 136 and 149, and after a pause from 620, 624 and 621 to 574, 594 and 593. The 60 organizations were not
measured again.

## Behavior in release 0.4.0

| Event | Reaction |
| --- | --- |
| No heartbeat for 400 ms (they are sent every 100 ms) | A follower starts an election. A pause of its own process counts as 150 ms at most. |
| The leader's connection closes, as it does when its process exits | A follower starts an election after 10 to 40 ms. Replicas that still receive the leader's heartbeats refuse it. |
| The leader's last 4 syncs each took over 50 ms, and 4 times as long as a follower's | It transfers leadership. |
| The leader's archive is over 1,024 blocks behind a follower's | It transfers leadership. |
| The leader needs over 2 s to certify what a follower has archived, or its clock is an outlier | It transfers leadership. |
| A stream from a peer is congested, and the leader's round trips to all answering followers have grown with it | It transfers leadership, at most once in 5 minutes, and not in the first minute after it replaced another leader. |
| For about 700 ms, acknowledgements wait behind the leader's own bytes, and the others are a majority | It steps down and discards those bytes, with the same two limits. |
| A replica's execution lags or a store stalls for 1 s, or its clock is an outlier | It is *unfit*: only a leader that has left the key set transfers to it. |
| A replica's syncs take over 50 ms, or its round trips over 100 ms | Its timeouts lengthen in proportion. A longer round trip counts after about 4 s, so a [sudden increase](sudden-round-trip-increase.md) can cause elections. |
| An election fails twice | The candidate doubles its timeout, up to 4 times. |
| Heartbeats wait behind a large message on a narrow link | The arriving bytes count as heartbeats. No batch or snapshot chunk is repeated while it is in flight. |
| A sync stalls | The replica's traffic inside its organization waits with it, since they share a thread. After 2 s it is not ready, and refuses requests that need the log. |
| A write or sync fails | The replica halts. |

A linearizable read takes one round trip from any replica, and at most the rest of one commit. Concurrent reads share it. It fails with `UNAVAILABLE`
within about 2 s if no leader confirms it, or 3 round trips if those take longer. A replica that reaches no majority asks the leader to confirm
the read, after up to 100 ms.
