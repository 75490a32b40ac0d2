# Hashing and certifying blocks

## Problem

Every event and every message is a Merkle leaf, on every replica, and a message is hashed at both ends of its stream. A
firm pledge that commits has five events and two messages of its own, so about nine leaves, times three replicas. The CPU
budget for a whole pledge is 75 µs. A proof must also reveal nothing about the leaves next to it, because one block holds
many rounds.

Events no longer have a leaf each, and trees now have arity 4; see [block-cost.md](block-cost.md).

## Measurements

A throwaway loop on one thread, timed by that thread's CPU clock, on a shared 32-core EPYC at a load average of about 30.
Leaves have 120 bytes and trees 1,000 leaves. Each figure is a median of 7, and the two runs were 25 minutes apart.

| Operation | Run 1 | Run 2 |
| --- | --- | --- |
| SHA-256, one 64-byte block of a long input | 55 ns | 52 ns |
| Tree per leaf, the plain way: a new digest for each hash, a list of arrays for each level, one hash per salt | 1,332 ns | 1,289 ns |
| Tree per leaf, as built: one digest, one buffer, one flat array, one hash per two salts | 375 ns | 375 ns |
| One salted leaf, as the fold hashes an event | 609 ns | 303 ns |
| One proof | 95 ns | 60 ns |
| Sign a header | 11 µs | 12 µs |
| Verify a signature, importing the key each time | 55 µs | 46 µs |
| Verify with a `Signature` object kept for the key | 50 µs | 37 µs |
| Verify a signature that is in the cache | 0.7 µs | 0.6 µs |

A leaf costs 5.5 compressions (half for its salt, three for itself, two for one node), so the floor is about 295 ns and the
tree is within 30% of it. That makes about 10 µs a pledge over all replicas, against 35 µs the plain way. The four changes
were measured only together. The first run's 609 ns for one leaf is more than a whole tree costs per leaf; the loop ran
first, and had probably not been compiled yet.

Keeping a `Signature` per key would save 5 to 10 µs of each verification, and needs a pool per key because the object is
not thread-safe. It was left out. It is the next thing to try with 60 organizations, where signatures outnumber leaves.

## Decisions (reasoning, not measured)

- **The root covers the leaf count.** In RFC 6962 it does not, and one path is valid under several counts. A receipt could
  then be altered and still verify. One more hash per tree fixes both the count and the index. A test tries every index and
  count against each path, and another changes every bit of a receipt.
- **Every signature in a certificate must verify**, not only a majority. Otherwise the surplus ones are bytes that nobody
  checks. A minimal certificate costs the same either way.
- **Salts come from a seed per tree.** Storing 16 random bytes per leaf would not compress. A batch's seed is derived from
  the block's seed and the receiver, because the receiver needs it and must learn nothing about other receivers' batches.
- **The leader verifies each peer certificate twice**, on arrival and in the block. Passing a verdict from one stage to the
  other would make execution depend on local state. A process-wide cache of valid (key, signature, message) hashes gives
  the same saving and cannot change a result. The leader still hashes the messages twice.
- **An overlapping slice is verified whole.** Skipping the known batches is cheaper, but the slice is archived and receipts
  are later cut from it. Verifying it whole also separates a forgery, which a relay could have made, from a fork, which
  only the sender could have signed and which is kept as evidence.

## Two gaps in the first schema

Both were found while writing the inbox, before anything ran.

Key changes travel in stream order, as an end-of-epoch batch on every stream. An organization that joins after a rotation
had no stream then, knows only epoch 0, and could never have accepted a slice. The first slice of a stream now carries the
sender's key history.

A block may hold a stale or forged slice beside the accepted one for the same sequence numbers. Building a receipt from the
archive years later cannot rerun the inbox, so `ArchivedBlock` records which slices were rejected.
