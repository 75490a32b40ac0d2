# Overlapping or failed backup runs blocked later ones

**Found by** models that tested operations, durability and inputs.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Two overlapping runs exited with 0, and every later run failed for lack of a key epoch | A run read `backup.json` before it had the lock, and wrote the stale copy back | The lock comes first. A manifest that has already lost its key history gets it back from the blocks |
| After a first run on a full disk, the directory was refused as not empty | The failed write left its temporary file | It is deleted. A killed process cannot do that, so the check also ignores such files |
| A restore refused a new mount point | `lost+found` counted as content | It is ignored wherever an empty directory is required |

**Tests.** `ArchiveBackupTest`. The finders' scenarios of the first two rows pass with real processes.

**Cost.** Rebuilding a lost key history reads the backup once, up to its last change of keys.
