# A replica without its archive waited for every block before a key change

**Found by** a model that tested replication and storage on real processes.

**Symptom.** After a key rotation, a replica that had lost archive segments neither served nor signed until the repair, which ascends, reached the rotation's block.

**Cause.** A block that a read needs was fetched first only if a state transfer had skipped it.

**Fix.** Any block that is known to be missing is fetched first when a read needs it. That also covers receipts, bundles and a peer's backlog.

**Test.** `RepairOrderTest`. The process script passed 1 of 1. No cost is known.
