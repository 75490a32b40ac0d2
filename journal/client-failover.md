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

## Behavior in release 0.4.0

The client uses its first URL until that replica fails. A broken connection or `UNAVAILABLE` moves it to the next. A
paused or cut-off replica gives no error, so after half of `setFailoverTimeout` (default 320 ms) without a byte of any response
the client probes its status. After another quarter, or twice the last probe's duration, it probes every replica on a new connection.
A replica that does answer is probed once in each timeout, and left if it is not ready while another is.

| On the new connections | The client |
| --- | --- |
| Another replica is ready, and this one is not within the last quarter, nor within twice the other's time | Moves all open calls there, and avoids this replica until it responds again |
| This replica is ready | Replaces the old connection if that stays silent for 4 failover timeouts, plus 1 s for each 16 KB of open requests. This needs only one URL. |
| No replica is ready | Waits |

So when every replica is slow, calls stay where they are, and the client adds no retries to an overload. Each failover
that no response follows doubles these timeouts, up to 16 times. A connection to another replica than the current one closes after 3 s without use.
A host's addresses are tried in turn, each for at most 2.5 s.

A request is sent again unchanged, with backoff of at most 200 ms, until it has a definite result or its timeout elapses
(`setTimeout`, default 30 s). A long poll adds its `wait` to the timeout, and a retry waits only for the remainder.
A read whose response is arriving at the timeout continues until it fails, or no byte has arrived for one timeout.

The client verifies the home's signatures on every accepted or withdrawn pledge, on every refusal that has a receipt, and on every outcome that `getRound`, `awaitOutcome`,
`openRound`, `cancelRound` or `endRound` returns. It
also checks that the receipt is about this round, this name and these terms, both as sent and as returned. Store `pledge.getReceipt()` as proof that the
pledge was on time. Effects, notices, listings and `watchOutcomes` carry no receipt. Nor does an outcome with
`receipt_withheld`, which an agent gets if the receipt would show it another agent's terms. They rest on the TLS connection to your own
organization. Key rotations need no update, because a receipt carries its key history.

`respondToEffect` verifies the returned pledge with one more read. A decline succeeds even if that fails, and so does a response for a home
that the federation file lacks. The pledge then has neither terms nor a receipt.

`withoutReceiptVerification()` returns a client on the same connections that verifies nothing. Use it to read a field that no
receipt covers, such as `effect_response`, whatever the home.

A pledge to a home that the federation file lacks is refused before it is sent. `disableReceiptVerification()` on the builder is for load generators whose
answers are checked in another way.

A slow listener of `watchOutcomes` causes a gap: the client buffers the outcomes of 128 blocks and 8 MiB more, and the replica ends the stream
after another 2 MiB.

`PledgeStream.submit` never blocks. The stream sends batches of up to 1,000 pledges over one call, and resends the unanswered ones after
a failover. It holds a partial batch back for a time that grows with its rate, up to 4 ms from 2,000 pledges/s on.
Homes take turns, and each may use three quarters of what the others leave of the 16,384 pledges in flight. The last 1,024 go
out in small shares, so that even 200 paused homes do not block the others. A [congestion window](../docs/limits.md#overload) can hold more back. Each `PledgeResponse` has `isAccepted`, `isRefused` and `isUnknown`. Pledges execute in no guaranteed order. Callbacks
run on the stream's thread and must not block it. Beyond 512 MiB of unanswered pledges, `submit` answers `OVERLOADED`.
Closing the stream completes the rest as unknown, so wait for the responses first.
