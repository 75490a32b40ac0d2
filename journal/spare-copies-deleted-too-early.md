# Spare copies were deleted before the absent member had the blocks

**Found by** a model that tested replication and storage on real processes.

**Symptom.** About 2 s after an absent member installed a checkpoint, the others deleted all spare copies, although it lacked 823 blocks. A crash of that member, a
damaged record and an erased disk then lost 11 certified blocks.

**Cause.** The copier took a member's certified height as the height up to which it has every block. A state transfer raises that height above a gap.

**Fix.** A member that reports `incomplete` counts with height 0. Copies are deleted only while every member reports and is complete, and only up to the least height of the
last 2 s. Release 0.4.0 sends that flag too. The archive's complete height alone would not do: it ignores damage unless blocks were skipped.

**The first fix was incomplete.** `DeletionCheckTest` reads the simulated disks at each removal of a log segment or a spare file, and showed a member dropping a block from its log that its archive lacked.
A member reports a block as certified up to 250 ms before it archives it. If it crashes then, the others make no copy, and its own is lost when it installs a snapshot. A member now also reports
`archived_height`, which counts instead. For a member of release 0.4.0, which omits it, that window remains.

**Tests.** `SpareBlockCopierTest.keepsAndAddsCopiesUntilTheMemberIsComplete` and `keepsCopiesIfTheMemberStopsReportingJustAfterItHasTheBlocks`. The process script passed 1 of 1, before `archived_height` was added.
`DeletionCheckTest` fails in all four of its scenarios if the log's retention and the `incomplete` rule are removed, and in three without `archived_height`. It does not run in the random schedules.
`CertificateRecoveryTest` relied on a member with a stalled archive causing no spare copies, and now deletes them.

**Cost** (argued). Every replica writes each new block twice for as long as any member is incomplete, which for a replacement can be days.
See [spare copies fill the disk](spare-copies-fill-the-disk.md).
