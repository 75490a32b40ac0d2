# A backlog never drained over a narrow link

Three models, which tested the links, the connector and the system under stress, each found it. Three seconds' worth of
outcomes kept an uplink of 3 Mbit/s full for 90 s, and most peers accepted nothing.

Only a complete frame of up to 128 KiB counted as life. After 300 ms the receiver subscribed on five routes, all fetched
the same bytes, and each was closed before it completed a slice.

The fix has these parts:

- Received bytes are progress. A proxy or a relay reports them with an empty response, which earlier releases ignore.
- Only the active route has a full window. A probe gets 16 KiB, and nothing under congestion or after an outage. I chose
  that over a window of 0 for all probes, which adds a round trip to every failover.
- `CongestionEstimator` extends the timeouts by the gaps of a transfer, and backs off when a transfer is abandoned.
- A connection that goes on delivering a cancelled subscription is closed, since that alone recalls the queued bytes.
- A sender whose renewals are late suspends the subscription, and resumes at the same byte.
- Counting bytes would keep a leader on its own narrow link beside a follower's wide one, so a congested stream tries a
  standby at growing intervals. This repeats some bytes on purpose.
- With probes limited, a sender without a majority would deliver nothing, so such a replica can become the active route.

Three first attempts broke existing tests. With fragments of 16 KiB, a backlog over a lossy tunnel took 17.9 s against a
limit of 10. Counting heartbeats in the middle of a slice as progress delayed a failover to 2.3 s. Serving a subscription
for 30 s without renewals kept receivers on links that had lost one direction.

`SlowRouteTest` sweeps 256 kbit/s to 100 Mbit/s and round trips of 1 ms to 1 s. Simulated seconds to drain 2 MB, or
2.75 MB for eleven senders, at round trips of 1 ms, 100 ms and 1 s:

| Route | 256 kbit/s | 3 Mbit/s |
| --- | --- | --- |
| The bytes alone | 62.5 | 5.3 |
| Direct | 64, 65, 66 | 5.9, 6.0, 6.9 |
| After a partition | 65, 67, 72 | 6.8, 7.8, 11.8 |
| Proxied | 64, 65, 72 | 5.9, 6.1, 7.0 |
| Relayed | 79, 81, 91 | 5.4, 5.5, 7.1 |
| Eleven senders (bytes alone: 86 and 7.3) | 133, 164, 160 | 7.9, 8.1, 11.0 |

With real processes, the finder's backlog drained in 6 s, and the uplink carried 1.8 MB instead of 33 MB.

Costs: a route that dies during a slow transfer is left later, typically by 3 s and at most by 30 s. After an outage of
3 s, or with more than 16 KiB waiting, a new route needs one more round trip.
