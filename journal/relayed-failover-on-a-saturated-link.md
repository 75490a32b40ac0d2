# A relayed sender is unreachable after it loses one replica behind a saturated link

**Open.** No fix was attempted.

**Found by** a model that tested the [detection of lost messages](stopped-home-reachable.md#a-saturated-relay-hid-them-for-good) on real processes. Another reproduced it in the simulation.

**Symptom.** The only relay sent 120% of the receiver's 256 or 512 kbit/s. After the sender's leader was killed, the receiver reported the sender as `UNREACHABLE` for 4 to 13 s, and then recovered.
It refuses new pledges to such a home as retryable. The loss of one replica should refuse none.

In the simulation, one of the sender's three replicas crashed 25 s after the saturation began, at 256 kbit/s. The sender was unreachable for up to 1.5 s, about 17 s later:
with 1 of 10 seeds at 120% of the link's rate, and 4 of 10 at 200%. It stayed reachable without the crash, without the load, and if the crash came after 10 s at 120%.

**Cause.** In those runs `RouteSelector` had no active subscription for over 3 s, and the timer for lost messages had not expired.
Argued: the relay's own stream shares the connection, so the first answer to a new subscription waits behind its backlog for longer than that.

On real processes the sender was also unreachable for 5 to 12 s soon after the saturation began, without a crash. The simulation, whose link drops no packets, does not show that, and that machine was short of CPU.

**Test.** `RelayKnownIssueTest.reportsARelayedSenderAsUnreachableAfterOneReplicaCrashesBehindASaturatedLink` is an expected failure.
