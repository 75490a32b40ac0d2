# One member's abandoned blocks halted a correctly restored replica

**Found by** a model that tested the [check of restored archives](restored-abandoned-blocks.md), by reading it, and then on real processes.

**Symptom.** Release 0.4.0 had restored a backup from before a site recovery into one replica. Another replica was then restored from a correct backup, and
halted with "different blocks at height=39". The message told the operator to discard the correct data. Without the first restore, it became ready.

**Cause.** `InitialArchiveCheck` took the first certificate that any member sent as the group's, although the member's archive can be wrong in the same way.
By reading, two replicas of five that were restored from one wrong backup would also have confirmed each other.

**Fix.** Where the Raft log lacks the block, a majority of the voters decides. The replica counts for its own block. Without a majority either way, it
goes on asking, and neither installs a checkpoint nor serves on that evidence.

**Test.** `HistoryLinkTest.aCorrectBackupIsAcceptedAlthoughOneOtherReplicaHasAForeignBlock`. No test has a group of five.

**Cost** (argued). A group of four or five needs two answers instead of one. A wrong archive in a group of three halts at this check only once both others have answered.

A state transfer has since needed [a stricter quorum](abandoned-backup-confirmed.md).
