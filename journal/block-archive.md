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
