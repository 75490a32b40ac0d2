# A site recovery from a backup waited for a removed replica

**Found by** a model that tested recovery on processes. `recover-site` for a restored backup refused at every attempt, and asked for the keys of a replica that the backup's blocks had removed. The manual says to delete those.
It happened if the survivor had missed the removal, or if no log was left and an initial member had ever been replaced.

## Cause

Every voter of the latest log and of the latest membership record had to answer. Neither comes from the archive, and without a log the voters are those of the federation file.

## The fix

If the archive is further than every log, and a silent voter is not in the latest key set, that key set's members must answer instead, and become the voters of the new log.
The command takes effect only once the archive is executed, so the key set is at least that of its last block.

I did not use the members in every recovery from an archive. A member that was added and has not yet voted may have no key backup, and a recovery that succeeds without it would then be refused.

## Cost

None in speed or format. A removed replica that still runs is not asked, and its log is not compared. The peers' confirmation is required as before.

## Still open

A recovery needs every peer's answer, so a peer that is lost too prevents it. `SiteRecoveryTest.refusesBesideAPeerThatIsLostToo` shows that. Skipping such a peer could begin a second history, so I made no attempt.

## Tests

`SiteRecoveryTest.continuesFromABackupWithoutAMemberThatItHasReplaced`, with and without the survivor's log. Both cases fail without the fix.
