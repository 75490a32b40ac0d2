# Leaving a slow replica

## Problem

The Java SDK left a replica after 480 ms of silence, and never left one that was only slow. Its probe was a status request, which a replica
with a slow disk or a slow link to its leader answers at once. The Python client waited out a long poll at a paused replica.

## Options

| Option | Verdict |
| --- | --- |
| Hedge each request after its usual latency | Not built. A long poll has no usual latency, and a slow home or an overload makes every request late. |
| Keep each poll open at two replicas | Not built. It doubles every page, and does nothing for pledges. |
| **Time a linearizable read, and compare replicas at the same moment** | Chosen. The read takes the path of an answer, and involves no other organization. Probes share one read. |

A hedge leaves the original open, and a refusal that binds no name waits for the other copy. Otherwise a conditional put that had succeeded
could get its hedge's conflict, and a needless hedge would turn a plain refusal into an unknown result. Removing that wait, or the budget, fails
`HedgingTest` and `FailoverPolicyTest`. Moves are now more frequent, so an outcome stream resumes by block height instead of reporting a gap.

## Faults

Two organizations of three on 8 cores of a busy machine, on loopback. Old and new clients ran side by side against the same servers and the same fault, which
lasted 4 s. Each figure is one run's slowest pledge or deadline-to-effect, in ms.

| The client's replica | Java, before | Java | Python, before | Python |
| --- | --- | --- | --- | --- |
| Paused follower | 675, 642, 667 | 183, 204, 213 | 1,066, 1,066, 1,048 | 198, 203, 202 |
| Paused leader | 649, 668, 631 | 307, 263, 270 | 1,051, 4,412, 4,372 | 335, 308, 303 |
| 100 ms late each way | 328, 351, 329 | 125, 162, 182 | 739, 746, 723 | 183, 197, 189 |
| Cut from the client | 948, 662, 666 | 297, 179, and one run that had already left it | 1,137, 4,113, 4,024 | 266, 179, 189 |

With the late replica, the Java SDK's median pledge after 1 s fell from 230 to 30 ms. These runs precede the changes of the next two sections.

## Cost

The three replicas of an idle organization used 0.11 cores. With 67 waiting agents, its share of 4,000, they used 0.25 to 0.29 with the old
probes, and 0.46 to 0.63 with one every 80 ms. I had expected the shared read to make probes nearly free, but the calls dominate. So a client
with only long polls probes every 160 ms, as the old one did. In simulated time it hedges within 220 ms instead of 140; its CPU was not measured again.

## Overload

The same cores cannot serve 40,000 pledges/s. Runs of 683,432 pledges, which varied with the machine's other load and were not alternated:

| Build | Resends | Acknowledged a second |
| --- | --- | --- |
| Before hedging | 33,412 | 7,072 |
| First version | 336,941; 79,196; 152,881 | 3,972; 13,247; 7,535 |
| With both fixes below | 97,805; 108,592 | 13,105; 17,323 |

The first version had two ways around its budget. An overloaded replica can be silent for 480 ms, and cancelling its calls resent them all.
A stream that returned to a replica opened a second call there, beyond the limit on unanswered pledges. The fixes were measured only together.
Resends include retries, and the last hedge may overdraw the budget, so they still exceed a tenth.

## Preferring the leader

Commit 829cdee moves a client to the leader, and is reverted. Alternating single pledges had medians of 27.3, 26.5 and 22.6 ms at the leader, and
26.7, 27.4 and 23.2 ms at followers. At 5,560 pledges/s the medians followed the warm-up and not the design: 36.7, 18.8 and 15.2 ms with it, and between those 35.4 and
20.9 without. The p99 was lower with it, 77 to 124 ms against 151 and 241, on saturated cores. In the overload above it acknowledged 3,078 a second against 3,972.
That is too little to justify all API work on the busiest replica. It was measured neither at 120,000 pledges/s nor on separate machines, where the saved hop is longer.

## Load balancers

Vert.x applies its ALPN list to connections without ALPN too, which caused the 501 for HTTP/1.0. A single URL is treated as two replicas with one
address, so it needs no policy of its own. nginx verifies a group against one name, so certificates share one.

## A removed replica's certificate

A client cannot refuse it. Its federation file has only the initial members, so a removed replica looks valid and an added one does not. It could
learn the current members from a replica, but its first request, with the token, may already go to the removed one. That takes the removed key and control of
a host in the client's URLs. Removing the URL, or replacing the CA, ends it.
