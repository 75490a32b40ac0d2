# A large block could not be repaired or backed up, and a narrow link never drained

**Found by** a model that ran stress tests, with an activation block of 277 MB. One that tested replication suspected the narrow link from
reading the code.

**Symptom.** `backup create` exited with 75, and the block's repair never ended. The suspicion was right too: see the table.

**Cause.** A block travelled in one message, which the links limit to 128 MiB and the client to 256 MiB. A replica also asked for 8 MiB, and asked
again after 500 ms whether or not the response was still arriving.

**Fix.** The client accepts a page of blocks of any size. Between replicas, a request bounds the response's bytes, and a larger block comes in
chunks. The bound starts at 16 KiB, and doubles while a response takes less than 250 ms, or one round trip, beyond the round trip. The timeout is four
times the last duration, and doubles after each expiry. A late response is used, but allows no new request. Earlier releases ignore the new
fields and send whole blocks; they echo the request, so its timeout still adapts. With real processes, a replica repaired and rebuilt itself from
releases 0.1.0 and 0.2.0, and each of those rebuilt itself from two new replicas.

Simulated repair of 4.9 MB, and fetch of 2.4 MB for execution (`BlockTransferTest`, seed 1):

| Purpose | Link | Round trip | The bytes need | Before | After |
| --- | --- | --- | --- | --- | --- |
| Repair | 256 kbit/s | 1 ms | 152 s | Not ready at 459 s; 2,330 MB queued | 190 s; 4.9 MB |
| Repair | 256 kbit/s | 1 s | 152 s | Not ready at 489 s; 2,174 MB | 367 s; 5.5 MB |
| Repair | 2 Mbit/s | 1 ms | 19 s | Not ready at 60 s; 329 MB | 20 s; 4.9 MB |
| Repair | 2 Mbit/s | 300 ms | 19 s | Not ready at 69 s; 355 MB | 41 s; 4.9 MB |
| Repair | 100 Mbit/s | 1 s | 0.4 s | 19 MB | 22 s; 4.9 MB |
| Fetch | 256 kbit/s | 1 ms | 75 s | No block at 228 s; 1,123 MB | 93 s; 2.5 MB |
| Fetch | 256 kbit/s | 1 s | 75 s | No block at 258 s; 950 MB | 216 s; 2.8 MB |
| Fetch | 2 Mbit/s | 300 ms | 10 s | Not ready at 40 s; 187 MB | 23 s; 2.5 MB |
| Fetch | 100 Mbit/s | 1 ms | 0.19 s | 0.27 s | 0.31 s |

**What failed on the way.** Replicas' copies of a block differ in their signatures, so chunks from two of them cannot be joined. At 256 kbit/s and
1 s, the first version moved to the next replica and the next height after each timeout, and sent 7.0 MB. Changing the height only after empty
responses gave 6.6 MB, and returning to the replica with the longest prefix 5.5 MB.

The test first waited for readiness. With a round trip of 1 s, the replica had every block and still did not report that it had caught up,
which does not depend on transfers. It now waits for the blocks.

**Tests.** `BlockTransferTest`, whose blocks are 400 KB at most. The finder's scenario with 277 MB passes with real processes; no test of that size
runs in the suite.

**Cost and limits.** A transfer takes about nine round trips to reach full size. A backup needs memory for a whole block, and a page must arrive
within `--timeout`.
