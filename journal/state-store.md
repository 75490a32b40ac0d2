# Tuning the state store

Pledge names have since left this layout ([name-index.md](name-index.md)).

## Problem

A busy replica writes one sorted batch of about 200,000 rows every 2 s, and looks up each new pledge name, which is
nearly always absent. The budget for a pledge is about 12 µs of CPU on each replica, so a few microseconds in RocksDB
matter. Names are kept for ever, so the store's memory must not grow with their number. One machine must also hold 200
idle replicas.

## Measurement

A throwaway loop wrote 30 batches of 200,000 rows (24 B random key, 120 B value of which 40 B were random), and after each
batch looked up 100,000 absent keys, 500 to a call. All variants used universal compaction, LZ4, 32 MiB memtables, a
128 MiB cache and 12 filter bits a key. The seven ran once, at the same time, on a shared 32-core machine. The figures are
for the last 2 million of the 6 million rows; background CPU is over the whole run.

| Variant | Write, µs a row | Background, µs a row | Absent key, µs |
| --- | --- | --- | --- |
| Write batch, filters in the cache, 4 KiB partitions | 1.85 | 2.08 | 5.74 |
| The same without the per-batch insert hint | 1.91 | 2.03 | 6.41 |
| **Write batch, filters in the cache, 64 KiB partitions** | 1.98 | 2.06 | 3.28 |
| Write batch, whole filters outside the cache | 2.11 | 2.09 | 1.83 |
| Ingested SST files, 4 KiB partitions | 1.38 | 1.45 | 8.88 |
| Ingested SST files, 256 KiB partitions | 1.41 | 1.53 | 5.65 |
| Ingested SST files, whole filters outside the cache | 1.28 | 1.45 | 4.84 |

Opening an empty store added 25 MiB of RSS in every variant.

## Wrong guesses

- I expected the insert hint to make a sorted batch much cheaper. The difference is within the noise, so it is off.
- I expected ingestion to win, because it skips the write-ahead log and the memtable. It saved 1.1 to 1.4 µs a row and
  cost about 3 µs a lookup. I did not find out why. It also requires sorted, distinct keys from the caller.

## Decision

Filters and indexes are in the cache, in 64 KiB partitions. Whole filters outside the cache are 1.5 µs faster a lookup,
but hold 1.5 B of memory for every key ever written, without a bound. By arithmetic, the filters outgrow the cache at about
85 million rows, after which lookups read partitions from the page cache. That regime was not measured.

Each write is synced. That is one `fsync` every 2 s, and it bounds the replay after a power loss.

## Ingesting table files: tried and reverted

A checkpoint is one sorted, atomic run, so the write-ahead log and the memtable looked like waste. Commit `9ef0d5a` wrote each
checkpoint as a table file and ingested it. CPU per pledge in µs, on a busy machine:

| Test | Store | Write | Lookup | Whole process |
| --- | --- | --- | --- | --- |
| 15 checkpoints of 170,000 names, two runs | memtable | 1.7 | 1.5 | 6.3 |
| | ingestion | 1.1 to 1.3 | 1.9 to 2.0 | 5.3 to 5.7 |
| 60 checkpoints of 40,000 names, with round rows rewritten 2.5 times, one run | memtable | 1.4 | 1.4 | 4.4 |
| | ingestion | 1.1 | 1.8 | 5.3 |
| | ingestion, two lazier compaction settings | 1.0 to 1.1 | 1.7 to 2.2 | 5.2 to 5.5 |

The first test showed a gain, and the change went in. A profile of the running federation then showed compaction at 8.6% of
all CPU, against 2.6% for flush and compaction before (at a higher rate, so not a clean comparison). The first test had
never rewritten a row. Real round rows are rewritten in consecutive checkpoints, and a memtable absorbs that, while
ingestion leaves it to compaction and makes more sorted runs for each lookup to probe. The second test models this, and
the memtable is back. Ingestion would write fewer bytes, so it may win where the disk is the limit and the CPU is not.

## A longer checkpoint interval: tried and not kept

Rounds are rewritten at each checkpoint that they live through, so I expected 6 s to halve the cost of 2 s. In
`tools/executor-benchmark`, encoding and writing rows fell from 3.8 to 2.9 µs a pledge, although the longer interval wrote 12 s
of traffic into the 8 s that were measured. Collection pauses rose from 1.2 to 1.7 µs, and the unrelated stages were 12 to 23%
faster in that run too. In a cluster at 14,000 pledges/s, the checkpoint thread used 12.6 µs a pledge with 2 s and 12.8 µs with 6 s,
RocksDB's threads 2.3 and 1.3 µs, and the p99 was 267 and 391 ms. These are single runs on a busy machine. They showed no gain
that would pay for a restart that replays three times as much, so the interval stays.

Capture still runs in one block. It now copies arrays for each changed round, and a profile's sample count puts it at about
8 ms at 30,000 pledges/s.

## A corrupt row looked absent

A test that flipped one bit in a table file expected an error and got null. `multiGetAsList` of rocksdbjni 11.8.1 returns null
for a key whose read failed, where `get` throws. A replica with a damaged block could have reported a settled round as unknown.
The store now calls `get` for each key. On 200,000 cached keys, half of them absent, that costs 1.75 to 1.78 µs a key, against
1.25 to 1.36 µs in batches of 10. Only new rounds are looked up this way; pledge names use the [name index](name-index.md).

## A corrupt MANIFEST dropped old rows and kept new ones

RocksDB takes a MANIFEST that ends inside a record for a torn write. If that record listed a flushed table, recovery deletes the
table and replays the newest write-ahead log over the rest. The store then has the latest height and lacks older rows. The state
digest chains each checkpoint's changes and does not cover the whole store, so it does not expose this.

The experiment made six writes with two flushes, and damaged the 325-byte MANIFEST at each offset in turn.

| Damage | Opened with missing rows, before | After |
| --- | --- | --- |
| Truncated at the offset | 183 of 325 | 0 |
| One bit flipped at the offset | 4 of 325 | 0 |

Each batch now overwrites one key with its number and adds 1 to another through the `uint64add` merge operator. If they differ
at open, the store is corrupt and is rebuilt from the archive. Losing only the last batches leaves them equal, which is an old
disk. The cost is two 8-byte values a checkpoint. I did not try RocksDB's `track_and_verify_wals`: its header marks it
experimental.
