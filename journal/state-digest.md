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

A checkpoint block's header carries, in `state_digest`, the digest of the previous checkpoint's state; other headers have
none. The header's own version selects the digest. The rows are defined in `state.proto` and `chain.proto`, and their keys in
`Table`. No digest covers the effect feed, which is derived from events.

### Version 4

```
digest = H(16, the lanes of the live state ‖ the lanes of the history)
```

Both are sums as in version 2. The first checkpoint header of version 4 still has version 2's digest, since it describes the checkpoint before it.

| Sum | Rows | Entries |
| --- | --- | --- |
| Live state | The tables that a start loads, the chain state and the federation | Each row, with its key |
| History | Retired rounds and participations, full pages and chunks of pledges, energy days | As in version 2 |
| | A pack of names or decided rounds, which starts with the key `0x3F ‖ 0x00 ‖ u64(height) ‖ u64(index)` | The whole pack, with the key `0x3F` |
| | A pack of an earlier version | As in version 2 |

### Version 2

The digest is a function of the state alone, so `StateSum` can
compute it from a copy of a store. It is the multiset hash LtHash16 of the state's entries:

```
expand(key, value) = the first 2,048 bytes of the AES-256-CTR key stream of the key H(15, sized(key) ‖ value),
                     from a zero counter, as 1,024 little-endian 16-bit lanes
digest             = H(16, the lanewise sum of all expansions modulo 65,536)
```

| Entry | Key | Value |
| --- | --- | --- |
| A round at its home | `0x0B ‖ round_id` | `RoundRow` without `partial_chunk` |
| Its accepted pledges, 32 at a time | `0x0D ‖ round_id ‖ 0x00 ‖ u64(index of the first)` | Field 1 for each: `AcceptedPledgeEncoding` |
| A round at a participant | `0x08 ‖ round_id` | `ParticipationRow` without `last_page` |
| Its own pledges, 32 at a time | `0x0A ‖ round_id ‖ 0x00 ‖ u64(index of the first)` | Field 1 for each: `PledgeEncoding` |
| A pledge name, a decided round, and any other row of a table | Its key | Its row |
| The chain state and the federation | `0x40`, `0x41` | `StoredChainState`, `Federation` |

The entries do not show how the store divides them into pages and packs, nor whether a round is live or retired.

### Version 1

The digest chains the rows that changed since the previous checkpoint:

```
H(10, previous digest ‖ u64(height) ‖ row ‖ row ‖ ...)      ascending by key, as unsigned bytes
row = sized(key) ‖ sized(value)                             or sized(key) ‖ u32(0xFFFFFFFF) for a deletion
```

The digest before the first checkpoint is `ZERO`.

Pledge names and the order of decided rounds are written once and are small, so they are *packed*: the new entries, in the
order in which they were made, fill rows of up to 4,096 bytes, and a larger entry has a row of its own. The key of such a
row is `u8(table) ‖ u8(0) ‖ u64(index in this checkpoint)`. An entry is `u8(key length) ‖ key ‖ sized(value)`.
