# A disk error after a declaration did not halt the replica

**Found by** simulation seed 6227 (`varied`) at f382c2f, and traced by a model.

**Symptom.** `declare-disk-intact` failed with an internal error, the simulator's `ProcessKilled`. With a failed sync in its place, the request
gets an internal error too, and the replica keeps running, although a replica with a full or failing disk must halt.

**Cause.** Once a block recorded the declaration, `DiskDeclarations` rewrote `declarations/pending` in a stage of a `CompletableFuture`. The stage
captured the failure, so it never reached the executor, which halts the process.

**Fix.** The write runs in a plain task. The simulator is unchanged: reporting a dead process's failed request is what showed the captured error.

**Test.** `DiskDeclarationTest.haltsIfTheDiskFailsWhileItRemovesALoggedDeclaration` fails without the fix.

**Cost.** None.
