# Using more cores in `history update` and `audit replay`

## The index

`history update` verified, parsed and wrote on one thread, and half of that was SQLite: five statements for an ordinary pledge.

- `VerifiedBlockReader` reads, verifies and parses up to 32 blocks ahead. A block that was verified under keys that have since changed is verified again, or a retired key could sign the block after a rotation.
- `PledgeRows` buffers a transaction's new rows, and applies later events to the buffer. Most pledges cost one statement.

On 747,839 events, old and new alternately, the writing thread's CPU time fell from 11.3, 11.3 and 11.2 s to 5.8, 6.5 and 6.1 s. The wall time fell from 12.6, 12.9 and 12.4 s to 8.4, 10.1 and 10.7 s, at a load average of 55 on 32 cores.
Both indexes had the same rows. The two changes were not measured apart. SQLite has one writer, so that thread remains the limit.

## The replay

**Ranges between checkpoints cannot be replayed in parallel from an archive.** A checkpoint leaves only its digest there, and a range needs the state at its start, which only executing the earlier blocks gives.
It would need stored snapshots, which the certified digest could verify. So one log still replays at the speed of its serial `execute` stage, and 1 million events/s is not reached.

`replay` and `cross-check` now replay several archives at once: one for each 4 cores and each 4 GiB of heap. Their output keeps the archives' order. The gain was not measured.
