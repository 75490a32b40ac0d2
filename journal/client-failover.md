# Client failover and safe retries

## The problem

A paused or cut-off replica keeps its TCP connections open and returns no error. A client must leave it within a second.
But a slow call proves nothing: the effect feed waits for seconds by design, and so does a pledge to a distant home.

## Options

The first three were rejected by reasoning, and were not built.

| Option | Why not |
| --- | --- |
| A short timeout on each attempt | It cannot tell a long poll from a dead replica. Under overload it cancels and repeats every request, which adds to the overload. |
| HTTP/2 keepalive pings | grpc-java raises the interval to at least 10 s. A ping also succeeds at a replica that has lost its leader. |
| Hedging every request to two replicas | It doubles the commands in every block to cover a rare event. |
| **Probe on silence** | Chosen |

When a replica with open calls has sent nothing for a third of the failover timeout, the client asks for its status. It
moves its calls only if that probe fails **and another replica answers ready**. The second condition keeps an overload
from becoming a retry storm: when all replicas are slow, nothing is resent (`sendsNoRetriesWhileAllReplicasAreSilent`).
The cost is about six status requests a second from each client that is waiting in a long poll.

## Measurements

One organization of three processes on loopback, and one `PledgeStream` at about 900 pledges/s. The replica that the client
used got SIGSTOP. Each figure is the slowest pledge of one run, in ms. The 32 cores were shared with other work, at a load
average of 25 to 100; runs without a pause had a slowest pledge of 59 to 378 ms. In each series the home counted all 32,000
pledges once.

| Client | Paused follower | Paused leader |
| --- | --- | --- |
| Failover timeout 660 ms | 1,083, 921, 820 | 867, 920, 875 |
| The same, connecting to the next replica during the probe | 1,065, 1,021, 1,043 | 898, 951, 803 |
| The same, with 480 ms (the default) | 596, 532, 574 | 536, 549, 542 |

The guess that the TLS handshake explained the excess over 660 ms was wrong, at least on loopback: overlapping it gained
nothing measurable. It stays because it takes two round trips off a failover on a real network, which was not measured.

The shorter timeout accounts for 180 ms of the last row's gain. The rest cannot be credited to it: that series ran on a
quieter machine, against a later server build.

## A retry that was not safe

Names make pledges and rounds idempotent at any age. `PutResource` has no such name, and the first SDK retried it like the
others, with a note in the manual that a delayed copy was possible. It is not merely possible. With a paused replica, the
sequence "put 40 kW (fails over), put 10 kW, resume the replica" ended at **40 kW in 5 of 5 runs**. The replica reads the
request from its socket before the cancellation behind it. An agent that had derated its battery would have been offered
capacity that it did not have.

| Fix | Verdict |
| --- | --- |
| Compare the old terms | Fails when a capacity is lowered and then restored, which is the usual pattern |
| A request id | Needs an unbounded set of ids for each resource |
| An expiry time on each attempt | Rests on the client's clock, and a put could not return before its abandoned attempts had expired |
| **A version on the resource, and `if_version`** | Chosen: one integer of state. The SDK pays one read for each put. |

With it, the same sequence ended at 10 kW in 5 of 5 runs. [abandoned-puts.md](abandoned-puts.md) covers the clients that send no
`if_version`.

A related rule: once an attempt has an unknown result, a later refusal that binds no name (401, 403, 404) says nothing about
that attempt. The SDK reports it as retryable, not as a refusal. [definite-results.md](definite-results.md) later replaced this rule, and the SDK's own read of the version.

## A leak found by accident

A measurement program that had the dependencies on its class path, but not the command's jar, printed its bearer token.
Logback defaults to DEBUG without a configuration, and gRPC logs request headers at that level. The documented command for the
example agent had the same class path. The command's jar, with its logging configuration, is now in the same directory.

## Failover within 400 ms

The Java SDK took 480 ms to leave a paused replica. The Python client waited out a long poll there: 16 s for an effect runner.

| Option | Verdict |
| --- | --- |
| Hedge by comparing linearizable reads | Built in bf289fd: 183 to 213 ms at a paused follower, and it left a replica that was only 100 ms late. Under overload it resent three times as many pledges. It also bypassed the later fixes for slow links, so it was not ported |
| Probe every 80 ms | In that prototype, it doubled the CPU that waiting agents cost |
| **Keep 160 ms of silence, and halve the two steps that follow** | Chosen, in both clients. It costs nothing while probes are answered. A replica that is slow but answers is still not left |
