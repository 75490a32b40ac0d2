# A sudden increase of a group's round trip stops writes for seconds

This bug is open. A model that checked clients' histories raised the one-way delay of every link in a group of 5 from 0 to 200 ms. In 6 of 8 such steps
the leader was lost, 3 to 13 terms passed, and writes got a retryable 503 for 3.7 to 6.8 s. The group then recovered under the same delay.

## Cause

`RaftTimers` lengthens its timeouts by the round trip from `RoundTripMeter`. That is the minimum of 8 samples, 500 ms apart, so that a pause
does not count. An increase therefore shows after about 4 s. A simulated run had three phases:

| Time after the step | Event |
| --- | --- |
| 0.4 s | The step leaves a gap of one round trip in the responses. That reaches the heartbeat timeout, so the leader steps down, about when the first slow sample can arrive |
| Until 6.8 s | Candidates time out before their votes arrive. Voters do not wait for the result, and depose a winner. The backoff starts only with a replica's third candidacy |
| Until 12.9 s | The new leader finds the ends of its followers' logs and commits its first entry, and a write is certified. Each exchange takes the long round trip: even under a stable leader, a write through a follower took 2.8 s |

## Failed attempts

Each row has 20 simulated steps to a round trip of 400 ms plus jitter, with one sequential writer at a follower.

| Round trip in use | Terms | Longest gap between confirmed writes: median (range) |
| --- | --- | --- |
| Unchanged | 6 to 12 | 13.1 s (9.6 to 15.3) |
| Elections use the latest sample of the slowest voter | 2 to 4 | 13.2 s (12.8 to 14.2) |
| Elections use the median of the voters' latest samples | 2 to 3 | 13.2 s (12.8 to 13.9) |
| Every timeout uses the latest sample | 1 | 10.6 s (10.3 to 11.4) |

The first two attempts save terms but no time: the winner still has the short heartbeat timeout, and steps down again. The second also slowed
the worst of 20 failovers after a delay spike from 88 to 335 ms.

The third confirms the cause, but saves only a fifth of the gap. One sample that a pause delayed would then lengthen failure detection,
and the timeout with which `GroupClock` bounds a hidden clock jump. None was kept.

### Postponing the step-down

A later attempt kept a leader in its term for 2 s without a majority's responses. The followers' pre-votes do no harm meanwhile, because heartbeats arrive again before they do.
The last column is the cost to a leader that can send but not receive, in three runs. A write at this round trip takes about 2.8 s of its 3 s timeout, so any disturbance fails it.

| Leader without responses | Steps | With an election | With a 503 | Longest gap between confirmed writes | First write after an inbound cut |
| --- | --- | --- | --- | --- | --- |
| Unchanged | 5 | 5 | 5 | 12.9 to 13.4 s | 0.8 s |
| Keeps sending heartbeats | 5 | 0 | 1 | 2.9 to 5.9 s | 2.7 s |
| Sends nothing until a response arrives | 5 | 1 | 2 | 3.2 to 12.9 s | 0.7 to 0.8 s |
| The same, but sends for 5 s after such a gap | 12 | 1 | 6 | 2.9 to 13.8 s | Not run |
| The same, at a round trip of 1.2 s | 6 | 3 | 6 | 7.5 to 20.7 s | Not run |

None was kept. The second row more than triples the outage of a one-way cut. The others remove neither the election nor the 503. In all of them an isolated replica reports itself as the leader for 2 s longer,
and by the code also refuses its vote for that long. They ran only in these scenarios.

## Test

`RoundTripIncreaseTest.repeatsElectionsAndFailsAWriteAfterASuddenIncrease` passes while the fault exists, and checks the recovery.
`keepsTheLeaderAfterAGradualIncrease` reaches the same round trip in steps of 100 ms, with no election.

## A round trip above 3.5 s was permanent

A model that checked whether this outage always ends raised the step. The simulation adds its delay at both ends, so the "400 ms" above is a round trip of 800 ms plus jitter.

| Round trip after the step | First confirmed write, before the fix | After it |
| --- | --- | --- |
| 0.4 s | 8 s | Not run again |
| 1 s | 16 s | 16 s |
| 2 s | 29 s | 30 s |
| 4 s | None in 400 s, and no election | 79 s |
| 6 s, 8 s | Not run | 152 s, 163 s |

**Cause.** `OutboundLink` closes a connection after 3.5 s without a reply, plus four measured round trips. Only a reply gives a measurement, so every connection was closed just before its first. A restart at such a round trip has no measurement either.

**Fix.** Until its first reply, a connection's timeout is longer by the duration of its handshake, which took at least one round trip. A connection that opens slowly and then fails at once is noticed that much later.

The fix alone changed nothing in the simulation, whose connect timeout was fixed at 2 s. That now grows with the round trip, as the real one does.

**Test.** `RoundTripIncreaseTest.servesWithOneLeaderAtARoundTripThatNoLinkHasMeasured`. Afterwards, 15 of 15 writes succeeded in one term at each of 1, 2, 4 and 6 s. From 4 s on, replicas report at times that they are not ready.

## What remains is a limit

The outage after a step ends by itself, in 15 to 25 of the new round trips. Until a slow reply arrives, a replica cannot tell the step from a dead leader, so a timeout that spared this election would delay every real failover.
