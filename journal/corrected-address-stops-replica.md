# Correcting an address stopped the organization's own replicas

A model that tested the operator's tools followed the upgrade step for a malformed `url` that release 0.2.0 had accepted. After the correction, each restarted
replica of that organization exited, because its data directory had "other initial members".

**Cause.** The check of the directory's owner compared the whole initial key set, although only ids and keys matter for verifying the log. The name of the
membership directory is a hash of the same value, so ignoring the addresses alone would have hidden the host's membership record.

**Fix.** The check ignores addresses. If they have changed, the replica renames the membership directory before it records the new owner. A name without
the addresses was rejected, because release 0.2.0 would no longer find the record after a rollback.

**Test.** `ReplicaFilesTest.keepsItsDataAndMembershipRecordAfterAnAddressIsCorrected`, which fails without the fix. The tester's scenario passes on real processes.

**Cost and limit.** If the data directory is erased in the same restart, the former addresses are unknown, and the replica counts as one on a new machine.

**A later restore.** A model that tested this fix found that such a host has a record under each name. A backup's first block has the former addresses, so
after a restore the rename failed with "Directory not empty" at every start. The replica now keeps the record of the current addresses, as it does with an
empty data directory. `ReplicaFilesTest.keepsTheMembershipRecordOfCorrectedAddressesBesideOlderData` fails without that.
