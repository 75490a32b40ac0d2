# One resource with 100,000 live pledges

## Problem

Every event of a resource that had lock requests caused a pass over its whole queue, outside the block's work bound.
Admitting a firm pledge scanned the shared claims of every window. Neither had been timed at scale.

## Measuring

A throwaway driver ran a home and a participant in one thread, and timed the participant's fold in thread CPU time. Each
of N rounds has one pledge on the same resource, and all close at one deadline. Firm pledges all fit; each shared pledge
takes the whole capacity. The rounds have either 96 consecutive windows, or N different ones that all overlap. Each figure
is one run on a loaded machine, and varied by up to a factor of 2 between runs. "Before" is 8b88886. The home's timer
bound also grew in between, so "after" receives its Prepares and Outcomes in fewer, larger blocks.

| Shared, 96 windows | 10,000 before | after | 100,000 before | after |
| --- | --- | --- | --- | --- |
| Admitting a shared pledge | 4.7 µs | 3.9 µs | 2.1 µs | 2.6 µs |
| Admitting a firm pledge in another window | 519 µs | 9 µs | 13,900 µs | 7 µs |
| Reading the resource | 9.5 ms | 2.1 ms | 31 ms | 1.9 ms |
| All Prepares | 380 ms | 99 ms | 27,800 ms | 641 ms |
| A block with one new pledge while the queue waits | 10.7 ms | 0.03 ms | 105 ms | 0.02 ms |
| The longest block of outcomes | 63 ms | 43 ms | 507 ms | 40 ms |

| Shared, N overlapping windows | 10,000 before | after | 100,000 before | after |
| --- | --- | --- | --- | --- |
| Admitting a firm pledge in another window | 293 µs | 12 µs | 16,300 µs | 8 µs |
| Reading the resource | 22 ms | 8 ms | 87 ms | 48 ms |
| All Prepares | 299 ms | 41 ms | 27,900 ms | 307 ms |
| A block with one new pledge, every 10 ms: mean | 6.6 ms | 0.26 ms | 82 ms | 3.2 ms |
| The same: the block that runs a pass | 6.6 ms | **13 ms** | 82 ms | **238 ms** |
| The longest block of outcomes | 68 ms | **76 ms** | 310 ms | **825 ms** |

Firm pledges were linear already: 2 to 7 µs to admit before and 1 to 4 after, and about 1 ms to read the resource. With
N different windows a read takes 11 ms at 10,000 and 60 ms at 100,000, before and after.

## The changes

1. **Requests are indexed by window.** All waiters behind a blocked one for the same window are blocked too, so a pass
   looks at one for each window. Two more orders, by kW and by expiry, find those that are `TAKEN` or become
   subscriptions. The order by kW misses a request that does not fit beside its own round's locks, so partly locked claims
   are listed separately.
2. **Lock passes have their own bound per block,** and are timers in (due time, id) order. A pass stops after its limit
   and the next block continues it. Each queued request raises the bound, so an uncontended Prepare of any size is still
   answered in one block. The bound is separate from that of the rounds' timers, so neither starves the other.
3. **Claims are grouped by window,** and a claim remembers how much of it fits.

The work that counts toward the bound has to be the same on every replica, whenever it restarted. Cached upper bounds
differ between replicas, so they may skip searches but never affect a count or the order of events. My first design
sorted requests by their claim's size when they were queued, and I dropped it for that reason.

## What failed

The first version of the index made N different windows worse: at 10,000, a pass took 54 ms, a read 197 ms and a refusal
6 ms, and the run of 100,000 did not end within its minute. I had assumed few windows. Each one cost several searches of
the usage tree, and grouping the claims had lost the early exit that their order by size gave. These fixed most of it:

- One search over the span of all windows shows that no request can be `TAKEN`.
- Admission stops at a limit of 0, or when the largest claim fits, and a view lists fewer intervals if there are many windows.
- The queue of windows compares copies of the priorities: 561 to 238 ms for a pass at 100,000.
- After a pass that visits more than a block's bound, the resource's next pass waits in proportion.

**What remains:** one pass is linear in the number of different windows and of locks that could be recalled, and is not
split. With 100,000 different windows on one resource it is about three times slower than the old pass, and runs once a
second instead of in every block. Its limit on changes also rises to the number of windows, or each block would repeat the visits.

## How it is tested

`CrowdedResourceTest` closes 6,000 rounds on one resource, checks that the `TAKEN` votes spread over two blocks, and, like
every test of the core, compares a replica that restarts at each checkpoint with one that never does.
