# Turning certified blocks into API responses

## Problem

A pledge is acknowledged by a later block than the one that records it: the block that delivers the home's answer. The
API must join the two at 30,000 pledges a second on each replica, run unchanged in the simulation, and stay bounded when
a client, a home or the quorum stalls. The choices below are reasoning unless they give a measurement. Only the chosen
options were built.

## One executor, work per batch

A future and a timer for each pledge cost several allocations and a thread hand-off each. Doing the work on the publish
executor costs none, but puts receipts in front of the next block's certification. So one `api` executor owns a map from
pledge name to waiting calls. It gets one task for each request batch, command result and block. All calls have the same
timeout, so one insertion-ordered set and one timer expire them.

The replica completes a command's future before listeners see its block, which suggests that `whenCompleteAsync` keeps
that order. It does not. If the future completes before the callback is attached, the block's task is enqueued first. At
the home, that block already holds the answer, so the call would wait 5 s and report PENDING. Results therefore go into
their own queue, which each block's task drains first. I found this by reading. The simulation runs each task to
completion and cannot produce the interleaving, so no test covers it.

A retry needs a receipt from an old block. Rebuilding a block's trees for each receipt would make the retries after a
failover quadratic in the block's size, so they are sorted by height and share a cache of 8 blocks.

## Admission

A fixed quota for each token is too small for one gateway that carries all traffic, or too large for 4,000 agents. Fair
queueing needs queues. A dynamic threshold needs one comparison: a token may hold as much as is still free. In the test,
with a capacity of 1,200, one busy token stops at 600, and two settle within 2 of 400 each.

A streamed pledge is released when its result leaves the process, not when it is computed. Otherwise a client that stops
reading would move its backlog to the transport's unbounded queue. [api-memory.md](api-memory.md) extends this to every response.

## Tokens

My first plan was to load the table with a linearizable read. That locks the operator out when it matters: a replica
without a quorum refuses reads, and `declare-disk-intact` is the command that ends that wait. The table is a projection
with its own rows, loaded before the replica starts.

A cached table makes revocation only as fresh as the replica. A read therefore checks the token again after it has caught
up, and the state machine refuses the commands of a revoked token. Neither adds a round trip.

That left three requests that read no state: status, metrics and `declare-disk-intact`. A restarted replica served them to a
token whose revocation it had missed, and the last of them can lose data. The options were reasoned about, and only the
chosen ones built:

| Request | Option | Verdict |
| --- | --- | --- |
| Status, metrics | Serve a redacted form | A list of safe fields to keep up, and a revoked token still gets 200 |
| | **503 until the replica has caught up** | The error already carried the wait reason, which is all that recovery needs |
| Declaration | Accept only the configured admin token | That token is the likeliest to have been revoked |
| | Ask the reachable replicas for the token | They are a minority, or there would be no wait |
| | **Also require a signature by the replica's own key** | Only someone on the host can know that its disk is intact. No new secret |

Looking for more of the kind found `AddOrganization`. It takes effect before the fold, which therefore cannot refuse it, and
a test showed a lagging replica forwarding it for a revoked token. It now checks the token after a linearizable read.

A running replica that is cut off still serves status, metrics and stale reads to a token that was revoked meanwhile.
Monitoring must work without a quorum, and that replica holds no state newer than the revocation.

## Effect feed

A cursor is the count of effects that the organization has issued, so it is the same on every replica. For the index:

| Option | Rows for 64,000 effects on 1,000 resources in one checkpoint | Cost to an agent |
| --- | --- | --- |
| A row for each effect, and one in the index | 128,000 | One scan |
| No index | 2,000 | Reads every other agent's effects |
| An index of block heights | 1,000 | Decompresses a block for each effect |
| Chunks of 32, and one index row per resource and checkpoint (chosen) | 3,001, counted by the test | One scan, and a chunk for each effect |

At low rates each resource has one effect in a checkpoint, and the index is a row for each effect after all. Chunks now hold 64
effects in a shorter form ([api-cost.md](api-cost.md)).

## Measured

`troth bench steady --interface stream --rate 20000 --round-size 400` on 2 organizations of 3 replicas. The 32-core
machine was shared, at a load average of 66 to 84, so the absolute times are inflated and only the shares mean anything.
CPU is from `/proc/PID/task/*/schedstat` over 5 s of the run, summed over the 6 replicas.

| Threads | µs a pledge | Share |
| --- | --- | --- |
| All | 387 | |
| Fold | 96 | 25% |
| Vert.x event loops | 26 | 7% |
| `api` | 18 | 5% |

Single cold runs at 2,000 pledges a second, which include opening the rounds and reading them back, gave 621 µs of event
loop time a pledge over unary gRPC and 1,057 µs over HTTP/JSON. The HTTP run did not keep up: its median acknowledgement
took 1.9 s. I did not find out how much of that is JIT warm-up, TLS handshakes or the load generator. [api-cost.md](api-cost.md#http-at-2000-pledges-a-second)
has the answer.

Four planted bugs each failed a test: no second token check after a read, no reachability check, token rows not stored,
and no terminator after the resource id in an index key. With Prometheus scraping one organization and its peer killed,
the unreachable-peer and outbox-lag rules fired. The other nine rules load and evaluate, and were not made to fire.

## What went wrong

- The first server hung on every authenticated HTTP/2 request and worked over HTTP/1.1. Vert.x throws if an HTTP/2 request
  is resumed after its body has ended, and the exception went only to the log. The end-to-end tests now use both versions
  and fail if a replica logs any error.
- A malformed percent escape in a query string was a 500. The router decodes the query lazily, after its own 400 handler.
- Each field's JSON presence needed a rule. Printing every default makes a pledge mostly zeros, and printing none drops
  `committed_kw: 0` and `retryable: false`. A field option marks those that always appear.

## Details of release 0.4.0

To page, pass `next_cursor` as `after` until it is empty or absent. A page can be short or empty before
the last one. Only a round's first page has `holding_kw`, and the home's current `assured_kw`. A page is one snapshot of the state, except that a list of rounds
takes a new snapshot after every 1,000 undecided or 100 decided rounds.

`StreamPledges` is for high rates. Each pledge gets one result, in any order, with its `index` in the stream. Its receipt
is `message_proof` together with `batch_proofs[batch_proof_index]` of the same response. The server stops reading while
16,384 pledges lack a result that it could send, so read results while you write. A message that the server cannot read
ends the stream after the results of the earlier ones. If the error that ends a stream is not `retryable`, no pledge without a
result was submitted. Requests may be compressed with `gzip` or `deflate`; another `grpc-encoding` gets `UNIMPLEMENTED`.

A request for an unknown round asks the home for its announcement, and waits 1.5 s before it gets 404
`UNKNOWN_ROUND`. That is `retryable` except at the round's home, because the announcement may be late.

A resource's view has up to 1,000 holders and 1,000 intervals, and fewer intervals if shared pledges have more than 500 different windows. A page of active effects has at most 100.

A leap second is read as `59.999`, and responses use `Z`. A replica that has not been up to date with a leader for 5 s ends `WatchOutcomes` with `UNAVAILABLE`. A path without the requested method gets 405.
