# When a client may say "refused"

## Problem

An agent that is told "refused" uses its capacity elsewhere. Both clients said so about pledges that took effect:

| Path | Reported as |
| --- | --- |
| `GOAWAY(ENHANCE_YOUR_CALM)`, which gRPC maps to `RESOURCE_EXHAUSTED`; reproduced with a relay | `TOO_LARGE` |
| A proxy's 404, which gRPC maps to `UNIMPLEMENTED`; a replica's `INTERNAL` | A non-retryable error |
| A receipt from a home that the federation file lacks, or any invalid receipt | `INTERNAL` or `VerificationError` |
| 400, 413 or `INVALID_STATE` after an attempt with an unknown result | A refusal |
| A streamed pledge that was sent once, queued again, and then met a refused stream | A refusal |
| A proxy's JSON reply below 429, in Python | Success, or `KeyError` |

The common cause was a deny list: an error was definite unless someone had thought of a reason to doubt it.

## Choice

An allow list, applied in one place in each client. An error is a refusal only if it has a replica's form (the trailer, or
the three JSON fields with the matching status). After an attempt that may have been sent, it must also be one of the codes
that cover that attempt, and these differ by method: `INVALID_STATE` binds a pledge's name, but a withdrawal gets it while
its pledge is pending, and a delayed copy can succeed later. Everything else is a type of its own, which extends the old
retryable error, so a program that checks `retryable` is right without a change.

The cost: a real mistake, such as an invalid name, is "unknown" if a failover preceded it. The next call gets the plain refusal.

## A home that the file lacks

| Option | Verdict |
| --- | --- |
| Send, and report an unknown result | True, but no repeat ever resolves it |
| Fetch the missing keys from the client's own organization | A replica could then invent a home, against a caller who has pinned the keys |
| **Refuse before sending** | Chosen when there is a file |
| Require a file | Breaks every program that had none, and the easy repair is the opt-out |
| **Without a file, fetch the keys** | Chosen. It trusts the replica for the keys, so it catches a wrong or misrouted answer but not a lying replica |

Only the load generator opts out, as before: its answers are compared with the certified logs, and signature checks in the
generator would count as the system's latency. Their cost was not measured.

## Resource writes

The first SDK read the version for a put that had none, and read it again after a conflict. With a lost response, its own
first attempt was the conflict, and the second undid an agent's derating. Removing the loop is not enough: a caller who
repeats the call after an unknown result, as documented, reads a new version too. So the version belongs to the request.
`prepareResourceUpdate` returns a request, and `putResource` never reads. The command prints the `--if-version` for its repeat.

An import's dry run first ran the stateless validation in the client. That missed a row that lowers capacity below what is
pledged. Recomputing that from the escrow view would copy the rules, and undoing written rows would raise a derated plant
again, so `CheckResource` runs the put's own decision as a read. An atomic multi-row command was not built: a pledge that
arrives between check and write can still stop a row, and the command then names it and fails.

## The token in the log

gRPC's frame logger prints headers, and the first 64 bytes of each message, at DEBUG. `javap` on grpc-netty 1.85.1 shows that
it is built unconditionally, around the outermost frame writer, so no interceptor can add the header below it. Hiding only
the header would leave `CreateToken`'s secret in the hex dump. The SDK therefore decorates Netty's logger factory, and
disables that one logger on its own I/O threads.
