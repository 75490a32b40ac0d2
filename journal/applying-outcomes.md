# Applying thousands of outcomes at once

## Problem and roofline

At a common deadline, the busiest participant applies 5,000 outcomes with 60,200 own pledges among 4 organizations, or 12,500 with 46,600 among 60.
That is 1.1 or 1.7 MB of input, 130,000 or 113,000 events, and one hash a round. Sealing them takes 20 to 30 ms, beside the fold.
A pledge must read its page and its resource, and write about 100 bytes. With overlapped cache misses, we estimate a floor of 0.5 µs, or 30 ms.

The fold took 8 µs a pledge. Its profile:

| Part | Share |
| --- | --- |
| Turning holds into commitments or releasing them. Nearly every pledge has its own reservation, which no cache holds | 31% |
| Grant passes, their timers and grant events. Each outcome caused a pass on every resource that had any grant | 26% |
| Parsing conditions, to check the outcome | 7.5% |
| Writing the events of each pledge | 5.5% |
| Building `Applied` | 4.5% |

## One event a round was not built

The plan was to log one event a round, and to derive the effects from it. **The guess behind it was wrong**: events are a twentieth of the work, and the accounting
can be deferred without changing them. Even after the changes below, all that a plain pledge does to its resource is 15%. The price would have been a second event
format in the checker, the audit and the feed, and a resource whose own log no longer determines its state.

## Changes

- **Deferred conversion**, [since removed](device-fleets.md#postponed-holds-are-unfinished). A firm hold that is committed in full changes no free capacity. It goes into a small array of its resource. Any reader of the
  reservations converts them first, and each block converts two for each new pledge. Nothing is logged, so a read on one replica changes no header.
- **No pass for satisfied grants.** If a claim has all that it can use, only a rival that waits can change its report. A pass runs only if an unsatisfied grant can be
  affected, and visits only the grants that compete with one.
- **Caches for a day of windows.** Both caches of a resource had 16 slots, and missed among 96 quarter hours. They now grow with the number of windows.
- **Condition hints.** A new pledge's condition is summarized in 32 spare bits: it needs the target, and at most one own resource. Others are parsed as before.
- **Prefetching across 64 outcomes**, and lazy sorting of the undecided rounds and of the monitoring timers.
- **Postponed `Applied`.** Beyond 32 outcomes in a block, it is built and sent 500 ms later, when the homes have finished. A checkpoint sends all, which spares a table.
  An agent's acknowledgement sends its round's at once, so prompt agents lose part of the gain. It was not timed by itself.

## Measurements

The busiest organization's recorded blocks were replayed on one thread, with its own rounds moved to another home. The figures are the fold's CPU time from the
deadline on, without checkpoint blocks, in warm passes at a load average of 60 to 80. Builds in one column ran at the same time. All gave the same last header.

| Build | Run 1, ms | Run 2, ms | Allocated, MB |
| --- | --- | --- | --- |
| Before | 424, 449 | 457, 478, 487 | 118 |
| Deferred conversion, fewer passes | 351, 376 | | 95 |
| And larger caches | | 299, 310, 318 | 95 |
| And hints, prefetching, lazy sorting | | 259, 276, 282 | 67 |

The next checkpoint's block converts the backlog, and takes 33 ms instead of 19.

## What remains

The profile is flat, at about nine times the floor. Releases and shared pledges take 30%. They are not deferred, because they change the memory charge, which admission reads.
The first pass in a new JVM took twice as long, and one outcome of 144,000 own pledges 742 ms against 91 to 304, so the warm-up matters as much.
A block's outcomes are still bounded only by their bytes, and by the homes' timer work.

## Exact rules of version 4

An outcome has at most 10,000 reasons. After 10,000 taken pledges in one outcome, or in one block of their owner, `taken_by`
names only one round. Each organization logs all of its effects and releases in one block, and answers
`Applied`, which may wait for a later message unless an effect is deferred. Beyond 32 outcomes in a block, it is postponed by 1.6 s, or until the round's next message or a checkpoint.
