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

## Not solved

- An owner without version 3 rejects a retryable answer, so it still gets `ROUND_FULL`. A home without it obeys no window.
- A home that has not yet heard of a smaller heap can fill it (`FlowControllerTest.storesTheRoundsThatWereAnnouncedBeforeItsHeapWasKnown`).
