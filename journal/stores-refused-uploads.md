# Nothing was offloaded to a locked bucket, or by replicas with other user ids

**Found by** a model that tried faults reported for similar systems, on real processes and a mock bucket.

| Symptom | Cause | Fix | Test in `HistoryStoresTest` |
| --- | --- | --- | --- |
| A bucket with a default Object Lock retention refused every upload | The upload had no checksum header | It has `Content-MD5`. No real bucket with Object Lock was tried | `sendsTheChecksumThatABucketWithObjectLockRequires` |
| Only the first writer could use a shared directory | The unit's umask is 0077 | If the store's root is group-writable, its group gets access to each new file and subdirectory | `givesTheGroupOfAGroupWritableDirectoryAccessToItsObjects` |
| The unit did not start while a store's volume was missing | The manual put a path on that volume in `ReadWritePaths` | The manual names the mount point's parent. This was not run | None |

The process scripts of the first two passed, 1 of 1 each. The group is set explicitly, because a change of mode clears a directory's set-group-id bit, and the unit may not set it. Files that release 0.4.0 wrote keep their modes.

**Cost.** One MD5 and one copy of each uploaded chunk, and a few `stat` calls for each file.

**Still open.** A replica with a write in a frozen mount cannot exit, because the kernel keeps that thread. Only a separate process for the stores would help, and none was built.
