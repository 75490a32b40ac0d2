# A scrub passed an archive whose last segment was deleted

**Found by** two models, which tested replication and operations.

**Symptom.** After the newest segment of a running replica was deleted, a scrub logged a repair of each block and reported `INTACT`. The
archive had 0 bytes.

**Cause.** Reads opened the file by name, which created an empty one. Repairs and new blocks went to the open handle of the deleted file, and
nothing read a repair back.

**Fix.** A repair counts only once its record has been read from the device, by the file's name; if that fails, the replica halts. That alone would
still have called new blocks in a deleted file durable. So each sync and each scrub step compares the size of the open file with that of the
named one, and copies the open file back if they differ. Halting was simpler, but closes the handle that holds the blocks, and the same
mistaken command can run on every replica.

**Tests.** `BlockArchiveTest.keepsEveryBlockIfTheOpenSegmentIsDeleted` and `ArchiveDurabilityTest.aScrubRestoresTheDeletedLastSegment` fail without the
comparison. The scenario of the model that tested replication passes with real processes.

**Cost.** One `open` and two `fstat` calls for each sync.
