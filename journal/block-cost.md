# What a block costs around the actors

## Problem

In a cluster at 80,000 pledges/s, preparing inputs was 9% of all CPU, encoding 9%, and sealing, publishing and archiving
8%. At 556/s a pledge took 3.2 KB of disk against a target of 1 KB. A replay ran at 340,000 events/s against 500,000.

## Measuring

`tools/executor-benchmark` records the steady workload once and executes the busiest organization's blocks on one thread.
Figures are that thread's CPU time per pledge, for both of its sides, on 4 cores of a shared machine at a load average of
30 to 80. **Times of one build varied by 25% between runs, and by a factor of 2 for small blocks.** Allocation and sizes
repeat to within 5%. The actors and the state store were being rewritten at the same time, so the fold's column does not
belong to the changes below alone.

At 60,000 pledges/s in 10 ms blocks, µs:

| Build | Prepare | Fold | Encode | Seal | Archive | Archived bytes |
| --- | --- | --- | --- | --- | --- | --- |
| 08483e7, the start; two runs | 5.1, 5.9 | 13.8, 16.7 | 9.3, 11.3 | 2.6, 3.1 | 5.1, 5.5 | 458 |
| 8b88886, event runs; two runs | 4.4, 3.8 | 22.2, 19.6 | 0.1 | 2.7, 2.4 | 2.9, 2.6 | 257 |
| a43724c, shared records | 3.9 | 19.4 | 0.1 | 2.2 | 2.5 | 257 |
| 1982e71, arity 4, and the participant's pages | 3.6 | 13.1 | 0.1 | 1.9 | 2.3 | 228 |
| 08483e7, alternating with the next row | 5.1, 4.3, 4.6 | 13.9, 12.7, 13.0 | 9.3, 8.3, 8.3 | 2.6, 2.3, 2.4 | 4.1, 3.9, 3.8 | 458 |
| **727e875** | 3.4, 3.3, 4.0 | 10.8, 11.2, 11.8 | | 2.0, 1.9, 1.9 | 2.2, 2.2, 2.1 | 228 |

In the second row the escrow actor still built its events as objects, now on the fold thread. That row also has packed
batches and packed names, which account for its gain in prepare.

In the last two rows, the stages other than the fold went from 19 to 21 µs to 7.4 to 7.9 µs, and from 10 KB of allocation to
2.5 KB. **The aim was a factor of 3 to 5, and this is 2.6.** Nearly all of it is the encode stage and the archive; prepare and
seal gained about a quarter. Some work moved: writing events and messages is now about 18% of the fold.

## Events

Each event had its predecessor's 32-byte hash, its own salted leaf and its height and time, and was built as an object
after its content had left the cache. A pledge has 5.1 events.

| Option | Verdict |
| --- | --- |
| One leaf and one chain hash per actor per block | Not built. A round of 40 pledges is open for 300 blocks, so nearly every offer would still have its own |
| Archive no escrow events, since a replay derives them | Not built. They are a third of a block, but "every participant's log shows its effect" would then need a replay |
| **No hash per actor. Leaves only for runs of a round's events, and one leaf for all the rest** | Chosen. 1.2 leaves a pledge instead of 5.1, and 44% fewer archived bytes |

**The chain per actor proved less than it seemed to** (reasoning). A bundle is complete because each event has a sequence
number under a certified root, and the chain of headers already covers every event. Two certified events with one number
prove a fork, as two chains did. Two things were given up:

- A bundle needs a Merkle path for each run, and not one for each block. Where a block has one offer to the round, that is
  the same.
- The last event no longer pins the earlier ones. Someone with a majority of an organization's retired keys can replace
  the part of a bundle that lies in that epoch, if it still re-executes to the same later events. The same keys could
  already forge any round that ended in that epoch.

[fold-cost.md](fold-cost.md) moved serialization off the fold, and found that it then cost 12 µs instead of 8. The fold now
writes the bytes itself, with `WireWriter`, while the values are in its cache, and the encode stage is gone. Nobody parses
them again in a replica, except the organization actor's rare events.

## Merkle trees

A leaf cost 4.5 SHA-256 compressions: half for its salt, two for itself, and two for its share of the nodes. Four children
need three compressions, which is one per leaf. In a loop over trees of 200 leaves of 80 bytes, alternating:

| Arity | ns per leaf |
| --- | --- |
| 2 | 346, 339, 352, 361, 317 |
| **4** | 320, 259, 256, 256, 268 |

A path is half as long again: 384 bytes instead of 256 for 256 leaves. Arity 8 would save 0.3 compressions more and make
a path 2.3 times the binary one. Salts from AES would save 0.5, about 1% of a pledge, for a second primitive. Neither was built.

## Small blocks

At 556 pledges/s and at most one block a millisecond, the busiest organization's blocks have 0.6 pledges each.

| Build | Archived bytes a block | A pledge | Archive stage, µs a pledge |
| --- | --- | --- | --- |
| 08483e7 | 1,082 | 1,678 | 19 |
| Event runs | 961 | 1,492 | 19 |
| Up to 64 blocks in a record, without the hashes that their content determines | 660 | 1,025 | 62 |

The last two changes were measured only together. The recorder of these blocks uses a salt seed of 16 bytes throughout; a
replica's went from 32 to 16. **The target of 1 KB is still missed at this rate**, and by more at a less busy organization,
or with the Raft log and the state store counted.

The archive stage became slower, because it computes the removed hashes again and compares the result before it trusts a
block to that form. That was kept: a block that cannot be restored would be lost on every replica. Creating digests was 8%
of a small block's profile, so each thread now reuses one. With 12 organizations, that took the allocation of all stages from 75 KB
a pledge to 38 KB. The change in time was below the noise. Verifying peers' signatures is 40% of such a block, and sealing 8%.

A damaged byte now costs a record, which is up to 64 blocks or 32 KiB and one more block, and no longer one block. A block
reaches the archive up to 250 ms later; the Raft log holds it until then.

What remains, by counting fields:

| Bytes | Of | Why it stays |
| --- | --- | --- |
| 128 + 16 | Own signatures and seed | A later certificate covers the block, but each receipt and bundle would then carry a chain of headers |
| 32 + 32 per batch | Previous hashes | Derivable only from the preceding blocks, so reading one block would hash its whole record |
| 128 + 176 + path, per slice | A peer's signatures and hashes | They are the evidence. 64 bytes are derivable, but lie inside the bytes that `inputs_hash` covers |

So the lever at low rates is the number of blocks and slices per pledge, which `min_block_interval` trades against latency.

## Replay

3.5 million events of 683,000 pledges, as a command in a cold JVM on 4 shared cores, alternating. Both builds have 5.1
events a pledge, so the ratio holds for pledges too.

| Build | Events/s |
| --- | --- |
| 08483e7 | 130,000, 169,000, 153,000 |
| 1285db0 without the incremental lock passes | 215,000, 246,000, 236,000 |
| 1285db0 | 249,000, 261,000 |
| **The same, with a replica's limits on inlining** | 331,000, 276,000 |
| The same, with the parallel collector | 245,000, 242,000 |

These runs were short of cores: the compilers took 45% of the CPU before inlining was limited. They do not compare with the
340,000 that 32 cores gave. With enough cores the fold is the limit, and its 11 µs a pledge on this busy machine allow about 460,000 events/s.

A replay now verifies peers' signatures on its shared threads, ahead of the serial prepare stage. That matters for small
blocks, by the 40% above, and was not timed.

## What failed

| Change | Result |
| --- | --- |
| An indexed binary heap for timers, with the due times in an array (1982e71) | Four operations for each of 12,500 rounds among 50,000 took 2.0 and 2.4 µs against the `TreeSet`'s 2.7 and 3.2. With one common deadline they took 2.6 to 4.1 µs against 1.5 to 1.6, because every level compares two ids. Removed |

I had expected the heap to win most at a common deadline, and landed it before I measured it.

## Not tried

- Reading offers and answers in place, with no protobuf objects. Parsing and serializing them again is about 9% of the
  benchmark's profile, but both actors and the validation read the objects.
- Leaving the offers, votes and `Applied` that an organization sends to itself out of its stream. A bundle uses them as
  causes, under the same certificate as the events. It would save about one leaf in twelve.
