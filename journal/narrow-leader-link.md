# A leader with a narrow link made a round abort

A model that reviewed the open bugs limited the one link of a home's leader to 256 kbit/s in the simulation. Its followers had good links. A round
whose 4,000 pledges were sent 5 s before the deadline aborted, because they needed longer than that to reach the leader and to leave it again.
Nothing replaced the leader in time: [moving bytes count as heartbeats](catch-up-over-narrow-link.md), and a proxied route ends on the same link.

## Fix

| Direction | Evidence | Reaction |
| --- | --- | --- |
| Inbound (`DownlinkMonitor`) | A stream is congested, and 2 of the last 3 round trips to a majority exceed twice the recent minimum plus 10 ms | A handover |
| Outbound (`CongestionDetector`) | No majority has acknowledged for about 700 ms, while bytes still reach a majority of the other voters | The leader steps down, replaces its connections and starts no election for 3 s |

A bottleneck between the organizations does not lengthen the round trips inside one, so it alone causes no election. An outbound queue would also hold the
messages of a handover, which is why that case discards the queue.

I built the outbound rule first, and it saved none of six runs: the leader spent the 5 s receiving one slice, and had nothing to send. With the
inbound rule it handed over within a second in all six.

## Cost and limits

If every link is narrow, the changes of leader gain nothing and repeat transfers. Each replica therefore applies each rule once in 5 minutes, and
[a successor waits a minute](handovers-on-equal-links.md). A pledge that arrives within the last second before a deadline can still be late.

A leader that loses a few percent of its packets is not detected, because its round trips are normal between the losses. The journal of bf289fd
measured 1.5 to 5 times the healthy p99 for that. See [lossy-leader.md](lossy-leader.md).

Tests: `NarrowLeaderLinkTest`. Without the fix, the round aborts at all six of its start times.
