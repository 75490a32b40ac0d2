# A lost host that started again stopped the recovered organization

**Found by** a model that tested the operator's tools, on processes (2 of 2 runs).

**Symptom.** A site recovery had abandoned 600 blocks, and the lost hosts ran for 24 s on their old disks. They never joined, as promised. But the recovered replicas refused writes
("catching up: certified_height=15 committed_height=607"), and their peer saw them as unreachable even after the lost hosts were off.

**Cause.** Every replica reports its certified height to its group, also one that has not joined. The greatest report decided whether a replica serves clients, and whether it tells peers that it is current.
The second maximum never expired.

**Fix.** A report says whether its sender has caught up since its start, which proves that its blocks are the group's. A replica that has caught up counts only such reports.
One that has not counts all, because the check of a disk declaration needs the heights of replicas that still wait. Every height expires after 5 s, which also limits the harm of a host with release 0.4.0: it omits the field.

**Rejected** (by reasoning): silencing a host once it knows that it has missed a recovery. It learns that from an answer, and in the tester's runs no connection to it worked.

**Test.** `SiteRecoveryTest.servesBesideALostHostThatStartsAgainWithManyAbandonedBlocks`.

**Cost.** One field in the report.

## After a restart of the group

**Found by** a model that read the code. A model that tested site recovery confirmed it on processes.

**Symptom.** All members started together, one of them on a lost host with 423 blocks. The recovered log had 34. A member that had heard the lost host never joined, even after that host had stopped.
It refused `declare-disk-intact`, and advised declaring the abandoned disk first.

**Cause.** The recovery handshake requires a log that has every certified block of every answer, and counted the abandoned blocks.

**Fix.** An answer's certified height does not count if a site recovery lies between its term and the last entry of the most recent log. That log has every earlier block that was not abandoned.
The lost host then counts like one with fewer blocks.

**Test.** `SiteRecoveryTest.servesAfterAGroupRestartBesideALostHostWithMoreBlocks`.

**What remains.** The height still counts in two cases, because no term shows that the blocks were abandoned. The members wait, and a declaration's refusal advises declaring the abandoned disk. Neither has had an attempt at a fix.

| The disk with more blocks | Result in the simulator | Test in `SiteRecoveryTest` |
| --- | --- | --- |
| A restored backup, which has no term | The group serves once that data directory is erased | `waitsAfterAGroupRestartBesideAnAbandonedBackupWithMoreBlocks` |
| A host that was lost between two recoveries from one state | It also sends its abandoned messages. Once it is erased, the peer's certificate halts the members | `waitsAfterAGroupRestartBesideAHostThatWasLostBetweenTwoRecoveriesAndSendsItsMessages` |

If the lost host halts or stops before a member has heard it, that member waits for it or for a declaration, as beside any dead replica (by reading).

## A lost host counted as a kept disk

**Found by** a model that tested the previous fix. Both faults already occurred if the lost host had fewer blocks than the recovered log. That fix extended them to one with more.

**Symptoms.** After a site recovery, all three members start together: the survivor, a lost host and an empty disk.

1. The survivor and the empty disk joined without an operator, and lost a write that only the two temporary hosts had acknowledged.
2. If the empty disk was on a new machine, a second `recover-site` passed. The lost host then sent its abandoned messages, and the peer's certificate halted the members.

**Causes.** The lost host answers that it has kept its disk, so the handshake counted only one lost disk of three. And `recover-site` declares the disk of every process that has answered, which ends a lost host's refusal to join.

**Fix.** The same comparison of terms now also counts that answer as a lost disk, and makes `recover-site` refuse until that data directory is moved away.

**Tests.** `SiteRecoveryTest.countsALostHostAsALostDisk` and `refusesASecondRecoveryUntilALostHostIsErased`, each with fewer and with more blocks.
On processes, the first symptom occurred before the fix. After it, the members waited, and `recover-site` refused until the directory was erased. The second symptom was shown only in the simulator.

**Cost.** Such a group now waits for an operator. **What remains**: if no log that answers has an entry from after the recovery, the comparison cannot detect the lost host.

## A lost host beside a later backup

**Found by** a model that tested the previous fix. It is open, and also occurs without that fix.

**Symptom.** After a site recovery, every disk is lost. One member starts on a backup from after the recovery, one empty, and one on a lost host with more blocks than the backup.
`recover-site` refuses the backup, because the lost host "has a more recent log. Run the command for that replica". That command succeeds and continues the abandoned history, and the two other members halt as diverged.
That was shown on processes, with one organization. With the lost host erased first, the group recovered and had the backup's write.

**Cause.** A restored backup answers without a term, so no answer shows the recovery. No fix has been attempted. The handshake would need the term of the backup's last block.

**Test.** `SiteRecoveryTest.advisesASecondRecoveryFromALostHostBesideABackupFromAfterTheFirst` is an expected-failure test of the advice.
