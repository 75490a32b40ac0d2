# The Java SDK probed with a revoked token

A model that tested the clients changed to a new token with `withToken`, revoked the builder's, and cut the client's replica off from its group.
The slowest pledge took 3.1 to 3.7 s, against 0.5 s with both tokens valid. The pool always probed with the builder's token, and took the 401 for a ready replica.

It now probes with the token of a call that waits at that replica. That costs nothing.
`SlowLinkTest.leavesAReplicaThatIsNotReadyAfterTheFirstTokenIsRevoked` failed without the fix.

## Other responses hide a replica that is cut off (open)

Status calls or invalid pledges at 10 Hz kept the client there for 3.1 to 5.5 s, until the replica answered `UNAVAILABLE`. No pledge failed.
Only silence starts a probe, because a probe's answer queues behind other responses on a [slow link](sdk-slow-link-failover.md). I built no fix.
`SlowLinkTest.staysAtAReplicaThatIsNotReadyWhileItAnswersAnotherCall` is the expected failure.

A replica that answers other calls is now probed too, once in each failover timeout, and left if it is not ready while another is.
