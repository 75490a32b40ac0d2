# A restart forgot what a scrub had found

Found by a model that tested the operator's tools, by reading.

A damaged state store and a broken link in the archive were only in memory. After a restart, the replica was ready and counted as a complete copy until the next pass reached the damage, 10 minutes or more later. It could also offload the blocks before a broken link.

Both findings are now empty files beside the archive: `unlinked-N` and `state-damaged`. A start restores them, and begins a pass at once. The pass that no longer finds the damage deletes the file.

Tests: `HistoryLinkTest.aScrubReportsTheBrokenLinkAndReplacesNothing` and `ArchiveScrubTest.reportsADamagedStateFileUntilAPassFindsNone` restart the replica.

Cost, argued: one more directory listing at a start. A replica whose state store was rebuilt in place is not ready until that pass ends.

## The marker outlasted the damage

A model that tested this fix found that `unlinked-N` could keep an intact replica unready for ever. A scrub compares no link inside one record, and so never deleted the marker if blocks N - 1 and N had come to share one,
as in a segment file copied from another replica. A repair writes one record for each block, and the documented replacement of the disk removes the marker, so neither was affected.
A start with that marker also waited 10 minutes for its first pass.

A link inside a record now counts as intact, and the pass begins at once. `HistoryLinkTest.aRestartForgetsTheBrokenLinkOnceTheArchiveFileIsReplaced` shows it.
