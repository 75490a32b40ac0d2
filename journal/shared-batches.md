# Shared batches

**Problem.** A round's outcome has the same summary for its whole audience, and each copy was salted, hashed and archived for one stream. At a common deadline of 12,500 rounds and 60 organizations, the busiest home
decides 2,618 rounds, and so sealed about 154,000 copies. Released SDKs and the OpenADR adapter accept only a receipt of an `Outcome` with the round's name, so the summaries could not move into a new structure.

**Decision.** From rules version 6, one batch can be appended to several streams. It has one seed and one Merkle tree, and each stream's chain hash covers its digest as it covers any other. The fold calls `Streams.sendShared`,
which means "send each message to each receiver now". Whether that shares or copies changes no sequence number, so no rule depends on batch boundaries, and `Delivery` is unchanged.

## What it gains by itself

`Outbox.append` for 59 streams, each with one private message and `n` summaries of about 29 bytes. The times are medians of one thread's CPU time, on a busy shared machine, in one run. The sizes are those of the block's batches before LZ4.

| `n` | Sealing, copied → shared, ms | Archive, copied → shared, bytes |
| --- | --- | --- |
| 1 | 0.11 → 0.20 | 9,381 → 10,940 |
| 4 | 0.15 → 0.12 | 14,278 → 11,022 |
| 8 | 0.22 → 0.13 | 20,650 → 11,131 |
| 2,618 | 37.8 → 0.77 | 4,576,512 → 88,349 |
| 10,472 | 166 → 3.1 | 18,505,940 → 324,441 |

So fewer than 4 messages are copied. A stream gets at most 32 batches in a block, and copies after that, because a receipt lists every later digest of its slice. Each receiver still hashes and stores its own copy once.

## Options

| Question | Option | Result |
| --- | --- | --- |
| Position | One shared batch before the block's private one | Built first, and replaced. A summary would precede the announcement or acceptance of its own block, a private message's sequence number would be unknown until the block ends, and only one audience could share |
| | **At the stream's current position** | A flush before a round's next message is one call |
| Memory and transfer | `ArchivedBlock` refers to a list of shared batches | Every reader would have to expand it |
| | **`ArchivedBlock` has every copy, and only the archive's record omits them** | No reader changed, and the copies share their bytes in memory. A block that is sent to a replica or a backup is still as large as in version 5: 4.6 MB for the gate above |
| Proof of an owner's part | One message for all of a peer's rounds | No hash for each round and owner. But a participant's bundle would have to disclose all those rounds, or rest on a later confirmation, which a lost home never sends |
| | The same, encrypted under a key for each round | The keys need a commitment, and whoever has one round's key and another round's bundle can read it |
| | Every pledge's disposition in the shared batch | With two owners, each learns the other's outcome |
| | **One `closure_entry` leaf for each round and owner** | About 0.25 µs a leaf at each side, outside the fold: an estimated 14 ms at the busiest home for 12,500 rounds, and 55 ms for 50,000. A malformed entry harms one round |

A part that can be disclosed alone needs one hiding commitment of its own. That cost can be moved behind the effects, at the price of a gap while the home is lost, but not removed.

## Wrong guesses

- **"The header covers every batch, because the chain hash does."** It covers each stream's head, and the first batch states its own start. A test that removed a shared batch from an archived block still verified. A receiver was safe, because it sees a gap,
  but a replica that repaired its archive from such a copy could never have served that stream. A second seed for the batch after a shared one closed the gap only while every stream ended with a private batch. The fix is one more leaf of `streams_root`,
  over the heads after all earlier batches. It exists only if a stream has several, so older blocks keep their bytes, and verifiers of receipts never read it.
- **"A participant's bundle is as strong as before."** It is for an owner: the entry's count of dispositions exposes an omitted acceptance, and an omitted entry contradicts the acceptances. But a bundle from which *all* pledges and the entry are removed equals
  that of a member without pledges. In version 5 that member's own `Outcome` proved the absence. Such a bundle now counts as unsettled, and says what it cannot prove. The home's bundle proves it. A leaf for each bystander would cost again what sharing saves.

## Tests

`SharedBatchTest`, `SharedBatchCopiesTest`, `ClosureBundleTest` and `ClosureCheckerTest`. Sharing needs 4 rounds of one home, audience and deadline, so 30% of the simulation's cohorts now get such a group.
600 simulated runs passed, half of them from version 6 and most of the others with an upgrade. 408 of their blocks had a shared batch.
The simulation catches a skipped shared batch within 10 seeds. It does not catch summaries that wait for the block's end: no round of 300 seeds sent a message in its decision's block after the decision. `ClosureTest` does, with a cancellation before a retirement.
`tools/upgrade-check/check_old_clients.py` passed with release 0.5.0: both SDKs verified 10 rounds each, of which 8 had receipts from a shared batch, the adapter dispatched 8 effects, and an organization of 0.5.0 took part as an owner and as a home.
