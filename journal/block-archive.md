# The block archive

## Problem

The archive is never pruned, must open in a time that does not grow with history, and has to survive two kinds of damage
that look the same on disk. Power loss tears unsynced writes, in any order, so a torn record may be followed by intact
ones. Corruption damages a record that was durable. The first must be truncated. Truncating at the second would discard
every good block after it, and could leave the archive shorter than the stored checkpoint.

## Options (reasoning; only the chosen ones were built)

| Question | Option | Why or why not |
| --- | --- | --- |
| Torn or corrupt? | Truncate at the first bad record | Loses durable blocks after one flipped bit |
| | Never truncate; repair every hole from peers | After a whole organization loses power, no peer may have the block |
| | A separate file with the synced height | A second fsync on each sync |
| | **Each record carries the height that was durable when it was written** | Eight bytes, and no further I/O |
| Segment boundaries | By size | A missing file leaves its range of heights unknown, and a repair has no file to go to |
| | **By height, 16,384 each** | The file name follows from the height. Sizes vary with load |
| Finding a block | Scan the segment's headers | Up to 16,384 reads for one block, and an export reads hundreds of blocks |
| | A checksummed, synced index | A second structure that can be torn or corrupt |
| | **An unsynced index of hints** | The record's header confirms the hint; a wrong one costs a scan |
| Repair | In place | The replacement can have another size, because replicas hold different signatures |
| | **Append; the last record of a height counts** | Also recreates a missing segment |

One case stays ambiguous: damage to the last synced records, with no later record to vouch for them. They are truncated.
The replica knows from its checkpoint that they existed, raises the height with `advanceTo`, and repairs them from peers.

A header's checksum covers its position in the file, so that a scan past a damaged region does not mistake a copy of a
header inside a payload for a record.

Small blocks now share a record, so damage costs more than one block; see [block-cost.md](block-cost.md#small-blocks).

## Evidence

- The tests cut the tail at every seventh byte, corrupt every byte of a synced record in turn, and delete, truncate and
  corrupt segments and indexes. Corruption costs exactly the block that holds the byte.
- Jazzer ran 16,714 mutated segment files in one minute on a saturated machine, and found nothing. That is a short run.
- Four organizations, 319,901 pledges at 5,000 a second, rounds of 300: one replica of each organization stored 211 MB in
  all, or 660 bytes a pledge for both of its sides. LZ4 took the busiest archive from 191 MB to 85 MB. The benchmark's own
  `stored_bytes_per_pledge` for that run was 1,116.

## A corrupt backup looked complete

A backup run synced once, at its end, so each of its records stored the synced height from before the run. Corruption in any of
those in the last segment read as a torn tail. With four bytes overwritten in a backup of 7 blocks, `audit replay` printed
`VALID` for 2 blocks and `backup restore` restored 2, both with exit status 0.

A run now also syncs before its last block, so the archive alone exposes corruption in the earlier ones. No record can expose
the loss of the last one, or of the last segment file, so `backup.json` stores the height too.

## Behavior in release 0.4.0

The state is in RocksDB. Pledge names, which are kept for ever, are packed about 90 to a row. Memory-mapped files of their
sorted hashes, `packs-*`, find the row. A start rebuilds any of these files that is missing.

The archive is written and synced every 250 ms, and before each checkpoint. The Raft log keeps a block until then, and a replica
whose log lacks an unsynced block is not ready. A block that ends a key epoch is synced before it is published. A start, a scrub and
a repair read the archive with direct I/O, where the file system has it, because the page cache hides failed syncs and damage.

Memory holds open rounds and live escrow. A quarter of the free heap caches settled rounds until their warnings are due. A restart loads the checkpoint, re-executes the archive's tail and then
the log's, compares each header with its certificate, and replaces a stored block that differs from the result. A replica that is further behind than the log reaches fetches
blocks from the other replicas' archives, and one that lacks most of the history [installs their state](../docs/architecture.md#state-transfer). A damaged archive block is fetched the same way, in chunks whose size follows the link's speed.
If no replica has its certificate, the damaged replica checks the header against its own hash chain, and signs it again for one that has executed the block.
If a block is still missing after 30 s and a Raft log has its inputs, the replica executes its history again in the background, in `scratch-state`.
A majority signs a rebuilt block again. If none does, its key epoch has ended and rules version 4 is active, it gets a certificate that links its header to the next intact one. A replica whose header differs
from a certified one halts. A process has no shutdown path: every stop is a crash, so recovery is exercised on every start.

## The format

[formats.md](../docs/formats.md#archives) specifies it.
