# No scrub read the state store

**Found by** a model that tested state transfers on real processes.

**Symptom.** Two replicas each had one inverted bit in an old row. The scrub passed, and the third disk was erased. The copy read those rows, both sources exited, and all
three executed the history from block 1.

**Cause.** The scrub dates from when a replacement copied only blocks.

**Fix.** Each pass verifies the checksums of every live table file, with direct reads and a reader beside the open database. It pauses after each file in proportion to its size.
A replica with a damaged file is not ready and counts as incomplete, but goes on serving.

| Option (reasoning) | Verdict |
| --- | --- |
| `RocksDB.verifyChecksum` | One call for the whole store, with no pacing or progress, during which the store cannot be closed |
| Iterate over the rows | The block cache and the page cache hide a damaged device |
| Halt and rebuild, as a failed read does | One scrub would halt both damaged replicas at once, which is the outage that it should prevent |

**Tests.** `RocksStateStoreTest.verifiesTableFilesWithoutDiscardingTheDatabase` and `ArchiveScrubTest.reportsADamagedStateFileUntilAPassFindsNone`. The process script passed 1 of 1.

**Cost** (argued). A scrub also reads the state store, on its own executor. `scrubbed_state_bytes` shows the progress; the command of 0.4.0 rejects a status with that field, so its scrub fails against an upgraded replica (seen on processes). The command is upgraded first.

**What remains.** RocksDB's write-ahead log and manifest are not verified. Only a start reads them, and a transfer does not.
