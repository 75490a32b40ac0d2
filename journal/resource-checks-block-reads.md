# A burst of resource checks blocked every read

A model that read the code suspected it, and a model that tested the fix of [the outages](outage-burst-blocks-reads.md) showed it with real processes. One agent sent 3,000
`CheckResource` requests to each replica, for a resource with 19,000 windows. The token lease expired, and another agent got its effect 4.9 s after the deadline, about 10 s
after the burst (one run, on a busy machine).

**Cause.** A block limits the work of its puts, but each check had a block's whole budget, and all of them waited in the fold's one queue of queries.

**Fix.** A check first estimates its work as a put does. Above 500 units it waits in the `ScanQueue`, so another read waits for at most one. Smaller checks do not, because an
import sends many, and a turn lasts until the state that it observed is certified.

**Test.** `ResourceCheckBurstTest`. Its first version sent one read right after the burst, and passed without the fix, because a query takes no simulated time. It now sends
the read when the first check has ended.

**Cost** (argued). A replica checks resources with over about 125 windows or 500 steps one at a time, in turns with outages.
