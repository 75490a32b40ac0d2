# The index of pledge names

## Problem

A pledge's name is its idempotency key at any age, so every new pledge needs an exact answer to "was this name ever used?",
and memory must not grow with history. Each name was a RocksDB row, looked up before the fold, and until its checkpoint
it was a hash map node, a string and a record on the heap. That cost 5 µs a name for the load generator's sequential names
and 11 µs for UUIDs, against a budget of 10 µs for the whole pledge. The load generator had hidden half of the cost:
sequential names sort almost for free, share filter blocks, and land in neighboring hash buckets.

## Options

Only the last was built. The rest is reasoning, apart from the cited measurements.

| Option | Why not |
| --- | --- |
| Tune RocksDB further | Tried twice ([state-store.md](state-store.md)). The cost is per row: a key, a sort, a JNI call, a skip list insertion, and a comparison in each compaction |
| A Bloom filter of all names in front of RocksDB | Saves only the lookup, and takes 1.5 B of memory a name for ever |
| One hash table in a memory-mapped file | A checkpoint of 170,000 names dirties 170,000 pages |
| Hash buckets as RocksDB rows | A bucket is rewritten whole at each checkpoint, and grows without bound |
| **Packed rows, and sorted hash files that point at them** | |

## Design

- The fold serializes a name and its binding straight into a 4 KiB *pack*, and enters its location in a `long[]` table. A
  checkpoint hands the packs over as rows, about 90 names each, in the order of arrival. Nothing is sorted or encoded.
- After the write, the store sorts the names' hashes into a file, with the pack's number in the low bits of each. The file
  has a gap for every four entries, so it is a hash table as well as a sorted run: a lookup reads one cache line, and a merge
  is sequential. A background thread merges runs whose sizes are within a factor of 3.
- A match is only a candidate. The pack is then read and the name compared, so the answer is exact.
- The files are derived data. RocksDB alone is written atomically, and a start indexes whatever the files lack. Each page has
  a checksum, because a zeroed page would otherwise say "never used".
- Clients choose the names, so the hash has a random seed for each store. No result depends on it.

## Measurement

A throwaway loop ran 60 checkpoints of 170,000 names through the lookup, the fold's map, the checkpoint's digest and the real
store, on 4 cores of a busy machine. The figures are CPU µs a name over the second half, old and new alternately, twice each.
"Process" includes compaction, merging and garbage collection.

| Names | Index | Lookup | Fold | Checkpoint | Process |
| --- | --- | --- | --- | --- | --- |
| Sequential | Rows | 1.84, 1.93 | 0.18, 0.22 | 0.89, 0.96 | 4.96, 5.19 |
| | Packs | 0.56, 0.44 | 0.82, 0.52 | 0.30, 0.26 | 2.17, 1.69 |
| UUIDs | Rows | 3.48, 3.47 | 0.46, 0.46 | 3.41, 3.25 | 10.85, 10.72 |
| | Packs | 0.49, 0.56 | 0.66, 0.93 | 0.37, 0.40 | 2.46, 2.84 |

## What it costs

- I expected the fold to get cheaper, and it got dearer by about 0.4 µs. It now serializes the binding, and a good hash takes
  away the locality that `String.hashCode` gave sequential names. A quarter of the new figure is the loop's own cold round ids.
- The store grew from 14 to 25 B a sequential name, because sorted keys had compressed better. 10 B of it are the hash files.
- Finding a name that exists reads a 4 KiB pack. That was not timed.
- The files are in the page cache, so they show in a replica's resident size although the kernel can evict them. Beyond the
  machine's memory, at about a billion names for each 10 GB, a lookup becomes a disk read in each large run. That regime was
  not measured. The old filters outgrew their cache at 85 million rows.

## Corruption

A page that failed its checksum used to halt the replica with the status that systemd does not restart, although the next start
rebuilt the file. Now the merge thread rebuilds that run from its packs while the lookup waits. A restart was the simpler
option, but a restarted replica of three needs both others, so it could have turned one bad page into an outage.

Corruption in RocksDB or the Raft log cannot be repaired under a running pipeline. It exits with status 75, which is restarted.
The state is deleted at most once in 24 hours, so a failing disk ends in a halt and not in a loop. A divergence is never
restarted: a replay might succeed, and erase the only evidence of a nondeterministic fold.

A page was verified only on its first use, but the kernel can evict it and read it again. Damage after that use made a read
report a stored name as absent; a test that zeroes the file shows it. A lookup of one key now verifies its page every time.
A block's batch at first did not: that would read 4 KiB for each pledge in each run, and a wrong result there fails certification.
But that failure halts the replica, and two replicas with such damage would certify a name as unused.

The unit of the checksum is now the 64-byte line that a lookup loads anyway: 7 slots and a multiplicative checksum. A throwaway loop
looked up absent names in four runs of 8, 2, 0.5 and 0.12 million entries, old and new alternately, on a machine with a load average of 34.

| Option | ns a name | Verdict |
| --- | --- | --- |
| 4 KiB pages, verified on first use | 433, 460, 491 in batches of 500 | Misses later damage |
| 4 KiB pages, verified on every use | 3,827 (one run, with the single-key path) | Gives back what the index had saved |
| Rebuild the index and execute again after a divergence | Not built | It would also hide a nondeterministic fold |
| **64-byte lines, verified on every use** | 399, 395, 405 in batches; 1,662 for a single key (one run) | Chosen |

I expected a loss and measured none, probably because the old code also loaded a flag for each page. Writing a run rose from 22 to 24
ns a name to 27 to 35, and the files grew by a seventh. They are derived data, so a start rebuilds those in the old layout.
