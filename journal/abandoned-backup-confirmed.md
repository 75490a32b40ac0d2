# A replica with abandoned blocks confirms another's abandoned backup

**Found by** a model that tested the [majority check of a restored archive](correct-backup-halted.md) on real processes, in 2 of 2 runs. Its control passed.

**Symptom.** In a group of three, release 0.4.0 had restored a backup from before a site recovery into one replica. The same backup was then restored into a second, with the current code.
That replica did not halt. It never became ready, but it voted and served the abandoned blocks.

**Cause.** A majority decides whether a restored archive belongs to the group's history. In a group of three, the restored replica and the one that was already wrong are a majority.
The first version of the check trusted one answer, and halted here if it happened to ask the correct member first. It also halted correct backups, so it was not restored.

**Still open.** No fix was tried. One candidate: after any differing answer, refuse the state transfer and execute the blocks, so that the hash chain decides.
A scrub after the upgrade finds the first replica's abandoned blocks, before a second restore can meet them.

**Test.** `SiteRecoveryTest.servesAnAbandonedBackupThatOneOtherReplicaConfirms` passes while the fault exists. It rewrites one member's answer, and not its archive.
