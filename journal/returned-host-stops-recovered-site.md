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

**What remains** (by reading). The height still counts if the disk is a restored backup, which has no term, or was lost between two recoveries from one state. If the lost host halts or stops before a member has heard it, that member
waits for it or for a declaration, as beside any dead replica.
