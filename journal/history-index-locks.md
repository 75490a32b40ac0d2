# The history index after a kill, beside a pager, a shorter archive or a hardened host

**Found by** models that tested the audit commands and the host's environment on real processes.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a killed `history update`, every query failed with "Hot journal needs to be rolled back" | A read-only connection cannot roll a journal back | Queries open the file for writing where they may, with `PRAGMA query_only` | `HistoryIndexTest.readsAnIndexWhoseUpdateWasKilled` |
| `history pledges \| less` made an update fail after 30 s | The query held its read lock while it printed | A query buffers its result, closes the index and then prints. An update waits 30 minutes for a running query | `HistoryCommandTest.holdsNoLockWhileItsReaderPauses` |
| An intact archive that was one block behind the index was `INVALID` | It was reported as a failed verification | The command says that the index is ahead, and that nothing has changed | `HistoryIndexTest.callsNoShorterArchiveInvalid` |
| Every `history` command failed if the temporary directory was read-only or had `noexec` | The driver extracted its library there | The build installs it beside the jars | `LauncherTest.loadsSqlitesLibraryFromTheRelease` |

SQLite's write-ahead log would fix the first two at once. It was not used, because a reader then needs to create files beside the index, so a copy on read-only storage would stop working.

The first version of that message had the label `INVALID_ARGUMENT`, which a search for the verdict `INVALID` still matched, so it now has none.
The shorter archive still gets exit status 1. The index keeps only its last header, so it cannot tell a shorter archive of its own history from one of another, and exit status 0 would claim that it had.

**Cost.** A query prints nothing until it is complete, and a result above 64 MiB needs a writable temporary directory. A user who may not write the index still cannot read it between a killed update and the next one.
