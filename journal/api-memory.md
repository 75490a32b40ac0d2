# Bounding the API's memory

## Problem

Release 0.1.0 charged a request a flat amount until its response *existed*. Three things followed.

- A default page of 1,000 resources with 96 steps each is 8.9 MB of JSON. It was charged 256 KiB while it was built and nothing
  while it was queued, so a few hundred connections that did not read exhausted a heap of 2 GB on every replica that they reached.
- A closed connection did not end a long poll. 4,000 agents that poll for 60 s and reconnect every 4 s hold 15 charges each, which
  is 3.7 times the pool, so other tokens' pledges got 429. A poll that a revocation had ended kept its charge in the same way.
- A request was charged for its bytes. By the objects' layout, a condition that is a list takes about 160 bytes for 4 on the wire.

## Options

Only the chosen ones were built. The verdicts are reasoning unless they give a figure.

| Question | Option | Verdict |
| --- | --- | --- |
| What a response costs | Charge the largest page at admission | 16 MiB for every listing allows 3 at once for a token, and waiting polls could not be admitted at all |
| | Encode at the client's pace | The message's objects stay in memory instead, and are as large as the JSON |
| | **Charge when it is built, and answer 429 if it does not fit** | The uncharged responses are at most one for each building thread. That needs the build to be the last step, so a round's receipt is now read before its pledges |
| Where | The pool of requests | A token with unread pages could not pledge, or even be told why |
| | **Pools of their own, for large and for small responses** | A refusal is a queued response too. Only a caller that fills the small pool is disconnected |
| Many tokens' polls | A pool of their own | 128 MiB more |
| | **Reads leave 32 MiB of the pool to commands** | One subtraction |
| Parsing | Charge 40 times the bytes | A plain pledge would cost four times as much, and a valid 4 MiB batch could never be admitted |
| | **Parse at most 512 KiB at once, then charge by condition nodes** | A batch is a repeated field, so it can be cut between any two pledges |
| A round's page | Decode it, and halve `limit` if it is too large (0.1.0) | The first attempt can decode the round's whole 256 MiB |
| | **Stop decoding at 1 MiB of terms** | One pass |

## Measured

Two organizations of three replicas on a shared machine at a load average of 30 to 40, two runs each.

| Workload | Result |
| --- | --- |
| 600 unread pages on each of three replicas | 6 served and 594 refused on each; no exit. An unrelated round's deadline-to-effect was at most 112 and 117 ms |
| 4,000 agents that abandon a poll every 4 s | The charge stayed between 26 and 34 MB in the first run, and was back at the idle value at the next sample, 5 s after they stopped. No pledge was refused |

Eleven bugs were planted together, in these bounds and in the fixes of [definite-errors.md](definite-errors.md) and
[agent-scope.md](agent-scope.md). The test written for each one failed.

## What went wrong

- `future.whenComplete(release)` does not release if the *returned* stage is completed first, because a completed stage skips its
  action. That is exactly what cancelling a call does, so the caller gets a copy.
- `HttpConnection.close()` waits for the queued writes, and a stream whose last frame is queued cannot be reset. Only closing the
  socket below TLS frees a response that nobody reads.
- A test hung because one unread HTTP/2 stream used up the connection's window, and the 429 behind it was never flushed. That is the
  client's own doing; the test now has a large connection window.

The costs are estimates from object layouts, and were not calibrated against a heap dump. TLS buffers are outside the heap and uncounted.

## Behavior in release 0.4.0

| What | Limit |
| --- | --- |
| A request | 4 MiB; 10,000 pledges in a stream's batch; 512 KiB for a unary gRPC request or one pledge of a batch, and 250,000 commas and opening braces in JSON, which no valid one reaches |
| A page | `limit` is at most 10,000 and defaults to 1,000 (10,000 for a round's pledges). A listing ends at about 2 MiB, and a round's page at 1 MiB of pledge terms, or after 16 MiB of large conditions, including those that the caller may not see |
| `wait` | 60 s |
| An unread response of 64 KiB or more | 60 s, and 1 s for each 64 KiB. Then the connection is closed. A client that has read 64 KiB of it meanwhile gets that time again |
| An idle connection | 10 minutes |
| Connections | The limit on open files less 4,096, but at least half of it; 8,192 that have not sent a valid token. Then the oldest without a token is closed |

Each call is charged to its token, by estimate, until its response has left the replica. Closing a long poll releases its charge at once. In each
pool, a token may hold as much as is still free, so at most half.

| Pool | Capacity | Beyond the token's share |
| --- | --- | --- |
| Request bodies that are still arriving, after the first 1 KiB of each | 64 MiB | The request or stream ends with `OVERLOADED` |
| Requests in flight: for one token, about 60,000 streamed pledges. Reads leave 32 MiB to commands | 128 MiB | `OVERLOADED` |
| Calls with `wait`, at 8 KiB each; about 5,500 for one token | 96 to 384 MiB, [by the free heap](../docs/limits.md#heap) | `OVERLOADED` |
| Unread responses above 8 KiB of protobuf | 128 MiB | `OVERLOADED`. A command may have taken effect |
| Other unread responses, errors and stream messages | 64 MiB | The connection is closed |
| Connections and open HTTP/2 streams, at 4 KiB each. The share is a connection's, and those without a valid token leave 48 MiB free | 96 to 384 MiB | The connection is closed |
