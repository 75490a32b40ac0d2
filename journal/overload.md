# Overload and oversized requests

**Problem.** The API limited memory only. Above capacity, pledges queued in sockets, logs and streams until most were late, and each was still
executed. An oversized condition was parsed whole on an event loop.

## Set-up

`troth bench overload`: two organizations of 3 on 3 cores, and the load generator on 5 others of a busy host. Capacity is the best of three
steps with 2,000 HTTP pledges outstanding. Three times that is then offered, on 9 connections, 3 s before each deadline. A client waits 250 ms for a
stream and 1 s for an answer, and retries every 50 ms for 1.5 s. The builds alternated, and each kept its processes.

| | 0.1.0 | 7f49e50 |
| --- | --- | --- |
| Capacity, pledges/s | 8,468; 12,829; 17,080 | 6,858; 14,136; 11,802 |
| Acknowledged at three times that, /s | 1,865; 9,971; 5,527 | 9,047; 12,296; 13,408 |
| The same in % of capacity; target 90 | 22, 77, 32 | 131, **86**, 113 |
| Valid pledges at 556/s: p50, ms | 27, 19, 19 | 37, 17, 19 |
| Beside six senders of 100,000-node conditions: p50 | 99, 173, 200 | 51, 25, 31 |
| Their p99 | 215, 439, 514 | 100, 43, 51 |
| Beside 5,000-node conditions: p50 | 26, 48, 37 | 56, 30, 33 |
| Their p99 | 89, 357, 320 | 132, 55, 61 |

Capacity varied by a factor of two with the host's other work and with compilation, which is why two shares exceed 100%. The runs show that the
collapse is gone, and cannot tell 86% from 100%.

## What was tried

The steps had different clients and core counts, so only the last row compares with the table above.

| Step | Share of capacity |
| --- | --- |
| Limit the pledges that await each home; hold the excess for 1 s, newest first | 30%, against the release's 43% |
| Also 1,024 streams a connection instead of 10,000 | 53% with one connection a replica and 41% with three; the load generator was saturated |
| The same with a cheaper queue in the load generator | 82% |
| Also divide those streams among the busy connections | The table above |

**My first guess, that refusing early is enough, was wrong.** The queue formed in the sockets, before any admission. If receiving and refusing a request
costs r of serving it, three times the capacity leaves (1 - 3r) / (1 - r) of it. 90% needs r below 0.05, and a follower's event loop was about 30% of its CPU. Only a
request that stays at its client is cheap enough, and HTTP/2's limit on streams keeps it there. That helps only a client that drops what has waited
too long. One that queues without limit still gets the full rate, but ever later.

The limit for each home remains for the cases that streams do not cover: thousands of agents with a connection each, and a home that is slower than
the participant. It refuses late on purpose, because an immediate refusal invites an immediate retry. It was not measured in those cases.

- **Not built: joining a retry to its original in the API.** Clients retry at another replica, the fold recognizes the name, and calls for one name already
  share the home's answer. A joined call could also miss a withdrawal that was acknowledged before it began.
- **Not built: dropping pledges whose deadline has passed.** A retry of an accepted pledge must still get its receipt, and a refusal must be logged.
  Only a waiting call whose client has gone is dropped.

## Oversized conditions

A pledge's JSON is refused at the chunk in which it exceeds 12 separators for each allowed node. Any unary body above 8 KiB is parsed on one
separate thread. The batches of `StreamPledges` are still parsed on their event loop.
