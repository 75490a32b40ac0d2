# An abandoned backup sent its messages once it had the group's term

**Found by** a model that tested the [fix for abandoned backups](abandoned-backup-blames-the-group.md), by reading it. The simulation confirmed it.

**Symptom.** A backup from before a site recovery was restored into one replica while the other two restarted. The peer accepted an abandoned message from it before it halted.

**Cause.** A replica without a Raft term sends nothing, and neither does one that hears a member that has caught up. But joining gives a replica the group's term, before its archive is compared.
If all members start together, none has caught up by then.

**Fix.** The term that the disk had at the start decides.

**Test.** `SiteRecoveryTest.sendsNoMessageOfAnAbandonedBackupWhileTheOtherMembersStart`. The group must have more blocks than the backup: otherwise no replica joins.

**Cost** (argued). A replica that starts with an empty disk sends no message before it has caught up, even if no other member has.

## What a later reading found

A model read the fix, and ran nothing. It relies on a site recovery raising the term above every lost host's. A second recovery from a backup that precedes the first reaches about the same term
as the first did, so a host that was lost between them can have a higher one. The reader gave this even odds. It is open.
