# Deciding only on recent answers

## Problem

In 0.1.0 a `READY` vote stayed valid for the whole attempt. A 1 kW shared pledge of an unreachable organization held a round
open for its grace. Another organization stopped 1 s after the deadline, and the round finalized on its vote 2 s later, or 14 s
later with `grace=PT15S`. A plant that required the stopped one was told to act. The logs stayed atomic, and the plants did not.
`Activate` had the same fault: it rested on an `Applied` of any age.

## Options

| Option | Why not |
| --- | --- |
| Use the link monitor's `reachable` | It is not in the log, so replicas and bundles could not repeat the decision |
| Age from the answer's arrival | An answer that waited 10 s in a partition arrives "new". Only the request's time bounds when its sender was last there |
| Expire votes, and send `Prepare` again | A second `READY` can cross `ReleaseLocks`, and the home would commit a pledge without a lock |
| Liveness for each organization, shared by all rounds | It would save the extra round trip in chains of waits, but a bundle would need messages of other rounds |
| A request that names no pledge, for each round | Chosen |

## The bound, and a flaw in the plan

The plan was twice the slowest required round trip, doubled at each retry. That takes an outage for a slow link. If A votes and
stops, and B answers after a pause of 14 s, the bound is 28 s, and A's vote passes. `doesNotTakeAnOutageForASlowLink` has this case.
So the first bound is at most 1 s. I expected that to be above the backlog of a common deadline, and [it is not](early-requests.md). Doubling still lets any link decide: with one-way
trips of 2.5 s the round finalizes after a few requests. The lower limit of 100 ms exists because organizations on one machine are
1 ms apart, and a timer that waits for the next block would make everyone stale.

The maximum runs over all organizations that have answered, and not only the required ones. Which are required depends on which are
fresh, and the limit of 1 s already bounds what an unneeded one can add.

## When nobody answers the second request

Parking at the end of grace would release every lock just as the round needs one more round trip. Waiting without a limit would hold
the locks for as long as the silent organization is gone. So a `Confirm` has a timeout of one grace. Then the silent organization
counts as one that never voted: its held pledges are still committed, their dependents are deferred, and the round parks if the rest
miss the target. Recalls are served while a `Confirm` is awaited, so a round of higher priority never waits for it.

The home asks the fresh organizations too. If it asked only the stale ones, the others would expire while it waits.

After a precommit, other rounds have been told `TAKEN`, so the round must finalize. It then sends no `Confirm`, and defers the effects
that rest on stale organizations. That also keeps the locks' release off the extra round trip.

## Cost

A healthy round sends nothing more (`asksNobodyTwiceInAHealthyRound`). A round that waits for its grace, or for a lock for longer than the
bound, takes one more round trip.

## Exact rules of version 4

`Probe` carries its sender's block time, and `ProbeAnswer` repeats it. Neither names a round or logs an event. An organization sends a peer at most
one probe a block, and none while that peer is overdue. `rtt` is the shorter of the last two round trips that do not overlap, initially 500 ms.
While those two differ by over 1 s, each answer causes another probe.

| A peer is | If |
| --- | --- |
| Overdue | An unanswered probe is older than `rtt` + 1 s on the running clock |
| Late | It has owed an answer, and sent none, for over `max(100 ms, 2 rtt)` |
| Fresh for a round | It is not late, and has answered a probe that was sent at most `rtt` + 1 s ago, and at most `max(100 ms, 2 rtt)` before the round became ready |

While an owner that is not overdue owes a round its report or a fresh answer, the home keeps the other owners fresh, with at most one probe each in 50 ms.
The home is always fresh. Each event whose rule read freshness logs every owner's last answer, its location and `rtt`.
