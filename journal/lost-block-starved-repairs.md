# Reads of a lost block kept other blocks from being repaired

**Found by** a model that tested the [order of repairs](needed-block-repaired-last.md), by reading it. It was reproduced in the simulation, not on processes.

**Symptom.** One replica was gone, and the other two had the same damaged record. While a reader asked for one of its blocks every 40 ms, a later damaged record
stayed unrepaired for the test's 20 s, although the other replica had it.

**Cause.** A request for a block that a read needs also moved the position of the requests in height order. Each read sent them back into the lost record.

**Fix.** The requests in height order keep their own position. After no replica had a needed block, one of them completes before the next needed block is requested.

**A wrong guess.** The first test passed without the fix. The two replicas' timers were in phase, so the other replica's request always took the one slot for a needed
block before the reader did. The test now shifts one timer.

**Test.** `RepairOrderTest.readsOfBlocksThatNoRunningReplicaHasDelayNoOtherRepair`.

**Cost** (argued). After a failed request for a needed block, the next one waits for one other request, 250 ms for each connected replica if that fails too.
