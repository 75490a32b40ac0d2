# A put that its client has abandoned

## Problem

`PUT /v1/resources/{name}` with only `{"capacity_kw": 40000}` has no idempotency key. If it timed out, it could still
execute after the caller's next put, and offer capacity that the plant no longer had. The SDKs send `if_version`
([client-failover.md](client-failover.md)); `curl` does not.

The request can be delayed before the server reads it, in the socket of a paused replica, or after, on its way to the leader.

## First answer: a fence

Release 0.1.0 kept the simplest request working. The replica read the version itself, and submitted the put only if the client
still waited *after* that read. The client gives up before it sends its next put, so that version precedes the next put.

| Option | Delayed before the server reads it | Delayed after | Evidence |
| --- | --- | --- | --- |
| A time limit, set when the server reads the request | Unsafe | Safe only if the client waits longer than the limit | Reasoning |
| The version, read when the server reads the request | Unsafe | Safe | The old put won in 3 of 3 tests: HTTP/1.1, HTTP/2, gRPC |
| The version, then a check that the client still waits (0.1.0) | Safe only if the server sees the client give up | Safe | The later put won in all 3, but the old one won when its connection stayed open |
| **Require `if_version`** | Safe | Safe | `ResourceWriteTest` |

The check was a ping on HTTP/2, and one more poll of the socket on HTTP/1.1. It cost a linearizable read, a round trip to the
client, a queue for each subject and resource, and 157 lines in three classes. It was also wrong: a proxy keeps the connection
open after its client has gone. With a paused follower and such a connection, a put of 50 MW overwrote the next one, of 5 MW.

No fence can work. Take two histories. In one, a client sends 40 kW, gives up, and sends 10 kW, and the first request arrives last, with
its close still in transit or hidden by a proxy. In the other, it sends 10 kW and then 40 kW. The server receives the same bytes at the
same times, and must end at 10 kW in one and at 40 kW in the other. Only something that the client sends can separate them.

## Decision

The API submits a put without `if_version` with `if_version = 0`. The rules already accept a put with a wrong version if its terms
are equal, so the request still creates a resource and can be repeated, and every other change gets 409. Doing this in the API instead
of the rules makes it hold under rules version 1 too, and leaves old blocks, which have puts without a version, to replay as they did.
While a group still has a replica of 0.1.0, that replica keeps its fence.

## The same fault with `if_version`

A put that changed nothing kept the version. So "set 40 kW (times out), set 10 kW again, as it was" left the delayed put's
version valid, with the SDKs too. A put at the current version now always increments it. A retry of a put that succeeded
has an old version and equal terms, and still succeeds without a change.

No other command has this fault: names bind rounds, pledges and tokens, a key set has its epoch, and a withdrawal, a
cancellation and a decline are final.
