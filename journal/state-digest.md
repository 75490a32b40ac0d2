# A digest of the whole state

## Problem

Version 1's digest chains the rows that each checkpoint changed. It detects a replica that diverges, but only a replay from
genesis can check a copy of the state against it. It also covers the rows' bytes, so the size of a page, of a chunk and of a
pack were all part of the rules.

## Options

| Option | Result |
| --- | --- |
| Rely on the logs: every actor is a fold, and headers cover the events | Free, but checking a state means replaying its history, which is what a transfer is meant to avoid |
| A Merkle tree over sorted keys | Not built. Pledge names are random keys, so each would rewrite a path of stored nodes; packs exist because even one row a name was too slow ([name-index.md](name-index.md)) |
| **A multiset hash of logical entries** | One operation for each changed entry, in any order, and 2 KiB of state. It gives no proof of one entry, which nothing needs |

CPU time for one element, including its SHA-256 (0.11 µs), in 3 runs of a throwaway loop on a shared AMD EPYC:

| Construction | µs |
| --- | --- |
| LtHash16, expanded by SHAKE128 (Bouncy Castle) | 7.9 to 8.1 |
| MuHash3072 with `BigInteger` | 5.2 to 6.9 |
| LtHash16, expanded by ChaCha20 (JDK) | 0.99 to 1.01 |
| **LtHash16, expanded by AES-256-CTR (JDK)** | 0.72 to 0.79 |

The expansion is keyed by the entry's SHA-256, so its security rests on AES as an ideal cipher, where the original LtHash
uses an extendable-output hash. A fixed key with the hash as the counter would save the key schedule, which is most of the
time, but would limit collisions to 128 bits of input.

The `rows` stage of `tools/executor-benchmark`, for one pledge on both of its sides, at 60,000 pledges/s. The three builds ran
alternately, 3 times, on a machine with a load average of 45. The stage runs on the checkpoint thread, and not in the fold.

| Digest | µs | Allocated bytes |
| --- | --- | --- |
| Version 1, release 0.1.0 | 2.15 to 2.25 | 1,230 |
| An entry for each pledge | 14.8 to 15.8 | 13,860 |
| **An entry for 32 pledges** | 7.7 to 9.0 | 7,500 |

The grouping is defined by the digest, and a page of any multiple of 32 maps onto it directly. In a profile of the stage, decoding
and hashing entries take 36%, expansions 26%, encoding the rows 22%, and reading their old values 5%. Pledge names are 18%. They
could be left out as an index, but a transferred state would then need a second check, that the index has no extra name.

Removing an entry needs its old hash. Keeping it in its actor would put digest code into every actor. The tracker keeps the
hashes of the last two checkpoints instead, and reads the store only for other rows. [cheaper-rules-2.md](cheaper-rules-2.md) has
the current cost.

## Activation

The first sum needs the whole state: 2.1 million pledges of one organization took 4.5 to 5.5 s with 4 processors, or 14 s of CPU,
on the same busy machine. At the activation block that would stop every replica of the organization at once, for about a minute at
25 million pledges. Spreading the pass over many checkpoints would put its order into the rules, and packs have no key order.

So every replica tracks the sum under version 1 too, and computes it when it loads a store that lacks a current one. That is its
first start after an upgrade, while the other replicas serve. Activation costs nothing. The price is that executing version 1
blocks, in a replay too, pays for a digest that they do not use.

## What failed

- The first scan of a RocksDB store read packs by key range, and took the batch counter's two keys for packs. Every test passed,
  the one with released data too. The upgrade of real processes failed at its first replica.
- The digest's old row turned out to be needed for another purpose: see [rules-upgrade.md](rules-upgrade.md#a-release-that-is-too-old).

## Version 4: two sums

A replica must verify the live state without the history ([state-transfer.md](state-transfer.md)), so each has its own sum. The same change needs fewer expansions, whose gain was not timed:
a live row is one entry, hashed as it is stored, and so is a pack of about 90 names. That makes the bytes of those rows part of the rules again.

Rows of the history keep version 2's entries. Any other encoding would need a pass over the whole history at the activation, or a mark in each row. Packs do have such a mark,
their first key. Leaving names out of the digest, as bf289fd did, saves little more, and a diverged index would go unnoticed. Before version 4, live rows are hashed both ways, and a start reads them once more.

## The format

[formats.md](../docs/formats.md#state-digests) specifies it.
