# A deleted `spare-blocks` directory halted the survivors of one crash

**Found by** a model that tested the [second copies of missed blocks](unnoticed-archive-damage.md), before their release.

**Symptom.** The directory is empty in a healthy group, so a cleanup can remove it. The replicas kept running without it. When one member was then
killed, the other two exited with status 70 within a second.

**Cause.** The directory was created only at start and first used when a member fell behind, which all survivors notice together.

**Fix.** `SpareBlockCopier` creates it again at the tick after the failed write. It waits that tick because the whole data directory may have been
moved, in which case the replica must halt without leaving a new one. Other I/O errors still halt the replica. Deleted copies are not written again.

**Test.** `SpareBlockCopierTest.recreatesADeletedDirectoryAtTheNextTick` fails without the fix. With real processes, both survivors now keep serving,
and the leader's directory has a new file.

**Cost.** The first copy after a deletion is 250 ms later.
