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
