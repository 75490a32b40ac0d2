# A truncated name index or a missing RocksDB file halted a replica

## Found

A model that tested damaged files truncated the name index of a running replica, and deleted the `MANIFEST` of a stopped one. Both halted,
although the manual says that this data is rebuilt.

## Cause

Only a failed checksum and RocksDB's `Corruption` status led to a rebuild. A fault in a mapping arrives as an `InternalError`, and
RocksDB reports a missing file as an I/O error.

## Fix

The index treats the `InternalError` as a corrupt line. The JVM throws it some time after the load, so a failed checksum is followed by a native
call inside the `try` block. Positional reads would need no such care, but cost a system call for each key and file.

Every RocksDB failure now causes a rebuild, except a failed write, a lock, a permission or a resource limit. Most of those have no status
code, so the message decides. A wrong guess costs one rebuild, and the limit of one a day stays.

## Failed syncs

Neither store needed a change. RocksDB replaces its write-ahead log and its `MANIFEST` with new files when it opens, which
`replacesItsLogAndManifestWhenItOpens` now pins. An index file gets its durable name only after its sync, and a start deletes the others.

## Tests

`PackedKeysTest.rebuildsAFileThatIsTruncatedWhileItIsMapped`, `RocksStateStoreTest.discardsADatabaseWithAMissingFile` and `keepsADatabaseThatIsOnlyLocked`.
