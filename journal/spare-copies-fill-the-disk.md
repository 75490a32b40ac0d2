# Spare copies and undo logs for a dead member filled the disks

**Found by** a model that reviewed the journal, by reading.

**Symptom.** While a member was down or never ended its copy, the others' spare copies and undo logs grew, and a full disk halted them. One fault, which the group tolerates,
so became an outage of the whole organization, up to twice as early as the archive alone would have caused it.

**A first change only gave notice:** `spare_bytes` in the status, the alert `TrothSpareCopiesFillDisk`, and a log line. It argued that no bound exists, because a block that a member lacks
has either a spare copy, which takes space, or none. That is true, but the two risks are not alike. Without a spare copy, a loss needs a lost disk and a damaged record on the other, while the third member is absent.
The halt needs only time, and it hits both remaining replicas together.

**Fix.** Both are bounded by the space that is still free, so they shrink as the archive grows, and are gone when the disk is full.

| Data | Bound | Beyond it |
| --- | --- | --- |
| Spare copies | The free space | No copy is added. The archive's blocks of the oldest file are read from the device, and the file is deleted only if all are intact. A damaged one is first repaired from it |
| Undo logs | Half of the free space, because the deletion writes tombstones | The oldest is deleted. It holds only outdated values, and its reader begins another transfer |

An undo log's header now has its size, so that a restart need not scan it. Release 0.4.0 reads only the header's first 8 bytes.

| Rejected | Why |
| --- | --- |
| A fixed size, or a fixed reserve of 4 GiB | [Both were tried](unnoticed-archive-damage.md). The first drops copies beside terabytes of free space. The second leaves a small volume without any, and both deleted unverified |
| Refuse writes | It stops the organization earlier, and the removal of the dead member is a write |

**Cost.** If archive and copies grow alike, deletion begins when each has a third of the space that was free at the outage's start; the halt came at half. From then on the oldest
missed blocks have two copies in the group, not four, and the archive is read once more. A transfer that needs longer than the sources' space allows never ends, where it halted them.
A file with a block that no copy can repair stays, with every later file.

**Tests.** `SpareBlockCopierTest.addsNoCopiesBeyondTheFreeSpaceAndResumesWhenThereIsMore`, `deletesCopiesForSpaceOnlyAfterTheArchiveHasReturnedTheirBlocks` and
`keepsTheOnlyIntactCopyHoweverLittleSpaceIsFree`, and `RetainedSnapshotsTest`. They replace a case that required 2 GiB of copies beside 1 MiB of free space. A simulated disk has no size, so no schedule reaches the bounds.

On processes, with `spare-blocks` on volumes of 16 MiB and one member down, a second replica halted after 156 large puts. With the fix both served 400, one deleted 7 files, and the member caught up.
The undo log's bound has not run on processes.
