# A replacement copied the offloaded history while one store was down

Seen once by a model that tested the operator's tools, on real processes, and reproduced in the simulator.

Adopting a segment needed an answer from every store. The first failure ended the offloader's pass, and the repair then fetched every missing block from the other replicas, which read them from the remaining store. A history larger than the disk would have filled it.

Every store is needed because an adoption deletes the local copy. A segment of which the replica has no block deletes nothing. So after a store's failure, the pass continues with only those segments, verifies each from any store, and writes to none.

`OffloadTest.emptyReplicaAdoptsTheSegmentsWhileOneStoreIsDown` shows it. My first version of the test failed with the fix too: the simulated repair copied its whole history in the second before the first pass.

What the repair copies before that pass, and a segment that it has begun, stay local until both stores answer.

Cost, argued: a store that hangs delays each segment by its timeout of 10 s. The failed store's copies of those segments are verified only by the next scrub.
