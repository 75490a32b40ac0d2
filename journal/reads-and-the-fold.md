# Reads on the fold thread

## Problem

A read runs between two blocks, so its time delays every pledge at that replica. Some reads built 10,000 messages there.

## Method

Two organizations of three replicas had 50,000 open rounds, at least 14,000 decided ones, and five rounds of 100,000 pledges with
conditions. Each read was sent nine times over HTTP, while Flight Recorder's `jdk.MethodTrace` timed the methods of `Queries`.
There is one series for each build, on 32 cores at load averages of 25 to 44, with code that was only partly compiled. Both
builds returned the same answers, receipts aside, for the same 24 requests on one data directory.

## Results

Milliseconds on the fold thread for one request, as the mean:

| Read | Before | After | Change |
| --- | --- | --- | --- |
| 10,000 pledges of an open round, a later page at the home | 13.0 | 0.21 | The fold captures chunks, and another thread decodes them |
| A page of that round at a participant | 13.0 | 0.21 | The same, with copy-on-write pages |
| That round with `limit=1`, for its live total | 2.3 | 0.50 | Checking that a round exists no longer takes a snapshot of its pledges |
| Its first page at the home | 25.8 | 0.63 | Both changes |
| 10,000 pledges of a settled round at the home, three rounds | 22 to 38 | 3.4 to 4.2 | The fold reads the rows' bytes and does not parse them |
| The same at a participant, two rounds | 14, 18 | 2.7, 2.7 | The same |
| A resource with 100,000 pledges in one window | 9.4 | 1.2 | `Stream.concat` buffered all of them before the limit of 1,000 applied |
| A resource with holds in 50,000 windows | 33.9 | 7.3 | Only windows that overlap the 1,000 listed intervals are visited |
| A resource with commitments in 10,000 windows | 10.1 | 5.6 | The same |
| A resource with shared pledges in 5,000 windows | 15.2 | 9.5 | The same |
| A resource with shared pledges in 500 windows that all overlap | 23.4 | 20.7 | None |
| The console's list of 25 rounds | 0.89 | 0.55 | None |
| Metrics | 1.6 | 1.5 | None; one of the nine calls took 10 ms |

The console's list took 6 ms from request to response. The live total of 100,000 pledges took 78 ms, nearly all of it off the
fold thread.

**Lists of rounds** are read in parts, with blocks in between. An undecided round costs the fold about 1.2 µs, and a part has
1,000. A decided round cost 2 µs soon after its decision, which misled me: after a restart it cost 24 µs, or 237 ms for a
list of 10,000. Parts of 250 took 6 ms, so they have 100. The price is that a long list is no longer one snapshot.

**Stored rows are still read on the fold thread.** Reading them later would remove the remaining 3 ms, but a checkpoint could
store an agent's response in between, and a page would then mix two states.

**Overlapping shared windows** remain slow, because `free_kw` runs the admission rule for each interval. A sweep would be a
second implementation of that rule, and a smaller bound would cut the chart short.

**Small rounds have their own executor.** All views were built on one, so a small round waited behind the solver of a large one.
While two clients read an open round of 100,000 pledges in a loop, the median read of a small round took 90, 77 and 42 ms before,
and 25, 24 and 37 ms with all of these changes, alternating. The executor was not timed alone.

Those runs also timed acknowledgements at about 470 a second, but the load average reached 96. Without any reader the p99 varied
from 103 to 726 ms, so they show nothing about the rounds. With readers of the 50,000-window resource it was 160, 129 and 96 ms
before, and 68, 66 and 76 ms after. `troth bench paths` reports this kind of figure as `stream_during_reads`.

## An agent with a large fleet

For an agent with 50,000 resources, in a feed of 321,000 effects of other resources. Medians of five calls from Python, in ms,
of which about 10 are the handshake:

| Poll | Before | After | Change |
| --- | --- | --- | --- |
| 10 effects behind | 365 | 12 | The feed is scanned for 16 effects a resource, before one index seek for each resource |
| From the start | 365 | 170 | The same |
| At the end | 20 | 12 | An empty range visits no resource |
| At the end, with a wait of 100 ms | 131 | 115 | That, and a scope of over 1,000 resources waits on one key |

These polls ran on the executor that serves every agent's effects. The fold also sorted the agent's resources for each read.
It now shares an immutable set until a resource changes; both columns have that change, and it was not timed.
