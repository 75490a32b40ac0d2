# A scrub leaked direct memory

**Found by** a model that tried faults reported for similar systems, on real processes.

**Symptom.** Resident memory grew by 873 MiB in a scrub of 4 GiB, and in a longer one beyond the documented host's memory.

**Cause.** Each uncached open allocated a direct buffer of 132 KiB, which only a garbage collection of the old generation freed. The scrub opens a file for each MiB.

**Fix.** A closed file returns its buffer to a pool, which never exceeds the most files that were open at once. That covers every caller, also the directory store.
An `Arena` was the first choice, but the ledger is compiled for Java 21, where it is a preview.

**Test.** `LocalDiskTest.closedUncachedFilesLeaveNoDirectMemoryBehind`. The process script passed 1 of 1.

**Cost.** A few buffers stay allocated.
