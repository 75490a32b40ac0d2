# A home with little free heap never exported a bundle

**Found by** a model that tested the core on real processes.

**Symptom.** An idle home with under about 320 MiB of uncharged heap answered every export with a retryable 429, which blamed the caller's other
requests. There were none.

**Cause.** The API's pools [shrink with the free heap](limits-exceed-heap.md), and admit one charge beyond their size. An export took 16 MiB for reading the
archive, and then 8 KiB for looking up the round. Below a read pool of 32 MiB, the first charge refused the second.

**Fix.** The export takes the 16 MiB last, after the lookup. That charge now leaves the commands' reserve free, which the lookup's charge used to check.

No other request can refuse itself. A later charge passes while the earlier ones hold at most half of the pool:

| Request | Holds before its last charge | Half of the smallest pool |
| --- | --- | --- |
| An export, a poll for effects, or a batch on a pledge stream | 8 KiB | 6.4 MiB or more |
| A body, which is charged by the chunk | Up to 4 MiB | 4.27 MiB |
| A stream on a connection | 4 KiB | 3.2 MiB or more |

**Cost.** Such a replica runs one export at a time for each token, and meanwhile answers that token's reads with 429, and its commands too under 240 MiB of uncharged heap.
Under 160 MiB it refuses every token's reads until the export ends, as it does during a listing of blocks. A smaller charge would avoid that, but risk the heap.

**Tests.** `SmallHeapTest.exportsOneBundleAtATime` fails without the fix. `HeapBudgetTest.smallestBodyPoolAdmitsEveryChunkOfTheLargestRequest`
passed before it, and guards the bodies' narrow margin.
