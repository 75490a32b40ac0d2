# Overload waits at the sender

## Problem

The API limited memory only. Above capacity, pledges queued in the SDK, sockets, logs and streams, all first in, first out. Nearly all were then late, each was still executed,
and another token's pledge waited behind them. At three times the capacity, 15 to 28% of the capacity was acknowledged.

## Design

- `CongestionWindow` limits the pledges that await each home. It grows while their latency is within 150 ms of the lowest, and shrinks in proportion above that.
  Only pledges that were sent after the first slow answer shrink it, so a failover does not.
- The SDK's stream has one, so its excess is never sent. If refusing a request costs a fraction r of serving it, triple load leaves (1 - 3r) / (1 - r) of the capacity, and 90% would need r below 0.05.
- Each replica has one too, for other clients and for many of them. Tokens take turns in its queue, and a token below an equal share skips it. It refuses only after 7 s, because a refusal brings a retry.
  With 2 s, `NarrowLeaderLinkTest` lost a burst of 4,000 pledges that a slow home could take. With an initial window of 2,048, one of its six cases still did.
- After 500 ms, both queues send the newest pledge first. Neither knows deadlines, and in order every pledge would be late.

## Results

Two organizations of 3 replicas shared 4 cores, and the load generator had 2. A probe with its own token opened a round 1 s ahead, four times a second. The five variants ran once, side by side,
on a host whose other tenants took a tenth of the CPU time, so that 8,000 pledges/s already exceeded the capacity. Each window started at 4,096.

| Target delay, least window | Acknowledged/s of 8,000 | Of 24,000 | Probe rounds lost |
| --- | --- | --- | --- |
| No window, in order | 1,497 | 3,545 | 74 of 136 |
| 600 ms, 512 | 4,508 | 6,055 | 42 of 120 |
| 300 ms, 1,024 | 3,985 | 8,068 | 49 of 120 |
| 300 ms, 256 | 4,173 | 6,389 | 33 of 122 |
| **150 ms, 128** | 3,860 | 6,355 | 19 of 126 |

One later run of the chosen variant, with the replicas' warm-up, acknowledged 5,190/s of 8,000 and then 9,684/s of 45,000. The probe lost 6 of 142 rounds, and its slowest effect took 2.8 s.
No run measured the capacity itself, so none shows that 90% of it is reached.

The cost: just below capacity, a long queue absorbs a slow second, and newest first does not. In one earlier pair of runs at 8,000/s, 7,242/s were acknowledged without a window and 4,300 with it.

## Unary pledges

The windows did not help HTTP/2 clients, whose queue forms in the sockets, before any admission. `StreamLimit` keeps it at the client. `troth bench overload`, with two organizations
of 3 on 3 cores and the generator on those and one more, one run each:

| Streams of a connection | Capacity, pledges/s | Acknowledged at three times that |
| --- | --- | --- |
| 10,000 | 9,455 | 122, and connections were reset |
| **1,024, divided among busy connections** | 7,996 | 11,003 |

The capacity was still rising with compilation, so the second row shows only that the collapse is gone. Stalled pledges add streams, or one silent home would block its connection.
The peak unary rate on many cores was not measured.

Counting stalled pledges once a second was too slow. With a stopped home, a pledge to another home waited 1,994 ms behind a burst of 2,000 on its connection, and 4,346 ms behind 6,000.
The replica cannot see the client's queue, but it can see that a busy connection has had no answer for 250 ms. The limit then grows fourfold every 125 ms, and those waits fell to 353 ms, and to 292 and 404 ms.

I guessed that an overloaded connection rarely has such a gap. But at three times the capacity, two runs then acknowledged only 27 and 31% of it. The host was too busy for a comparison: the earlier code collapsed in its one run too.
So the fast growth is now only for a replica's sole busy connection, before its first 1,024 answers. Other stalled pledges count after 1.5 s, the mean of the earlier 1 to 2 s.

## Not built

- Joining a retry to its original. Clients retry at another replica, and calls for one name already share the home's answer. A joined call could miss a withdrawal that was acknowledged before it began.
- Dropping pledges whose deadline has passed. A retry of an accepted pledge must still get its receipt, and a refusal must be logged. They go last instead.

## Large JSON bodies

A body above 8 KiB was parsed on its event loop, where 64 of them delayed every other connection. One thread now parses them, and tokens take turns.
Beside 64 senders of conditions with 1,000 leaves, a probe lost 2 of 66 rounds before and 0 of 68 after, in one run each. Its slowest acknowledgement rose from 573 to 815 ms, so that does not show a gain.

## Still open

No fix was attempted for these.

- 900 clients that connected at once all exceeded their timeout of 2 s on 4 busy cores, and a probe lost 1 of 4 rounds. The TLS handshakes on the event loops are the probable cause.
- 6,720 acknowledgements of pledges with the largest condition took 61 s. The limit on pages of decided rounds between two checkpoints probably sets that rate.
- A capped round of 300,000 conditional pledges took 2.2 s to close, and a probe lost 2 of 8 rounds. Measured alone, compiling its conditions takes 0.3 to 0.6 s, and the cap rule 0.2 s.

## Behavior in release 0.4.0

| Excess | What happens |
| --- | --- |
| Pledges for one home | Each replica, and each stream of the Java SDK, keeps a window of them unanswered. It starts at 4,096, and follows the rate that adds 150 ms of latency. The rest wait, after 500 ms with the newest first. At a replica, tokens take turns, and a wait of 7 s ends with `OVERLOADED` |
| Unary pledges over HTTP/2 | A replica's busy connections divide 1,024 streams, with at least 256 each, and the rest wait at the client. Other calls, and pledges that have waited 1 to 2 s, add streams, up to 10,000 a connection |
| Long polls of the round feed | A replica answers 2,000 a second, and the others collect updates meanwhile. Filters take turns |
| JSON bodies above 8 KiB | One thread parses them, and tokens take turns |

## A burst of connections

A later run confirmed the cause. Clients with precomputed TLS hellos connected to one replica, while an established connection to it sent one pledge after another. Six replicas shared 4 cores with a build. One run each.

| Slowest pledge / last first answer, ms | 900 clients, cold | 900 again | 4,000 |
| --- | --- | --- | --- |
| Unchanged. Without a burst, the slowest pledge took 123 | 1,493 / 3,837 | 457 / 1,623 | 1,596 / 9,859 |
| `SocketLimiter` accepts nothing while 8 sockets wait for their event loop. A second cluster loaded the same cores | 408 / 4,164 | 541 / 11,222 | 191 / **no answer in 30 s** |

Unchanged, every client was served, and the delay ended with the burst. The pacing shortened the first delay, but it is not merged: the last cell is unexplained.
It may be a lost wake-up of the acceptor, a full listen backlog, or a starved client.
