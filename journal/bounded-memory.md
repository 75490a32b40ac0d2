# Bounding memory under overload and partition

## Problem

Three gaps were known from reading the code. Request bodies that were still arriving were outside admission control, at
4 MiB on each of 10,000 streams a connection. Nothing limited a home's rounds. `WatchOutcomes` on an isolated replica
stayed open and silent. Nobody had measured memory during a long partition.

## Decisions

These are reasoning, checked by tests. The alternatives were not built.

**Bodies are charged as they arrive, to a pool of their own.** Reserving 4 MiB for each call would allow a token 16
calls. Sharing the pool of requests in flight would end a busy pledge stream, which should get a refusal for each pledge
instead. The first 1 KiB is free, so a pledge takes no extra lock and an overloaded client can still probe. The gRPC
library reports nothing until a message is complete, so the HTTP/2 request beneath it is wrapped, with an internal class
of Vert.x. A refused stream is also reset, because the library would otherwise keep its partial message.

**A home has at most 1,000,000 unsettled rounds.** That is twice the open rounds at ten times the peak. The limit must be
the same on every replica, so it cannot follow the heap size, and a small heap can run out first. It was not run at that
size. A participant does not limit the rounds that a faulty home announces.

**A watch ends after 5 s without a successful linearizable read.** The replica probes once a second while it has
subscribers. Ending at the first failed probe would give every subscriber a gap at each election.

## An hour-long partition

`LongPartitionTest` simulates two organizations of three replicas at 556 pledges/s in all. Each clears its own rounds,
whose announcements and outcomes for the other accumulate, and a tenth of the pledges go to the unreachable home. The
simulated disks share the JVM's heap, so the test walks the objects that a replica reaches, and estimates their size. It
does not see RocksDB, socket buffers, or tasks that wait in an executor.

The first hour-long run was flat at 22 to 23 MB. It had a blind spot: the stranded pledges were for a window after the
partition. With a window that ends during it, memory grew by about 20 KB/s without limit. Pruning stopped at the earliest
live window, so one stranded pledge retained every later commitment of its resource. Pruning now keeps only the
commitments that compete with a live pledge.

The largest replica, in MB. "Without caches" leaves out the 16 MiB of recent batches and the recent certificates.

| Partition so far | Before the fix, without caches | After, without caches | After, in all |
| --- | --- | --- | --- |
| 105 s | 3.6 | 3.8 | 11.8 |
| 140 s | 4.3 | 3.9 | 14.7 |
| 210 s | 5.9 | 3.6 | 20.2 |
| 10 min | not run | 3.5 | 22.3 |
| 20 min | | 3.8 | 22.6 |
| 30 min | | 3.8 | 22.5 |
| 40 min | | 3.6 | 22.5 |
| 50 min | | 3.9 | 22.6 |
| 60 min | | 3.8 | 22.6 |

In the hour, 1,801,440 pledges were accepted, 224 stayed pending, and 199,936 were refused as `UNAVAILABLE`. Within 90 s
of healing, both organizations had applied the outcomes of all 50,042 rounds. The run took 8 minutes of CPU. Each stream's
index still grows by one number for each checkpoint, which is too little to see here.

## A side result

The scenario in `OverloadTest` offers 20 MB/s of commands to a group whose syncs all take 100 ms. Its first
draft expected a round to close within 4 s of its deadline, and failed. The group went through five elections in 6 s,
and the decision came about 6.5 s after the deadline. The cause was the simulation's small log segments, which multiplied the
syncs ([simulation.md](simulation.md#review-of-the-changed-tests)).

## Conditions at their home, and the sum over all homes

25,000 valid pledges with 1,024-node conditions exhausted every home replica's heap at the deadline, and again at each restart. The
limit counted a round's encoded bytes, 5 a node. Closing kept each parsed condition and an object for each leaf, over 100 bytes a node.

| Step | Result with 2 GiB of heap |
| --- | --- |
| Leaves and gates in primitive arrays, and no parsed condition retained. A pledge is charged 64 bytes a node against 1 GiB for the home, and a round may use half | No replica exits. 7,066 pledges are accepted, but their closing stalls the home for 1.8 s, and an unrelated pledge is late |
| A round may use 128 MiB plus 512 bytes a pledge, and the timer budget counts a large condition as many pledges | 1,778 accepted; the slowest unrelated effect takes 481 ms |
| The same input spread over 100 rounds | 9,421 accepted and none late, but an unrelated round at the same deadline waits 2.5 s behind them |

Each is one run on a loaded machine. The remaining delay needs compiling before the deadline, or beside the fold.

An organization may use twice what is still free. A fixed share would be too small for the one organization that brings half of the traffic,
and a single pool would let one agent close the home to all. The refusal is `ROUND_FULL`, which a participant of version 1 accepts. It has no
figure in its text, because a bundle cannot show the home's other rounds; replay takes it at its word, as it does a discontinuity.

Every organization holds every home's rounds, so 60 limits of 256 MiB came to 15 GiB. A receiver cannot refuse an honest announcement, so the
home's own limit falls with the size of the federation. A receiver allows the limit of half as many members, because the two add a new
organization at different times.

## The charges in release 0.4.0

| Item | Limit |
| --- | --- |
| Memory of an organization's resources | 512 MiB for each [`pledge_memory_gib`](../docs/deployment.md), at 1,024 bytes a resource, 512 an agent, 320 a step and 384 a budget, with 512 more for the first: 349,000 resources with one agent, or 4,000 with 400 steps. A deleted one keeps 768, and 192 a subject. A ceiling's steps and budgets count too while an agent has other limits, and a resource that more subjects have pledged than it has agents is charged for those. Then `TOO_LARGE` (413) for whatever would take more |
| Work of one block | About 20 ms for puts of resources that have many windows, steps or budgets, and for pledges that compete with more than 4 shared windows. Further ones get `OVERLOADED`, and a retry reaches a later block |
| Memory of the accepted pledges of one home's unsettled rounds | 1 GiB, at 128 bytes a pledge, twice its encoded size, 64 for each node of its condition and 192 more for a node that has a name. A round may use 128 MiB plus 512 bytes a pledge; then `ROUND_FULL` (409). An organization may use twice what is still free; then [`OVERLOADED`](../docs/limits.md#flow-control) (429) |
| Pledges that await one home's answer | 64 MiB per organization, or 1 MiB while 128 MiB await all homes together, and at most [the home's window](../docs/limits.md#flow-control); then `OVERLOADED` (429) |
| Memory of an organization's own pledges and commitments | 1 GiB or [`pledge_memory_gib`](../docs/deployment.md), at 384 bytes a firm pledge, 896 a shared one, twice the size of its name and condition, 176 for each window of each resource (1,024 if shared, or beyond 511 windows and steps) and 768 a round: about 2.5 million firm pledges. A pledge counts until its round has an outcome and no deferred effect. Then `OVERLOADED`. From rules version 4, a subject may use 15 times what is still free of this limit and of the heap |
| Rounds of one home that have not settled | 2 GiB divided by the number of organizations, but from 32 to 256 MiB, at 512 bytes a round and 128 for each entry of its `audience`: 524,288 rounds among 8 organizations, and 69,904 among 60. The last 64th is for subjects that use at most half. Then `OVERLOADED` (429), which binds no name |
| Undecided rounds that one home has announced to another organization | The limit for half as many organizations, so only a faulty home exceeds it. Further announcements are logged as invalid messages and ignored |

From rules version 3, the commands between two checkpoints (2 to 6 s) may name 64 MiB of large conditions in decided rounds. A command counts the page of 64
pledges that it names, once, if that has 16 KiB or more. A token may use as much as is still free, and then gets `OVERLOADED`. A decline is never refused for this.

These limits keep all arithmetic exact in 64 bits. A round's total is at most 6 x 10^14 kW, and a pledge's energy at most
7.9 x 10^18 kW ms.

A heap of 8 GiB holds all limits at once, for up to 64 organizations. Add 32 MiB for each further one. The limits are charges for
estimated peak memory, and a replica at the exchange's peak needs a small part of them.

| Limit | GiB |
| --- | --- |
| Rounds of all homes | 2 |
| Pledges that this home has accepted, with those that were in flight at the limit | 1.25 |
| This organization's resources, pledges and commitments | 1.5 |
| [Requests, responses and connections](../docs/api.md) | 0.5 |
| Blocks in progress, closing, faulty homes' excess and garbage collection | The rest |

A replica also compares the sum of these charges with its own heap. From 90% of the heap beyond 128 MiB, it answers `OVERLOADED` (429) to a new
pledge, round or resource, and to a put that takes more memory. Repeats, withdrawals and responses still pass. Give an organization's replicas equal heaps.
The API's pools shrink in proportion, to half of the heap that the charges leave, but no further than 64 MiB in total. Long polls have a fifth of that sum in addition. Their pool and that of connections
also grow in proportion, up to fourfold: a heap of 2 GiB holds about 11,000 agents with two polls each.
One call may exceed a shrunken pool, and others then get 429 until it ends. An export does that to all reads if the charges leave under 160 MiB.
