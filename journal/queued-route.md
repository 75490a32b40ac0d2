# A narrow link to the peers delayed effects by 3 s

**Problem.** The worst cells of the fault matrix were `narrow-peers`: one machine's links to its peers carry a fraction of a stampede. Bytes keep arriving, so the route is not silent, and the
group's own round trips are normal, so no leader hands over. A congested route got its first standby after 2 s.

| Option, `narrow-peers/leader/3/stampede`, seed 1 | Slowest reply / effect, ms | Late pledges |
| --- | --- | --- |
| 871c95c7 | 2,917 / 3,016 | 455 |
| Change the route after a late heartbeat | 2,524 / 2,564 | 192 |
| Start a standby after two stretched intervals between heartbeats | 2,551 / 2,602 | 465 |
| Start a standby when frames arrive while the heartbeats fall behind, by the monotonic clock | 451 / 395 | 0 |
| The same, by the receiver's ticks (chosen) | 580 / 529 | 0 |
| As adopted: a route that is already congested also gets one such standby | 565 / 526 | 0 |

The second to fourth rows include the [health measure](replica-health.md), which does not see this fault. The next direct route of a leader presumably shared its link, whereas a standby goes through a follower to another replica of the sender, so it bypasses either end.
Seeds 2 and 3 of the last row gave 564 / 517 and 548 / 515 ms. Other changes lie between the first row and the last.
At six times the link's rate, two heartbeats take over a second, which is why the third option gained nothing.

Ticks cost about 130 ms. They were chosen because the monotonic clock takes a backlog of the receiving thread for a queue, and an overloaded leader would then double all its incoming streams.
For the same reason one gap counts for at most 100 ms, and a stream above 512 KiB/s gets no such standby. If the standby fails, the link is probably shared, and the next trial waits as before.

With 4 organizations of 3 replicas on 4 saturated cores (6,000 pledges/s offered for 12 s, 1,825 late), the detector found no queue, in one run.

**Not measured:** needless standbys with 60 organizations, and this fault on real processes. Test: `QueuedRouteTest`.
