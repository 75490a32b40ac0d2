# Spare copies for a dead member filled the disks without notice

**Found by** a model that reviewed the journal, by reading. It is only partly fixed.

**Symptom.** While a member is down or never ends its copy, the others' spare copies and undo logs grow, and a full disk halts them. Nothing showed the copies' size
but a log line below 4 GiB of free space, which is minutes on a busy disk.

**Change.** The status has `spare_bytes`, and `troth replica status` prints it beside the missing copies. `TrothSpareCopiesFillDisk` fires once the copies exceed a tenth of the free space,
and the replica then logs which members they are for. If the archive grows as fast as the copies, five times the outage so far remains at that point. An undo log exists only
for an incomplete member, so copies grow whenever one does, but its own size is not reported.

**Why there is no bound.** A block that a member lacks has either a spare copy, which takes space, or none. [Earlier limits](unnoticed-archive-damage.md) chose none, and left the loss that the copies prevent.
Refusing writes stops the organization earlier. A halt on a full disk loses nothing, so it stays, now with notice.

**Tests.** `SpareCopyTest.reportsTheSizeOfTheCopiesUntilTheMemberHasReturned` and `deploy/alerts-test.yml`. `SpareBlockCopierTest.copiesForADeadMemberOutgrowTheRemainingSpace` shows what is open.
