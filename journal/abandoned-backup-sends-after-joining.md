# An abandoned backup sent its messages once it had the group's term

**Found by** a model that tested the [fix for abandoned backups](abandoned-backup-blames-the-group.md), by reading it. The simulation confirmed it.

**Symptom.** A backup from before a site recovery was restored into one replica while the other two restarted. The peer accepted an abandoned message from it before it halted.

**Cause.** A replica without a Raft term sends nothing, and neither does one that hears a member that has caught up. But joining gives a replica the group's term, before its archive is compared.
If all members start together, none has caught up by then.

**Fix.** The term that the disk had at the start decides.

**Test.** `SiteRecoveryTest.sendsNoMessageOfAnAbandonedBackupWhileTheOtherMembersStart`. The group must have more blocks than the backup: otherwise no replica joins.

**Cost** (argued). A replica that starts with an empty disk sends no message before it has caught up, even if no other member has.

## Four more ways to send abandoned messages

**Found by** a model that read the fix (the first two), and one that reproduced them in the simulation (the others). In each case the peer accepted a message of an abandoned block. None was run on real processes.

| Trigger | Cause | Fix |
| --- | --- | --- |
| The backup has joined and halted, and is started again | Its disk kept the group's term | A term counts as none if a site recovery lies between the disk's last block and that term |
| A second recovery uses a backup from before the first. A host that was lost between them starts beside a leaderless member | Both recoveries added 2^20 to the same term, so the member seemed only [behind](restarted-replica-withholds-outcome.md) | The member reports the time of its last block. Block time never decreases, so a later block at a lower height belongs to another history |
| The same host starts together with the members | Its term was the highest. It won the election, and the members waited for its log for ever | A recovery also adds one term for each second since its last block, up to 2^18. So the second outranks the first and its elections |
| A lost host has heard of the recovery from a member that has not caught up | The handshake's finding stopped it from joining, but not from sending | Its term then counts as none |

**Tests.** In `SiteRecoveryTest`, in that order: `sendsNoMessageOfAnAbandonedBackupThatStartsAgainAfterItsHalt`, `sendsNoMessageOfAHostThatWasLostBetweenTwoRecoveriesBesideALeaderlessMember`,
`electsNoHostThatWasLostBetweenTwoRecoveries` and `sendsNoMessageOfALostHostThatHasHeardOfTheRecovery`.

**Cost** (argued). Up to 8 bytes in the report of a replica that has no leader or has not caught up, and one block read at each start after a site recovery. A member that restarts between a recovery and
its first block sends no message until it has caught up.

**What remains.** Every disk that knew of the first recovery is lost, and the peers have received nothing since, or they would refuse the second. So only a clock can tell the two apart.
Rotating the keys, as the procedure says, sends every peer such a block.

| Fault | Expected failure in `SiteRecoveryTest` |
| --- | --- |
| The terms are still equal if the second recovery's clock is behind, or both started from a block that was over 3 days old | `electsAHostThatWasLostBetweenTwoRecoveriesIfTheSecondHadAWrongClock` |
| Both recoveries give feed cursors the same prefix, so a cursor from between them skips effects | `skipsAnEffectAfterACursorFromBetweenTwoRecoveries` |
| A lost host that hears no member sends its messages. It has the same disk and inputs as a lone survivor, which must deliver a certified outcome | `sendsAnAbandonedMessageOfALostHostThatHearsNoMember` |

**Rejected** (by reasoning). A cursor prefix from the clock: a term has 31 bits, and release 0.4.0 divides it by 2^20, which leaves 2,047 prefixes. A marker file for a restored backup: the last block's term gives the same answer without a new file.
