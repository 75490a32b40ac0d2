# One measure of a replica's health (not adopted)

**Problem.** No fault of one machine should delay a reply or an effect beyond 400 ms. At 871c95c7, 27 of the 70 simulated cells
`/(leader|source)/3/stampede` were within the limits. A paused leader costs the 400 ms election timeout, and nine handover rules miss a delayed, lossy or starved one.

**Design, in 8c1ba8be.** Members exchange a report every 40 ms, on the thread that runs Raft. A sibling's delay is the round trip, or the age of the oldest report that it has not echoed,
so pauses, blocking syncs and link faults raise one number. Its lag in certifying blocks counts too. The excess over 20 ms plus twice the delay of a majority without it is summed, and 220 ms is a suspicion.
Followers that agree ignore the leader and elect another, at most once in 30 s. Peers get a notice on their idle connections, and change their source.
The constants follow from the 400 ms budget, and were not tuned.

## Gains in the simulation

Seed 1, one run each, with an early version. With a leader that loses 5% of its frames, 1 of 1,000 writes took over 100 ms, against [151](lossy-leader.md).

| Cell | Slowest reply / effect before, ms | After |
| --- | --- | --- |
| `pause/source` | 524 / 463 | 232 / 95 |
| `pause/leader` | 624 / 585 | 399 / 345 |
| `starved-cpu/leader` | 1,574 / 1,832 | 422 / 457 |

## Real processes

d65d4c23 and 8c1ba8be ran alternately on 32 vCPUs. Each benchmark had a cluster of 4 organizations of 3 on 16 of them, without the warm-up, and both ran at once.
The replicas were short of CPU time, so compare the columns only with each other.

```sh
./troth bench failover --dir D --rate 5560 --fault pause --ramp 15 --warmup 3 --seconds 20 --fault-interval 6s --fault-duration 2s --no-replay
./troth bench aligned --dir D --grid --rate 5560 --aligned-rounds 5000 --preload-rate 10000 --ramp 15 --warmup 2 --seconds 8 --no-replay
```

| | | d65d4c23 | 8c1ba8be |
| --- | --- | --- | --- |
| Three paused leaders | Slowest resumption, ms | 608, 576, 544 | 519, 282, 479 |
| | Deadline-to-effect p99, ms | 1,122, 799, 922 | 541, 325, 664 |
| | Late pledges | 387, 217, 213 | 77, 25, 93 |
| | Pre-votes that the followers started | 4, 3, 4 | 5, 4, 4 |
| | Server CPU a pledge, ms | 2.53, 2.57, 2.60 | 2.55, 2.56, 2.54 |
| Common deadline, no fault | **Needless pre-votes and handovers** | timed out, 0, 0 | **6, 4, 2** |
| | Acknowledgement p99, ms | timed out, 1,211, 1,338 | 2,130, 1,277, 1,532 |
| | Late pledges | timed out, 282, 294 | 991, 292, 313 |

The aligned runs were stopped before their history check ended.

**Decision.** A common deadline on busy hosts is the normal case, and a paused leader is rare, so the old rules stay. Whether the round trips or the lag caused the suspicions was not determined.
Untried: comparing with the other members' worst delay of the last 10 s instead of 320 ms, a margin of 1 s for the lag, and notices without elections.

## What failed on the way

The test is a home whose links all have 256 kbit/s, at six start times. The old rules finalize its round in all six, after 7 to 21 terms.

| Variant | Finalized | Terms |
| --- | --- | --- |
| Reports at a reduced rate after 400 ms without an echo | 0 | 28 to 62 |
| One report in flight above a delay of 100 ms | 2 | 21 to 54 |
| The same, with 5 minutes of backoff, and a deposed leader that discards its queues | 1 | 16 to 45 |
| That without notices | 6 | 11 to 12 |
| One report in flight, and notices for at most a minority of the members within 30 s | 6 | 8 to 15 |
| No reports, and no handover at all | 6 | 1 |

I blamed the reports' bandwidth and then the elections. The cause was the notices: each member was unhealthy in turn, and the peer's probes of new routes filled the links.
The last row shows that every handover in that scenario is needless.

A receiver sends a subscription that it has cancelled during the handshake, and gets one answer. `StreamRoutingTest` saw that answer in one case. Holding the requests until the connection
opens fixed it, but `ProxyRouteTest.keepsTheProxiedStandbyAcrossInterruptionsOfAnyLength` then failed on a later base, for a cause that was not found. Neither change is adopted.
