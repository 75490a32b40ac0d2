# The cost of a pledge at its home

## Problem

At 180,000 pledges a second, the home's side of a pledge may cost about 2 µs from its offer to its settlement. It cost
5 to 6.5 µs of fold and encoding. Each live pledge was two objects for the collector to copy, and a checkpoint rewrote
it with every neighbor in its chunk of 256, and once more with its disposition.

## Measurement

A throwaway driver recorded the blocks of one home that has no resources of its own, and replayed them on one thread:
60,000 pledges/s from 4 organizations for 8 s, rounds of mean size 40, 10 ms blocks, a checkpoint every 2 s, and a map
as the store. Figures are thread CPU time per pledge in the third pass, without garbage collection. They include opening,
announcing, closing and settling the rounds. The versions ran alternately, three times each, **at a load average of 45
to 70 on 32 cores, so they are upper bounds**.

| Version; each row adds to the one above | Fold + encode, µs | Allocated, B | Encoding rows, µs | Stored, B |
| --- | --- | --- | --- | --- |
| Start (d65143e) | 6.5, 5.2, 5.8 | 2,826 | 1.08, 1.02, 1.18 | 161 |
| 1. Pledges in primitive arrays (4a21ae1) | 6.2, 5.3, 5.2 | 2,583 | 0.51, 0.45, 0.48 | 116 |
| Events as runs, written by the fold (8b88886) | 5.1, 4.5, 3.3 | 1,958 | 0.46, 0.44, 0.31 | 110 |
| 2. One serialization per offer, and prefetching by levels (c319dd3, measured at 087839e) | 3.2, 2.9, 2.8 | 1,210 | 0.42, 0.40, 0.40 | 110 |

**The cost halved, and misses 2 µs.** Parsing the inputs, on another thread, stayed at 0.6 to 1.0 µs. The last row also
has other changes of the same hour, among them the removal of the encode stage. Its two parts were not timed apart.

## The changes

1. A chunk of 32 pledges is one `byte[]` of serialized offers and one `int[]` of amounts, owners and flags: 3 objects
   for 32 pledges, where there were 64. Both arrays only grow, so a checkpoint captures a length and copies nothing.
   - A decision stores only the dispositions that differ from the outcome's default, so a full chunk is written once.
   - The partial chunk is inside the round's row, which changes at each checkpoint anyway.
   - A row costs about 3 µs and a byte about 6 ns. By calculation, chunks of 16 and of 32 then cost the same.
   - An organization is an index into an audience that the rounds share.
2. An accepted offer was serialized three times: into the state, the event and the answer. Now the last two copy the
   first. The audit's replay still builds them as objects, so every replayed round checks the shortcut.
   The lookup of the round and its prefetch fell from 36% of the fold to 20% of a smaller fold.

## Wrong guesses

- **Change 1 was expected to speed up the fold, and did not.** The fold had never read the old objects either. Its time is
  the way to the round: map, node, key, actor, index, array. The change pays in checkpoints and, by object count, in the
  collector, whose time this benchmark does not show.
- **The existing prefetch loop overlapped almost nothing.** It followed all levels for one input before the next, so its
  body was too long for the processor to run several at once. There is now one short loop per level. A `HashMap` cannot be
  walked like that, so a direct-mapped array caches it; the map stays the authority, because a peer chooses the names.

## What it costs elsewhere

A restart no longer decodes open rounds' pledges. The first offer to a round after a restart does, on the fold thread,
with one store read per 32 pledges. That was not timed.

An offer and its answer were at first described twice: as bytes for a peer, and as a builder for the organization
itself, to save a parse. A new field had to be added to both, and a difference would have made a replica execute another
message than it recorded. A local message is now parsed from the recorded bytes. In three alternating runs of
`tools/executor-benchmark`, four passes each, the fold took 6.3 to 10.1 µs a pledge before and 6.1 to 10.8 after, which is
no measurable change. It allocates 0.5 KB more, of 8 KB for all stages.

## What remains

The profile is flat: accepting 27%, closing 19%, prefetching 20%, votes and `Applied` 17%, opening rounds 7%. Copying
an offer's received bytes instead of serializing it would save up to 8%. It was not built, because a peer may order the
fields differently, and that needs a second path.

## Large rounds

The same driver ran four participants and the home in one thread, with a 40 ms round trip, and advanced each
organization's time by the CPU time of its blocks. Raft, hashing, storage and collection are left out. One run each, in
the second or third pass.

| Round | Home's longest block, ms | Deadline to effect, ms | The same at d65143e |
| --- | --- | --- | --- |
| 300,000 firm pledges | 55 | 352 | 69, 627 |
| 600,000, the limit | 164 | 716 | |
| Chain of 100,000 that holds | 164 | 315 | 177, 425 |
| Chain of 600,000 that holds | 1,106 | 1,657 | |
| Chain of 600,000 that collapses | 1,200 | 1,405 | |

Most of the gain for 300,000 is on the participants' side. Chains are linear, at 2 µs a pledge, and did not get faster
at the home: 60% of that is parsing the offers and resolving their references. **In the first pass, which runs the
closing code uncompiled, the longest blocks were 207 ms for 300,000 pledges and 831 ms for the chain of 100,000.**
