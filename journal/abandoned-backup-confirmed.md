# A replica with abandoned blocks confirms another's abandoned backup

**Found by** a model that tested the [majority check of a restored archive](correct-backup-halted.md) on real processes, in 2 of 2 runs. Its control passed.

**Symptom.** In a group of three, release 0.4.0 had restored a backup from before a site recovery into one replica. The same backup was then restored into a second, with the current code.
That replica did not halt. It never became ready, but it voted and served the abandoned blocks.

**Cause.** A majority decides whether a restored archive belongs to the group's history. In a group of three, the restored replica and the one that was already wrong are a majority.
The first version of the check trusted one answer, and halted here if it happened to ask the correct member first. It also halted correct backups, so it was not restored.

**Fix.** A state transfer now needs the same header from a majority of the *other* voters, which in a group of three is both. Otherwise the replica executes its blocks, and the
hash chain decides: a wrong archive halts at the group's next block, and a correct one catches up. Serving keeps the earlier quorum. It is consulted only if the archive ends exactly at the leader's height,
and a group of three must serve beside a dead member.

| Rejected (by reasoning) | Why |
| --- | --- |
| Refuse the transfer after any differing answer | The wrong member can answer first, and the transfer would begin before the other answer |
| Compare the `previous_hash` of the next block | A member with a longer abandoned backup has that block too |

**The same fault in fetched blocks.** The check passed once the replica had executed a block beyond its initial archive, but that block can be an abandoned one that it fetched from the wrong member.
The check now covers the last executed block. A member whose scrub has found a broken link also supplies no earlier block or certificate, except to a repair, which verifies the links itself.
Before that scrub it still does, and the replica that executes those blocks halts.

**Tests.** `SiteRecoveryTest.haltsWithAnAbandonedBackupThatOneOtherReplicaConfirms` rewrites one member's answer, and not its archive.
`HistoryLinkTest.aReplicaWithABrokenLinkSuppliesNoEarlierBlockForExecution`.

**Cost** (argued). A correct backup beside a member with abandoned blocks executes the whole history, until that member's disk is replaced. A transfer that follows executed blocks takes one more round trip.
