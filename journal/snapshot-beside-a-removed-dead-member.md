# One machine snapshot sufficed for a second history

**Found by** a model that tested membership changes on real processes.

**Symptom.** Replica 3 died, and replicas 1 to 3 were replaced by 4 to 6. Later replica 3 booted with its untouched disk, replica 2 returned from a
snapshot of its machine, and replica 1 was installed again. They became ready in epoch 0, and aborted a round that the current members had finalized.
The manual excepted only an epoch with at least half of its members on snapshots.

**Cause.** The disk of a member that died before its removal is a snapshot of that instant. Two of three disks were kept, which ends a recovery.

**Why a fix has a price.** Take a second run that is the same until the snapshot and the death. Replica 2 loses power at the instant of the snapshot,
nobody is replaced, and the machine of replica 1 is destroyed and installed again. The three then start with the same bytes as in the first run, and
receive the same messages. So both runs continue, or both wait. The first response was to let both continue and to weaken the manual. They now wait.

| Option (reasoning; the last was built) | Verdict |
| --- | --- |
| The current members dial every former address for ever | Does nothing in a partition, and those addresses may belong to others by then |
| Ask another organization before serving | There may be none, and an organization must serve while the others are down |
| Wait for an operator beside any empty disk | Needless: the record beside the keys knows of each replacement |
| **Wait for an operator beside a machine without a record** | Chosen |

**Fix.** Every voter has written a membership record. An answer says if its sender has neither a record nor a log, and the answers of all voters then end no
recovery. A recovered majority still does, and so does `declare-disk-intact` for the reinstalled replica.

**Cost.** One declaration if a machine is installed again while no majority is ready, as after a power loss that destroys it. Three existing tests and the
simulated operator now make that declaration. A replica of an earlier release neither reports a new machine nor waits for one.

**What remains.** Replica 1 can return from a snapshot too. The three machines are then exactly those that a power loss would have left, and a power loss must
need no operator. So no release can refuse it, and the rules of 0.2.0 do not. The disk of a member that has been down since is a snapshot of that instant.

**A record from a backup.** One snapshot also sufficed if the new machine got its configuration directory, with `membership/`, from a backup. A model that tested the fix
showed that on real processes, in 2 runs of 2: the former members answered 404 for an acknowledged resource, and acknowledged another version 1 of it.

I had believed that such a machine equals one whose data directory was erased, so that only a wait beside every empty disk would refuse it. Its files are equal, but their inodes are not. The directory now has an empty file,
whose inode number and birth time the record names. A record that names others counts as absent, so the group waits as beside any reinstalled machine.

| Rejected (by reasoning) | Why |
| --- | --- |
| Wait beside every empty disk | A power loss that erases one data directory would need an operator |
| The file's change time | `chown` changes it, and some container runtimes run that at each start |
| Also distrust a copy beside a kept data directory | Moving a stopped group to other hosts would need a declaration for each replica |

A record of 0.4.0 names no file until its replica has recovered once under this release. A snapshot of the volume keeps the inode, as does a backup that is written over the existing files.

**Tests.** `ReinstalledMachineTest` has a member that was down and one that was cut off, and both fork without the fix.
`beginsNoHistoryWithASnapshotAndAMembershipRecordFromABackup` and `ProcessEnvironmentTest.keepsTheHostDirectoryIdUntilItsFilesAreRestoredFromACopy` cover the backup.
The cases of `MachineSnapshotKnownIssueTest`, which all equal a power loss, are expected failures.
