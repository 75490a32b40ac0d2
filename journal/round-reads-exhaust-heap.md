# Polling one round exhausted the heap

## Found

A model that ran stress tests let 4,000 agents read one settled round of 10,000 pledges every 5 s. A replica with 8 GiB ran out of heap after 37 s.

## Cause

A read was charged 8 KiB, but its snapshot copied 1 to 3 MB of stored rows. The fold took snapshots faster than the API decoded them, and the
queue between the two had no bound. It also kept the reads of clients that had gone.

## Fix

- `ViewQueue` admits snapshots of 100,000 pledges for each of the two executors that decode them. A read beyond that waits without a snapshot,
  and later reads of the same page join it. A call that ends leaves its batch, and an empty batch is dropped.
- A snapshot holds no large conditions of stored rows, and ends after 16 MiB of them. Before, one read could copy a whole round's.
- `QueryScheduler` runs queries in time slices between blocks, because thousands of reads of large rows would otherwise stop execution.
- A cancelled bundle export had the same kind of fault: it released its charge while its thread ran on. The charge now ends with the
  thread. That change has no test of its own.

Charging each read for its snapshot was considered and not built: it would refuse most of these polls, which one shared snapshot can answer.

## Test

`RoundReadsTest` and `QuerySchedulerTest`, which fail when the bounds are disabled. With real processes, 120 s of the same polling gave 95,522 answers,
306 refusals with 429 and 2 timeouts. The heap peaked at 3.3 GiB, garbage included.

## Cost

A page of a round with large conditions can end earlier, with a cursor. Latency was not compared.
