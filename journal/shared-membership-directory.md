# Replicas that share a `membership_directory` halt (open)

A model reproduced this on real processes: of three replicas with one directory, one halted at its first start in both runs.

**Cause.** The record's directory is named by a hash that omits the replica's id, so the replicas write and rename one temporary file.

**No fix was built.** An exclusive lock beside that directory would refuse the second replica with a clear error, and keep the record's path.

**Test.** `ReplicaFilesTest.givesReplicasWithOneMembershipDirectoryTheSameRecord` is an expected failure.
