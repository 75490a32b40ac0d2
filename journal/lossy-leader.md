# A leader that loses packets kept leading

**Found by** a model that measured the latency of single faults.

**Symptom.** In the simulation, 5% of a leader's frames wait 200 ms for a retransmission. Of 1,000 writes, 151 then took over 100 ms, and none did before.
The term did not change, and every write succeeded. The delay can make a pledge late that is sent just before its deadline.

**Cause.** One retransmission is shorter than the heartbeat timeout of 400 ms. The [rules for a narrow link](narrow-leader-link.md) need a congested stream,
or 700 ms without a majority's acknowledgement.

**Fix.** After three late heartbeats, `LossProbe` has all members exchange timestamps for 4 s. A retransmission timeout shows as a sudden rise of the delay on
one connection. The leader transfers leadership if its connections to a majority have such rises, and that majority's own have none.

A queue or a pause of the leader delays all of its connections at once, so a rise that two of them share does not count. The losses must also be at least one in 200
frames, because the followers exchange too few to show a lower rate.

I rejected the share of slow commits and TCP's retransmission counts. Neither says which end of a link is at fault.

**Cost and limits.** A measurement sends 200 small frames on each link. Writes stay slow until it ends, and an idle leader can need a minute to suspect the loss.
A leader also stays if it loses less, if fast retransmission repairs most losses, or if its followers run 0.1.0 or 0.2.0.

**Tests.** `LossyLeaderTest`. Its `leaderThatLosesPacketsHandsOver` is the former expected failure, with the opposite assertions.
