# Commands that write the replica's files

**Problem.** `update-ca` through a symbolic link replaced the link, so the replicas kept the dropped CA, with exit status 0. Each replacement also reset the owner and the mode.
A restore by root left files that the replica could not open. By reading: so did `rotate-key`, and `backup create` failed at the chmod of a volume of another user.

| Option | Verdict |
| --- | --- |
| Overwrite in place | Keeps the inode, hard links and bind mounts, but a crash can lose a key |
| Give every new file to its directory's owner | Root would hand a CA key to that user |
| **Rename a copy that has the original's attributes onto the link's target** | Chosen. `Files.copy` ignores a failed chown, so the result is checked |

A rename cannot update other hard links. Refusing all of them would stop a replica after a `cp -al` snapshot, so only files that list trusted CAs are refused.
A new signing key copies the attributes of an existing one.

**Tests.** `ConfigFilesTest`, and `ArchiveBackupTest` when it runs as root.
