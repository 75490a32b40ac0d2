# A scrub could end just before a damaged log segment was renamed

**Found by** a model that reviewed the journal's account of seed 3378, by reading.

**Symptom.** A scrub passes, power fails, a retired and damaged segment returns under its old name, and the start discards the log.

**Cause.** The pass skips a closed segment, and syncs the directory at its end. The log closes a segment before it renames it, on another thread, so that sync could precede the rename.
The simulation runs each task to its end, and cannot interleave the two: seed 3378 passes with and without this fix.

**Fix.** The log closes and renames a segment under one lock. A verifier takes that lock to list the segments and to ask whether one is retired. It does not hold it during
its sync, which would delay commits.

**Test.** `WriteAheadLogTest.aVerificationSyncsTheDirectoryOnlyAfterAConcurrentRetirement` runs a pass on a second thread between the close and the rename. It was not shown on real processes.

**Cost.** An uncontended lock for each retired segment.
