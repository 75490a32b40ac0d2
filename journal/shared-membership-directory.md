# Replicas that shared a `membership_directory` halted

A model reproduced this on real processes: of three replicas with one directory, one halted at its first start in both runs.

**Cause.** The record's directory is named by a hash that omits the replica's id, so the replicas wrote and renamed one temporary file.

**Fix.** A replica locks a file beside that directory before it reads, writes or moves the record. A second replica waits 5 s for the lock, and then
exits with 1 and names the cause. The file's name omits the members' addresses, because correcting one moves the record. Replicas of different
organizations have different records and locks, so they can still share a directory.

I rejected adding the replica's id to the hash, because that would move the record of every existing installation.

**Cost.** One empty file, on a file system that must support locks. Replicas that ran with one directory need their own before they upgrade.
Earlier releases take no lock, so the guard does not see them.

**Tests.** `ReplicaFilesTest.refusesToStartWithTheMembershipDirectoryOfARunningReplica` fails without the fix. See also
`usesOneMembershipLockFileForEachOrganizationRegardlessOfAddresses` and `ProcessEnvironmentTest.releasesTheMembershipLockOnClose`.
