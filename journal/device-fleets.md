# A million devices in one organization

## Problem

An organization stopped at 220,752 resources, or when 12,000 had committed 86 quarter hours. A window was charged 1,024 bytes, and a resource with one agent 2,432.

## Layout

| Part | Before | Now |
| --- | --- | --- |
| A window's entry in the interval tree | A node and a reservation | The reservation is the node |
| The rounds that it names | Two arrays of 4 | One reference to an entry that the whole fleet shares. Arrays only for a second round |
| Power over time | A tree node of 104 bytes a step, and a cache of 8 KiB | 32 bytes a step in a sorted array, found by interpolation. The tree only beyond 1,024 steps |
| Lock queue, claims, index of subjects | About 20 empty collections | Allocated on first use |

Not built:

- **Packing idle resources, and unpacking them on use.** A fleet pledges all at once, so every device would be unpacked at the peak.
- **Commitments in primitive arrays**, at about 24 bytes. Holds, pruning and views would each need a second path, and a day of 100,000 devices fits without it.

A window can name four rounds that nothing else refers to, which would take six times its charge. So each named round is charged once, by a reference count.

## The setting

Each leader logged its own `pledge_memory_gib`, so one replica's file could exhaust the others' heaps, and a definite refusal would have changed with the leader. Now the leader polls the members,
and logs the lowest value. While one is silent, the last logged value stays. An admin's command was the alternative, but it needs the same poll.

## A restart with a smaller heap

Such a replica ran out of memory while it loaded its state, at every start. It now records the heap that its charges need in `heap/required`, and refuses to start with less.

| Option | Objection |
| --- | --- |
| Compare the logged `pledge_memory_gib` with the heap | The limit is not the use. It would refuse a small heap for an empty organization, and miss the rounds |
| Compare the charges after loading | The load is what runs out of memory |
| A row in the checkpoint | Rows must be equal on all replicas, and the requirement depends on the heap: see below |
| **A local file, in steps of 64 MiB** | It protects only a replica that has held the state |

The charges are upper estimates, and can pass the budget by what was in flight. Refusing that heap would keep a whole group down after a power loss, so the record never exceeds the heap of the process that wrote it.
It follows the peak since the stored checkpoint, because a start executes those blocks again.

## Deletion

A deletion is a put of empty terms, and the actor stays. Stored pledges refer to it by number, and a resource of the same name must inherit its declined commitments and its energy.
It therefore frees only about half of the charge. Evicting the actor would free a third more, and need a store read for every new name.

A read returns `deleted` and the version, and not 404. Otherwise creating it again would take `if_version` 0, and a delayed copy of the first put would undo the deletion and restore its agents.

## A fault that the review of the shares found

A subject's share counted its undecided pledges, but not those that their home had refused, which take memory until the round ends. One subject could so take the last byte.
The share is now the sum of the real charges (`SubjectShareTest`).

## Measurements

`bench fleet --devices 100000 --committed 3000 --heap 1g --pledge-memory-gib 1`, twice. Six replicas without warm-up and the driver shared 4 cores of a busy host.

| | Run 1 | Run 2 |
| --- | --- | --- |
| Commitments | 288,000 | 288,000 |
| The last of 5,000 waiting agents is told, ms | 494 | 623 |
| A round of 100,000 pledges, deadline-to-effect, ms | 432 | 960 |
| The slowest other pledge meanwhile, ms | 410 | 752 |

## The full size

It needs `pledge_memory_gib` 3. Six replicas with 8 GiB and the driver shared 8 cores of a host with a load average of 85 to 170. No replica exited in any run.

The first complete attempt failed with a late pledge, sent 3 s after the large round's deadline to a round that closed 17 s later. The first guess was the feed's cache of one decoded chunk, which a profile did not show.
It showed the checkpoint after the outcome: a million resources, their commitments and the pledge pages, hashed on one thread for 21 s. The next checkpoint block needs that digest, and came after 6 s, or at once after an election,
of which that run had two. The owner then certified nothing, and withheld even the effects of reads that had observed a later block.

`CheckpointPacer` now waits 30 µs for each source of a pending checkpoint, also in a new term, and while the last checkpoint is not certified. 4 MiB of input end the wait, which bounds the changes in memory.

| Round of 1 million, one run each | Before, after 1 quarter hour | After, after 96 |
| --- | --- | --- |
| Deadline-to-effect, ms | 28,009 | 4,189 |
| Another round's acknowledgement, p50 and maximum, ms | 24,755 and 29,635 | 21 and 3,873 |

The benchmark had a fault too. It set each deadline from the previous round's rate, with 5 s to spare, and a saturated store delays pledges for longer. It now spares 20 s, keeps at most 1.5 million of the day's pledges open,
and reports a slow probe as a latency. That also gives the store time before the agents' round: with the old margin their last effect took 10,950 ms, probably behind the day's checkpoints.
An earlier failure on an idle machine left no message. It may have been either fault, or the former limit of 600,000 pledges a round.

Still open:

- Beyond 4 MiB of input the stall returns. The digest reads each previous row with a single `get`, and could hash in parallel.
- The outcome's block takes 3.5 s. `PruningScheduler.scheduleTimer` is a quarter of it.

## The charges and the heap

The charges first came from the objects' fields. `HeapChargeTest` now compares them with the heap that a state machine retains, as the difference between two fleet sizes. All names differ and have 64 characters, and the windows have gaps.

| Fleet | Heap divided by charge |
| --- | --- |
| Idle resources, and after one pruned commitment | 0.73, 0.93 |
| Deleted resources | 0.85 |
| 96 or 511 committed windows, with one to four rounds each | 0.81 to 0.88 |
| Live firm or shared pledges | 0.32 to 0.71 |
| One energy budget that has been used | 1.11. The first budget now costs 512 bytes more |
| Without compressed references, as with ZGC or from 32 GiB | 5 to 30% more. Such a heap now counts as three quarters of its size |

Tables that never shrink, such as `PledgeLinks`, keep 45 to 65 bytes for each pledge of the highest peak since the start. That is uncharged, and under a fifth of the limit on pledges.

`bench fleet --devices 80000 --committed 15000 --heap 512m --pledge-memory-gib 1` ran until its pledges were late, after 1.14 million commitments and about 325 of the 362 MB that this heap allows.
No replica ran out of memory, but with 330 MiB live each had 11 to 13 full collections of 0.4 to 0.9 s. A heap that the charges nearly fill is safe and slow.

## Postponed holds are unfinished

Rules version 6 has [another design](cohorts.md).

The count of named rounds must be equal on every replica, so this layout removed the [deferred conversion](applying-outcomes.md), whose timing depended on reads. That had saved up to a
sixth of the fold's time at a common deadline, together with fewer passes. The net effect was not measured.

Its replacement is commit a0ec1dc5. In a burst, the round logs its firm pledges' resolutions, and each resource logs `hold_ended` later, under `timer_work`. Its first
version counted a postponed hold as committed too after a restart, which the random tests found. It is not merged: its gain was not measured, `PostponedHoldsTest` and `ReleasedOutputTest` have not
completed on it, and `LargeRowTest.capturesABoundedPartOfAStoredRoundWithoutItsConditions` fails, probably because the round retires later.

## The benchmark counts late pledges

A model that reviewed the journal noted that the margin of 20 s hid the stall. It is 5 s again. A pledge that is refused as late now counts in `refused_late`, and every expected outcome, commitment and effect
follows from the accepted pledges. `polls_sent_before_deadline` replaces an exception. The full size has not been run since.

A home whose store stalls it now [logs pledges for 30 s](overload-makes-pledges-late.md#fixed-pledges-that-waited-at-the-home-during-a-common-deadline). The stall of an owner is unchanged, and ends when its checkpoint is stored.
