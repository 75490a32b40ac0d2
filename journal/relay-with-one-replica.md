# Only one replica of a third organization was asked to relay

The models that tested the links and the connector cut two organizations apart, and also cut one replica of a third from
the sender. The stream stopped, although that organization's other replicas reached both.

The receiver asked only the replica that served the third organization's own stream, and that route never failed.

After 2 s without a route, each probe now also asks another replica of the relay. Each link counts its own attempts, so it
tries every replica of the sender. The usual link is still asked first, since it needs no handshake.

Cost: up to twice as many relay probes while a peer is unreachable.

Test: `SlowRouteTest.asksTheOtherReplicasOfARelay`.
