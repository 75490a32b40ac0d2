# How a participant keeps its pledges: objects, arrays or native memory

## Problem

Folding and encoding cost about 22 µs per pledge for both sides ([fold-cost.md](fold-cost.md)), and garbage collection
was 18% of a cluster's CPU ([one-machine-throughput.md](one-machine-throughput.md)). A live pledge was a graph of objects
that lived for about 3 s, so young collections copied it. A checkpoint copied it again on the fold thread, and stored it as
a protobuf record with its terms and subject. The goal was 3 µs for the participant's side, and no surviving object.

## Measuring

`tools/executor-benchmark` replays the busiest organization's blocks at 60,000 pledges/s. Figures are µs per pledge, and
include the home's side. The machine was shared, at a load average of 25 to 65 on 32 cores. The seal stage, which none of
these changes touches much, varied from 1.6 to 2.4 µs between runs, so **differences below about 20% mean nothing**. The
versions in each table ran alternately.

## The three layouts

| | Objects (8b88886) | Pages on the heap (ebaa360) |
| --- | --- | --- |
| Fold | 18.8, 16.0, 19.2 | 14.4, 12.3, 14.1 |
| Encoding rows | 4.9, 4.7, 4.5 | 2.4, 2.0, 2.5 |
| Writing rows | 2.8, 2.4, 2.6 | 2.2, 2.0, 2.2 |
| Collection pauses | 3.2, 3.2, 3.8 | 1.1, 0.9, 0.9 |
| Bytes archived | 257 | 227 |

The next comparison is later code, with a fixed young generation of 192 MB.

| | Pages on the heap (4096993) | Pages in native memory (979554a) |
| --- | --- | --- |
| Fold | 11.6, 9.3, 10.0 | 11.9, 11.3, 9.8 |
| Fold's allocation | 4.0 KB | 4.3 KB |
| Collection pauses | 0.8, 0.7, 0.6 | 0.7, 0.6, 0.8 |

**Pages on the heap were chosen.** Native memory gained nothing measurable. By reasoning, a collection pays mostly for
each object that it traces, and pages had already reduced those to three for up to 64 pledges. Native memory also needs an
allocator and explicit lifetimes, and every view and capture must copy its bytes to the heap, which is the added
allocation. The experiment left the rounds, the resources and the list nodes on the heap, and was measured but not tested.

## What the first table's change consists of

These parts landed together, and were not measured one by one.

| Part | Why |
| --- | --- |
| A page is a `long[]` with 9 words a pledge, and a `byte[]` of names | No object per firm pledge. The resource and the subject are numbers; rare facts, such as a refusal, are a protobuf beside the page |
| A capture shares the arrays, and the next change to a captured pledge copies them | A checkpoint takes constant time per page on the fold thread, and a retired round is never copied |
| A round's last page is inside the round's row | A row costs about 3 µs whatever its size, and the mean round has 10 pledges at an organization |
| A resource's list of live pledges is integers in one shared array | Refusals and views need the order. References would be written into old objects, which the collector must track |
| A write-back cache of 16 windows in front of the usage tree | Admission was four tree traversals. Windows are usually consecutive and of one length, so it is now a subtraction. Any other window evicts the entries that it overlaps |
| Later events omit the round, and an effect's event holds only its kW and lateness | The `recorded` and `announced` events determine the rest. The fold passes whole effects to the feed beside the events |

## Where it stands

**The goal of 3 µs is missed.** In a profile of the final code, frames of `core.escrow` are 60% of the fold, which took
8.3 to 11.3 µs in these runs: 5 to 7 µs. That includes about 1 µs in the name index. Before this work, at 4a21ae1, fold and
encode together took 26 µs on the same machine, but the event format and the home's side have changed as well since then.
With shared pledges and conditions (`-Dgrid=true -Drate=30000`), the fold went from 18.7 and 17.4 µs at 8b88886 to 12.2
and 14.4 µs. A shared pledge still has one surviving object for its claim and one map entry.

The profile is flat. In a run whose fold took 13.8 µs, prefetching rounds, pages, names and resources was about 2 µs,
applying outcomes 1.7, serializing events 1.0, recording the pledge 0.8, the offer 0.6, and admission 0.5.

| Also tried | Result |
| --- | --- |
| Writing the offer and the four frequent events without building messages | In the profile, the offer was 4.6% of the fold and the `recorded` event 3.3%, both before and after, while other changes shortened the fold as well. I had expected the builders to be most of their cost. Kept |
| Serializing a local offer once, and prefetching pages one level at a time (deb304c) | 10.9, 9.3, 7.8 before and 11.3, 8.3, 10.0 after: within the noise. Allocation fell by about 100 B |

## Not built

- **One event per resource and block.** I wrote it, and dropped it before running it, because events had meanwhile lost
  their hashes and Merkle leaves. It would now save only headers, off the fold thread, and add a copy on it.
- **Rows that write a pledge once.** A page is still rewritten at each checkpoint in which it changed, at about 45 bytes
  a pledge by count of its fields. Deltas would not lower the number of rows, and reading an old round would need several.
- **Serializing the `recorded` event and the offer in the prepare stage.** It would move up to 0.5 µs off the fold thread.
