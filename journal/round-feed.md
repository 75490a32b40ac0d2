# Using an emergency round at once

## Problem

An agent found rounds by polling a list of 14.7 MB. At 60 organizations its first pledge then waited up to half a second
for the batched announcement, and with 4,000 agents waiting on one round the last learned its outcome after 2.6 s.

## Waking 4,000 waiters

Each waiter scanned every pledge, parsed the outcome and made two reads on the fold thread, so the work was quadratic.

- Reads of one page that arrive together now share a snapshot, a receipt and one pass over the pledges. A batch closes in
  a later task of the API executor, so it has all waiters of a block. If the agents' terms together fill a page, the
  batch is halved, so nobody's page depends on who else is reading.
- A signal that implies its condition ends the wait without another read. Effect readers share the last decoded chunk.

Two organizations of three replicas, 4,000 agents in one Python process, one run of each build at load averages of 60 to 110
on 32 cores. The changes were not timed separately. CPU is the thread time of the burst, in ms for each replica.

| Waiting on | Last answer before, ms | After | API threads' CPU before | After |
| --- | --- | --- | --- | --- |
| A round of another home | 1,241 | 655 | over 145 | each under 25 |
| A round at its home | 11,319 | 426 | over 2,200 | each under 20 |
| The effect feed, warm | 1,589 | 323 | each under 20 | each under 10 |

A second run of the new build gave 516, 441 and 635 ms. The first, cold wait on the effect feed took 802 ms before, and 704
and 569 ms after.

**The target of 150 ms is not shown.** The client alone needs 230 to 400 ms of CPU to read 4,000 answers, and the effect
feed's row is mostly noise. What remains on a replica is its event loops: 45 ms for 1,333 effects, and 170 to 310 ms
for 1,333 views, each of which has the same receipt of 17 KB. Printing that receipt once is the next step.

## Announcements

`AnnouncementTest` with `-Dtroth.organizations=60`: virtual time, round trips of 40 to 50 ms, one seed. Times are from the
request that opens a round until the pledges of the 59 other organizations are acknowledged, as mean / maximum in ms.
The floor is 1.5 round trips and 5 blocks, or about 70 to 80 ms there.

| The agent | Batched | Short rounds pushed, others pulled |
| --- | --- | --- |
| Follows the round feed; a round of 20 s | 362 / 571 | 87 / 99 |
| Is told the id; a round of 20 s | As the next row | 85 / 104 |
| Is told the id; a round of an hour | 352 / 587 | 110 / 128 |

The first row is the gain of the push alone, and the last that of the pull alone.

- **Failed: marking the message urgent in the fold.** No header covers `urgent`, but it is archived, and the checksums of
  rules version 1 cover it. The links now decide, which also serves version 1 rounds.
- **Failed: pushing every short round.** All rounds of `troth bench growth` live 1.1 s. At 60 organizations a pledge went
  from 2.95 to 4.02 slices, from 1.84 to 2.69 blocks, and from 4.4 to 6.2 ms of CPU. With a burst of two and then one push every 5 s, it goes from 2.97 to
  3.16 slices and from 1.95 to 2.17 blocks, measured in the second in which the bursts are spent. The price: a home
  that opens short rounds as a routine can delay its own emergency by a batching interval, unless someone pulls it.
- Not built: pushing only to organizations that have a waiting reader. It would cost nothing in that benchmark, and as
  much as before in a federation whose agents use the feed.

## The feed's cursor

| Option | Result |
| --- | --- |
| A sequence number, as in the effect feed | Replicas upgrade at different heights, so each would first have to index its whole archive |
| A height and an index, read from the archive | The same everywhere, but a reader that is an hour behind reads an hour of blocks |
| That cursor, with an index that records its coverage | Chosen. The archive serves the gaps, which also covers a rollback and a second upgrade |

These were compared by reasoning. A new reader starts with the open rounds, because years of history are useless to it.

## Totals away from the home

A view now says whose pledges it counts (`pledged_by`). Totals from the home are not part of this release. The prototype in commit 57f3920, which the next commit reverts,
sends one when the pledged kW cross 50%, 75% or 100% of the target, at most once a second and never urgently. By
count, that is up to 177 more messages for a round of 60 organizations, which has about 230 now. The tests of the fold and the checker passed
before its last rebase; it has not been simulated or measured.
