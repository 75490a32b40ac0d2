# A full home refused for good, and announcements ignored the heap

## Found

A model that listed the promises found that overload promises a retryable 429, while a home without memory answered a final `ROUND_FULL`.
A model that read the heap budget found that nothing related other organizations' announcements to the heap.

## Cause

The receiver judged a message only after the sender had logged it. The owner had then bound the pledge's name, and an announcement has no refusal at all.

## Fix

From rules version 3 the receiver sends `FlowControl` in its certified stream, and the sender's fold refuses the excess with 429 before it logs anything.

- An owner may have one window of unanswered offers. A home at its limit pauses it in the batch that has the answers, so at most one window is still in flight.
  The home accepts that beyond its budget. A peer that sends two windows gets `ROUND_FULL`. The home's own pledges are checked directly.
- An announcement counts against a window until its outcome, or until the receiver releases it, which it does while rounds take under half of its budget.
  A home may always have 1,024 undecided rounds, or one full or lying member could stop every round of the federation.

A round's own limits stay final, because an open round frees nothing.

Rejected without a run:

- Pausing the stream. The votes and outcomes that free memory would wait behind the offers.
- A retryable `PledgeAnswer`. A pledge would be `REFUSED` and later `ACCEPTED`, and released clients take the first as final.
- A hint in heartbeats. It has no order relative to the answers, so it bounds nothing.

## Test

| Real processes, 384 MiB at the receiver, one run each | Before | After |
| --- | --- | --- |
| Pledges with 300 leaves | 409 after 10,870, and again after memory was freed | 429 after 10,603 acknowledgements, then 200 for the same name |
| 500,000 rounds of a peer | All stored, in 320 MiB of live heap. The receiver's own new round got 429 | 429 after 259,062, in 168 MiB. Its own round opened |

With the feature disabled, the three cases of `SmallHeapTest` that involve a peer failed, and so did four of `FlowControllerTest`.
`FlowWindowsTest` covers messages that cross. The pause at an owner's share of 1 GiB uses the same code, but has no test of its own.

## Cost

An owner can have fewer pending pledges at one home: about 9,000 plain ones among 60 organizations, where the limit was 280,000, and fewer if the home's heap
is small. A home can exceed its 1 GiB by 256 MiB. A member with a small heap that is full or cut off limits the rounds that include it.

## The window refused ordinary stampedes

A model that tested this fix ran 2 of 60 organizations with heaps of 350 MiB and a block interval of 40 ms. One owner sent 3,000 pledges with a condition
of two leaves, from 2 s to 0.5 s before each of 7 deadlines. Release 0.2.0 accepted all. With the windows, 3,392 of the 21,000 were late after their 429s.

One cause was the owner's bound of 37 bytes for each encoded byte of a condition. It now parses the condition and counts its nodes as the home does, which
admits 2.5 times as many such pledges. The cost is two more parses of each pledge's options, which I did not time.
`FlowControllerTest.admitsAStampedeOfConditionalPledgesInOneWindow` failed with the old bound: at 8 GiB, one window now holds the whole stampede.
At 350 MiB the retries halved, but pledges were still late (5,021, in one run beside other builds). At 1 GiB and 2 GiB, none got a 429.

## Not solved in rules version 3

- An owner without version 3 rejects a retryable answer, so it still gets `ROUND_FULL`. A home without it obeys no window.
- A home that has not yet heard of a smaller heap can fill it (`FlowControllerTest.storesTheRoundsThatWereAnnouncedBeforeItsHeapWasKnown`).
- Offers that are in flight while the window shrinks, as when a replica with a smaller heap becomes the leader, get a final `ROUND_FULL` from a full home
  once they exceed twice the new window (`FlowControllerTest.givesOffersInFlightAFinalRefusalIfTheWindowShrinks`). Their names are bound by then, so the home
  could only accept them beyond its heap, as the attempt below did.
- The window ignores how much of the home's memory is free, so a small heap in a large federation limits one owner's stampede
  (`FlowControllerTest.refusesMostOfAStampedeAtAnIdleHomeWithASmallHeap`). A window that grows with the free memory must also be able to shrink while offers
  are in flight, without a final refusal. That was not built.

## A rejected attempt: larger windows while memory is free

A home with under 30% of its budget charged made each window up to 9 times larger, and revoked that at 40%. It honoured its largest earlier window
until the peer had acknowledged a reduction. The stampede test then admitted over 3,000 pledges, against 939. Offers that were in flight when a window shrank
no longer got a final `ROUND_FULL`.

But a peer that never acknowledges could exceed a small budget by twice its share of 256 MiB, unreachable peers could reserve half of the budget, and five
tests needed other expectations. That trades a refusal for a crash, so it was not kept. It never ran on real processes. Both faults are open.

## Rules version 4: defer the announcement

Two faults pulled in opposite directions. A home that had not heard of a small heap obeyed no window. And one stopped member with a window, without any
pledge, let a home open only 4,632 rounds among 60 organizations. Only the last option was built.

| Option | Objection |
| --- | --- |
| Start with the smallest window | Every member that has never run would stop all homes at 1,024 rounds. A heap that shrinks later is still exposed |
| Leave a member with a full window out of the audience | After a short outage it could not pledge to tomorrow's rounds, so a partition would do more than delay |
| Ignore the window of a silent member | It returns to a backlog that exceeds its heap |
| **Always use a window, and defer what exceeds it** | A member without memory can learn of a round too late to pledge |

The windows of all homes add up to at most 32 MiB, which equals what 64 homes could always announce. So no home needs to know a heap. A healthy member
releases each quarter of a window, and a home sends the deferred rounds by deadline. A round that is decided first is announced directly before its outcome,
which retires it, so every member still logs every round. A round that opens within 10 minutes of its deadline has a second window, or day-ahead rounds
would hide an emergency from a full member. A deferred one at first waited for the first window, and so for those rounds; it now keeps its right to the second.

A queue for each member would take about 165 MB for 70,000 rounds and 59 stopped members. The home instead keeps one bit for each member in the round, and
one sorted set of those rounds.

## Rules version 4: pressure before the pause

One agent's large conditions filled its owner's share of a home, and the pause then refused every pledge of that owner: 33 of 59 ordinary rounds were lost.
The home cannot tell subjects apart, and the owner does not know the home's memory. So the home now reports two levels, at a quarter and a 16th left, and the
owner refuses large pledges and the subjects that use at least its average. A limit by size alone would let one agent fill the share with small pledges. A limit by
subject alone would not help an organization with one token. The cost is that a single subject gets 15/16 of the share, or 3/4 with large conditions.

## Rules version 4: an extended window that is reserved

This repeats the rejected attempt with three changes. The factor is 4, so all extensions together are 3/16 of the budget. The home subtracts them from its free memory until each owner has
acknowledged the reduction, so an unreachable owner costs 2.5 MiB at 1 GiB among 60 organizations, and no excess. And a peer that has never been sent a message knows no round, so the
unlimited initial window is not honoured for it.

The stampede test admits 3,749 pledges, against 939, and offers in flight survive a smaller heap. The remaining cost: after a heap has shrunk, the home accepts up to the earlier window
beyond its budget, from each owner that has not yet heard of it. A retryable answer would avoid that, but a pledge would go from `REFUSED` to `ACCEPTED`. It has not run on real processes.
Rules version 5 [reserves that window too](heap-too-small-for-the-group.md).

## Behavior in release 0.4.0

Between two organizations with rules version 3, the receiver limits what the sender has in flight. The sender answers excess pledges with `OVERLOADED` (429),
which binds no name. The budget is the 90% threshold of the receiver's leader. Below 5 GiB, each peer's window is a 16th of the budget divided by the
number of peers, and at least 64 KiB.

| Input | In flight | Stops while |
| --- | --- | --- |
| Pledges | The window, and at most 256 MiB divided by the number of peers. A pledge counts about 500 bytes, and its condition [as at the home](../docs/limits.md#rounds). Among 60 organizations that is about 9,000 plain pledges, or 1,700 at a heap of 1 GiB, and half as many with a condition of two leaves | The home's budget, or the owner's share of 1 GiB, is spent. It resumes at 1 MiB free |
| Announcements | The window, and at most 32 MiB divided by the number of peers. Twice that for a round that opens within 10 minutes of its deadline | The member is unreachable, its budget is spent, or rounds take half of it. A home may always announce 512 KiB of undecided rounds, which is 1,024 without an `audience` |

From rules version 4, a home with 60% of its budget free makes the window for pledges four times as large, until 50% are left. It keeps that memory free, and accepts
the pledges of an earlier, larger window, until the owner has acknowledged the reduction.

A full window for announcements refuses no round. The home defers that member's announcements, and sends them by deadline when the window opens, or else
with the outcome. Until then, the member cannot pledge to those rounds.

As an owner's memory at a home runs out, it refuses some pledges early. A subject is *heavy* if its undecided pledges there take at least the average of the
owner's subjects. A condition is *large* above 33 nodes, where a node with a name counts as 4.

| Memory left | `OVERLOADED` for |
| --- | --- |
| Under a quarter | A heavy subject's large conditions |
| Under a 16th | Every pledge of a heavy subject, and every large condition |

Both need rules version 4. A round of version 3 gets `OVERLOADED` at a full window, and has none until its home has heard of a budget below 5 GiB.
If either organization lacks version 3, a home without memory answers `ROUND_FULL` (409), and only the fixed limits bound announcements.
