# Acknowledging effects crashed every replica at every start

## Found

A model that ran stress tests settled 150 rounds with 2.6 GB of conditions, one after another, and then acknowledged their effects together.
All replicas ran out of 8 GiB, and did so again at each start.

## Cause

An acknowledgement changes two bits, but loads its page of 64 pledges and the home's chunk of 32, here 7 MB. They stayed on the heap until a checkpoint
had copied all of them once more. No limit charges a retired round. One change in each checkpoint also kept a whole round resident without end.

## Fix

A refusal cannot help a log that is already committed, or a home that gets its peers' reports and late offers. So execution had to fit first:

- A retired round keeps only its mutable state and its names on the heap. Conditions of 16 KiB or more in one row stay in the store, and are read
  when needed (`StoredBytes`). They never change, so any stored version of the row has them.
- A checkpoint encodes such a row each time that it is used, and retains none (`EncodedRow.createLazy`).
- A RocksDB batch would hold them all twice in native memory. Above 64 MiB of them, the store writes a table file and ingests it, which is atomic too.

That changes no result of the fold and no format. Storing conditions in rows of their own was considered and not built. It needs a migration, version 1's digest
covers the rows' bytes, and version 2's would still hash the conditions at each change.

**Bounded memory was not bounded time.** The full case still hashed and wrote gigabytes in each checkpoint. After 180 s, 24,857 of 33,600 acknowledgements
had no answer, and ten other writes a second apart took about 46 s. Rules version 3 therefore adds `RetiredRowBudget`: commands may name 64 MiB of large pages between two
checkpoints, and get 429 beyond a token's share. With it 2,923 were left, and those writes took about 10 s (one run each). The fold decides, and not the API, because
only a read of the row tells its size.

## Test

`LargeRowTest` measures the bytes that the machine, a block's output and a checkpoint retain. `LargeWriteTest` covers the table file. Both fail with the fix
disabled. With real processes no replica exits. A directory of 24 such rounds that crashed three replicas of 0.2.0 at each of two starts, with heaps of
512 MiB, opened with those heaps, showed its first acknowledgement and took writes.

## Cost

A response with a retired pledge's terms reads its page again, on the bulk executor. Declines and blocks of versions 1 and 2 have no budget, so they can still delay an organization, but not exhaust its heap.
