# An interrupted restore could not be repeated

A model that tested the operator's tools sent SIGTERM to `backup restore`. The repeat failed because the data directory was not empty, and the replay's
scratch store stayed there for good.

**Cause.** Nothing distinguished a partial restore from a replica's data.

**Fix.** The scratch store is in `restore-state`, which is created before the archive and deleted last. A restore starts again if the directory holds only
that, the archive and the lock. A replica writes `owner.json` at its first start, so its data never qualifies. That start also deletes `restore-state`.

**Tests.** `ReleasedBackupTest.repeatsOnlyAnInterruptedRestore` and `ReplicaFilesTest.deletesTheStateOfAnInterruptedRestore` fail without the fix. The tester's
script first passed for a wrong reason: it waited for the store at its old path, and interrupted nothing. With the new path it interrupts the restore, and passes.

**Cost.** A repeat begins at the first block.

**After a write error.** A model that tested this fix ran a restore under a file size limit. The failed restore deleted `restore-state` and left its
partial archive, so the repeat was refused. Only a successful restore deletes that directory now. `ReleasedBackupTest.repeatsARestoreAfterAnIoError`
fails without that.
