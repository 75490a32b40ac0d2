# A restart forgot what a scrub had found

Found by a model that tested the operator's tools, by reading.

A damaged state store and a broken link in the archive were only in memory. After a restart, the replica was ready and counted as a complete copy until the next pass reached the damage, 10 minutes or more later. It could also offload the blocks before a broken link.

Both findings are now empty files beside the archive: `unlinked-N` and `state-damaged`. A start restores the first, and begins a pass at once for the second. The pass that no longer finds the damage deletes the file.

Tests: `HistoryLinkTest.aScrubReportsTheBrokenLinkAndReplacesNothing` and `ArchiveScrubTest.reportsADamagedStateFileUntilAPassFindsNone` restart the replica.

Cost, argued: one more directory listing at a start. A replica whose state store was rebuilt in place is not ready until that pass ends.
