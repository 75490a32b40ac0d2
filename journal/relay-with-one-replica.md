# Only one replica of a third organization was asked to relay

The models that tested the links and the connector cut two organizations apart, and also cut one replica of a third from
the sender. The stream stopped, although that organization's other replicas reached both.

The receiver asked only the replica that served the third organization's own stream, and that route never failed.

After 2 s without a route, each probe now also asks another replica of the relay. Each link counts its own attempts, so it
tries every replica of the sender. The usual link is still asked first, since it needs no handshake.

Cost: up to twice as many relay probes while a peer is unreachable.

Test: `SlowRouteTest.asksTheOtherReplicasOfARelay`.

## A replica that answers, but delivers nothing

A model that repeated the scenario on real processes still saw the stream stop for 40 s in 2 of about 60 runs on a busy machine. The peer was
`REACHABLE` through the relay, and one message never arrived. Neither a two-way nor a one-way cut reproduced it in 600 simulated seeds each.

Reading the selector gave a fault with that symptom. While the active relay counts as healthy, its link is left out of the candidates, and the other
replicas of its organization were asked only beside a candidate. With a single third organization, none was left. They are now asked in that case too.

Cost: an idle stream with one possible relay changes that relay's replica every 3 s, as one with several relays already did.

Test: `FaultyPeerTest.asksAnotherReplicaOfTheOnlyRelayIfOneForwardsNothingButHeartbeats`, which times out without the fix.

## A dead route that counted as healthy

That fault was not the cause. I repeated the scenario on the code before that fix, at a load average above 100, and it failed in 2 of 52 runs. A heap dump of the second
showed an active subscription with 8 heartbeats in 50 s, which the sender no longer served. It still counted as healthy, and as congested.

Bytes on a link counted as progress for every subscription on it, and a relay's link also carries the relay's own stream. On a busy machine its late heartbeats
look like a queue. Each such event ended the dead subscription's silence, and raised its margin to four times the gap, so ever rarer events kept it alive.

The sender's heartbeats share one queue with the relay's own. After four of the relay's without a response for the subscription, the link's bytes therefore no
longer count for it.

Test: `SlowRelayTest.doesNotTakeTheRelaysOwnBytesForTheSendersProgress`, which failed without the fix.

A backlog over a very narrow link has [its own entry](relay-on-narrow-link.md).
