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
