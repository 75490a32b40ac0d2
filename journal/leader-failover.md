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
