# An audit beside a running backup reported damage

A model that tested the operator's tools found it by reading. It was not shown on real processes.

**Cause.** The audit opened the archive and then read the manifest. A backup run that ended in between left a manifest above the opened height, which
is how lost blocks look.

**Fix.** The manifest is read first. A run syncs its blocks before it writes the manifest.

**Test.** `ArchiveBackupTest.opensABackupThatARunExtendsMeanwhile`, which fails with the former order.

**Cost.** None.
