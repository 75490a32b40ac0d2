# Revocation at a replica that is cut off

## Problem

A replica checked a token against its own table, which changes only when it certifies a block. One that was cut off from its
group therefore served stale reads to a revoked token for as long as the partition lasted. Two related faults: a long poll
noticed a revocation only when its wait ended, and a read that failed skipped the second check of the token, so a revoked token
could tell 404 from 401.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Bound the age of the last block | An idle organization makes no blocks, so it would need empty ones, archived for ever |
| Refuse stale reads while no leader is known | Fails them in every election. A follower that hears heartbeats can still be behind in execution |
| Make each authentication linearizable | A stale read would then cost as much as a linearizable one |
| **A lease of 5 s, renewed each second by a linearizable read** | Chosen: one probe a second from each replica, and nothing on the pledge path |

The lease runs from the start of the read, on the monotonic clock, so a pause of the process does not extend it. A request that
finds it expired renews it first, so a healthy replica that was paused answers correctly instead of failing. `WatchOutcomes` had
its own probe with the same 5 s, which the lease replaced.

Status and metrics are exempt. An isolated replica cannot tell an operator's token from a revoked one, and that is when the
operator needs them. `RevocationTest` covers each case.

## Behavior in release 0.4.0

From its `expires_at` on, a token gets 401, and its open streams and polls end within 1 s. A majority of the replicas' clocks decides the time.
A replica that has not reached a majority since its start uses its own clock. `expires_at` needs rules version 4.
An admin token's expiry does not limit the tokens that it creates. An admin can list all tokens, with `revoked` and `expired`, and without secrets.

A removed replica keeps a valid TLS certificate. Both clients and the `troth` command therefore verify a [membership proof](../docs/formats.md#membership-proofs) before they send a token:
`GET /v1/membership`, or `troth.v1.Membership/ProveMembership`. The server does not require that. With `curl`, Prometheus or a browser, drop a removed replica's URL yourself.

Once a revocation has returned, the token loses its access as follows:

| Request | At a replica that reaches its group | At one that is cut off from it |
| --- | --- | --- |
| Command, linearizable read | 401 | 503 |
| Stale read | 401 once the replica certifies the revocation; no data after 5 s | 503 after at most 5 s |
| Open stream or long poll | Ends with 401 once the replica certifies the revocation | Ends with 503 after about 6 s |
| Status, metrics | 401 once the replica certifies the revocation | Answered, so that it can be diagnosed. They show no round, pledge or resource |

A replica that is cut off cannot tell which tokens are revoked, so the last column applies to every token. A restarted replica
answers 503 until it has caught up, to status and metrics requests too. It accepts only `declare-disk-intact`, which also
needs its own signing key, and the `start_id` that only its host can read. It looks a token that it lacks up at the other replicas, and answers 503 if none has it.
