# A put that its client has abandoned

## Problem

`PUT /v1/resources/{name}` with only `{"capacity_kw": 40000}` has no idempotency key. If it timed out, it could still
execute after the caller's next put, and offer capacity that the plant no longer had. The SDKs send `if_version`
([client-failover.md](client-failover.md)); `curl` does not.

The request can be delayed before the server reads it, in the socket of a paused replica, or after, on its way to the leader.

## Options

| Option | Before the read | After the read | Evidence |
| --- | --- | --- | --- |
| Require `if_version` | Safe | Safe | Breaks the simplest request |
| A time limit, set when the server reads the request | Unsafe | Safe only if the client waits longer than the limit | Reasoning |
| The version, read when the server reads the request | Unsafe | Safe | The old put won in 3 of 3 tests: HTTP/1.1, HTTP/2, gRPC |
| **The version, then a check that the client still waits** | Safe | Safe | The later put won in all 3 |

A paused replica reads the request after the later put has executed, so it reads that put's version too. No bound that the
server sets at that moment can help. But the client gave up *before* it sent the later put. So if it is still waiting after
the version was read, that version precedes the later put.

On HTTP/2 the check is a ping, whose acknowledgement follows any reset that the client sent. HTTP/1.1 has none, so the
server only polls its socket once more. A close that the network delays longer than the request, or a proxy that keeps
waiting, defeats that; the manual says to send `if_version` there.

The cost is one linearizable read and one round trip to the client. Concurrent puts of one resource now conflict, and the
server repeats the loser for up to 5 s.

## The same fault with `if_version`

A put that changed nothing kept the version. So "set 40 kW (times out), set 10 kW again, as it was" left the delayed put's
version valid, with the SDKs too. A put at the current version now always increments it. A retry of a put that succeeded
has an old version and equal terms, and still succeeds without a change.

No other command has this fault: names bind rounds, pledges and tokens, a key set has its epoch, and a withdrawal, a
cancellation and a decline are final.

## Why HTTP/1.1 and proxies stay unsafe

Take two histories. In one, a client sends 40 kW, gives up, and sends 10 kW, and the first request arrives last, with its close
still in transit or hidden by a proxy. In the other, it sends 10 kW and then 40 kW. The server receives the same bytes at the same
times, and must end at 10 kW in one and at 40 kW in the other. Only something that the client sends can separate them, and that
is `if_version`. An interim `100` or `102` response gets no reply from an HTTP/1.1 client, and a proxy accepts it on the client's
behalf. Refusing a put whose connection is older than the resource's last change would refuse ordinary puts on pooled
connections, and miss a proxy that connects late.
