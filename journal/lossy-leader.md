# A leader that loses packets kept leading

**Found by** a model that measured the latency of single faults.

**Symptom.** In the simulation, 5% of a leader's frames wait 200 ms for a retransmission. Of 1,000 writes, 151 then took over 100 ms, and none did before.
The term did not change, and every write succeeded. The delay can make a pledge late that is sent just before its deadline.

**Cause.** One retransmission is shorter than the heartbeat timeout of 400 ms. The [rules for a narrow link](narrow-leader-link.md) need a congested stream,
or 700 ms without a majority's acknowledgement.

**Not fixed.** In one attempt the leader handed over when 5 of its last 100 commits took 100 ms longer than their median. It had no backoff. Each cell is one simulated run of 1,000 writes through one replica.

| Loses 5% of its frames | Writes over 100 ms, unchanged | With the rule | New terms, unchanged | With the rule |
| --- | --- | --- | --- | --- |
| The leader | 248 | 29 | 0 | 1 |
| One follower | 207 | 207 | 0 | 0 |
| Both followers | 227 | 230 | 0 | 3 |
| All three | 442 | 417 | 4 | 17 |

It was not kept. The leader sees the same if its followers lose packets, and then hands over to a lossy replica. Each handover can make a pledge late. Telling the cases apart needs
a comparison with the link between the followers, which no message reports. TCP's retransmission counts do not say which end of a link is at fault either, and were not tried.

**Another attempt.** In c0626086 all members exchanged timestamps for 4 s after three late heartbeats, and the leader handed over if only its own connections showed
retransmission delays. That passed in the simulation, but only without jitter, and never ran on real processes. It was undone with the
[bandwidth measurement](handovers-on-equal-links.md) of the same commit.

**Fix.** The [failure detector](failure-detector.md) replaces such a leader: `LossyLeaderTest`. The rest of this entry precedes it.

A later [health measure](replica-health.md) replaced such a leader, but was not adopted.

**A limit, not a hang.** Each wait is one retransmission timeout of TCP, no write fails, and the waits end with the losses. A handover would only lower a percentile of the latency.
