# Bounding the escrow side's memory and work

## Problem

Each resource was bounded, but not their sum: one with 10,000 steps takes 2.9 MiB. Neither were accepted pledges at their
owner, a resource's windows, or its subjects. And one read of a battery with 1,000 budgets and 500 long shared windows held
the fold for 53 s, because it did intervals x windows x periods steps in `BigInteger`.

A throwaway driver ran a home and an owner in one thread. Times are the owner's thread CPU time, from single runs on a
machine with a load average of about 25, and include code that was still being compiled.

## Work

1. **Budgets in logarithmic time.** A period's remaining energy is a quotient and a remainder of its length. A window
   lowers the quotient by its kW in each period that it contains, which is a range addition in the tree that power already
   uses. Only the two outer periods need a division, and 64 bits suffice. Answers are unchanged, so version 1 has it too.
2. **An interval tree for windows.** The old search stopped by the longest window ever seen, so one 92-day window made every search linear.
3. **Views are computed off the fold,** which only copies amounts. Concurrent reads share a copy. Listing fewer intervals
   was the alternative, but a budget of 10,000 visits would show 20 intervals of that battery.
4. **A bound on each block,** for commands whose cost comes from the resource's state. Item 1 alone left a firm pledge at
   25 ms beside 5,000 shared windows, and a batch has 10,000 pledges. The count must be the same on every replica, so it ignores caches.
5. **Limits on one resource,** because one command cannot be split.

The worst resource that I found has 10,000 steps, 1,000 budgets under a ceiling with 1,000 other periods, 15,000 firm and
5,000 shared windows that all overlap, and 100,000 shared pledges. The longest block or read, in ms:

| | First attempt | Final |
| --- | --- | --- |
| A read, on the fold | 23 | 9 |
| The same read, on the reader's thread | 77 | 81 |
| 1,000 firm pledges a block | 161 | 70 |
| 5 puts a block | 95 | 79 |
| Closing its 20,000 rounds | 55 | 74 |
| One window with the most claims that no longer fit: a read on the fold | 286 | 17, and 52 for the first |
| The same: 1,000 firm pledges a block | 345 | 47 |

The first attempt had 10,000 shared pledges on that resource, and 400,000 claims in the last two rows, where the final limit
allows 50,000. It counted a window as one unit of work, which was 4 times too little. It also computed on the fold how much of
each claim fits, and let a read sort every claim that had changed.

**What remains:** a `Prepare` is still answered in one block. For 100,000 shared pledges of one round that took 475 ms, cold.
Pruning the worst resource's 20,000 windows of 40 days took 27 s of fold time, in blocks of about 1.3 ms.

## Memory

The driver filled each limit, dropped the home and the store, and measured the heap after a full collection, in MiB:

| Filled with | Count | Heap | Limit |
| --- | --- | --- | --- |
| Plain resources, names of about 14 or 62 characters | 220,752 | 408, 449 | 512 |
| Resources with 1,000 different agents | 697 | 353 | 512 |
| With 10,000 steps | 167 | 482 | 512 |
| With 1,000 budgets | 1,387 | 328 | 512 |
| Firm pledges, short or long names | 2.6, 2.1 million | 373, 449 | 1,024 |
| Shared pledges | 1.2 million | 388 | 1,024 |
| A window for each pledge: firm, committed, locked | 747,000, 747,000, 551,000 | 348, 317, 435 | 1,024 |
| Pledges with conditions of 70 KB | 7,656 | 529 | 1,024 |
| Both limits: plain resources, each with locked pledges | 220,752 and 414,830 | 986 | 1,536 |

Pledges take half of their charge or less here. The rest is for what these runs lack: refusals and reasons, and the copy of
a page that changes while a checkpoint is written.

The first charges allowed only 175,000 plain resources, and long names exceeded them by 4%. A third of a resource was its
cache of windows, which is now allocated, and charged, only while it has a window. Separate limits for the number of resources
and for their terms would need more heap in all, and 4,000 schedules of two days would have reached the second.

A full pool of pending pledges must not let silent homes block the others, so each home keeps a share of 1 MiB.

## A share for each subject

One gateway committed 12,000 devices to tomorrow's quarter hours, and every other pledge of its organization then got 429. From rules version 4 a subject may use 15 times what is free,
as a token may use once that in the API's pools. One subject leaves a 16th, and n leave 1/(15n + 1). Comparing with the average would need a sum over all subjects, and would refuse half of
10,000 equal ones early. The sums are computed only while under a 16th is free.

A commitment records no subject, so a resource's windows count for the last subject that began to pledge it. A pledge is tested against that subject and its own.

The limit is now the setting `pledge_memory_gib`, which the leader logs in each block. Deriving it from the leader's heap would crash a follower with 8 GiB without any operator's action.
A replica checks its own setting against its heap, but not the other members'. The limit on resources stays fixed: its refusal is definite, so it must not change with the leader.
