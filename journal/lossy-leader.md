# A leader that loses packets keeps leading (open)

**Found by** a model that measured the latency of single faults.

**Symptom.** In the simulation, 5% of a leader's frames wait 200 ms for a retransmission. Of 1,000 writes, 151 then took over 100 ms, and none did before.
The term did not change, and every write succeeded. The delay can make a pledge late that is sent just before its deadline.

**Cause.** One retransmission is shorter than the heartbeat timeout of 400 ms. The [rules for a narrow link](narrow-leader-link.md) need a congested stream,
or 700 ms without a majority's acknowledgement.

**Not fixed.** These were rejected by reasoning:

- Handing over when a share of the commits is slow. The leader sees the same if its followers lose packets or pause, so this needs
  a comparison with the link between the followers, which no message reports.
- Reading TCP's retransmission counts. They do not say which end of a link is at fault either, and the simulation has none.

**An attempt.** In c0626086 all members exchanged timestamps for 4 s after three late heartbeats, and the leader handed over if only its own connections showed
retransmission delays. That passed in the simulation, but only without jitter, and never ran on real processes. It was undone with the
[bandwidth measurement](handovers-on-equal-links.md) of the same commit.

**Test.** `LossyLeaderKnownIssueTest.leaderThatLosesPacketsKeepsLeadingAndDelaysWrites` is an expected failure.

A later [health measure](replica-health.md) replaced such a leader, but was not adopted.

**A limit, not a hang.** Each wait is one retransmission timeout of TCP, no write fails, and the waits end with the losses. A handover would only lower a percentile of the latency.
