# `verify-keys` accepted an outdated key backup

**Found by** a model that tested the operator's tools. While one replica was cut off from its group, another rotated its key. `backup verify-keys` accepted that one's earlier backup in every attempt, with "key epoch 0".
With such backups for a majority, a lost site cannot be recovered.

**Cause.** The command took the key set from one replica's status, which needs no majority and can be of any age.

**Fix.** It first makes a read that needs a majority, and then takes the latest key set that any replica reports. The confirmed membership of the client would also do, but `--skip-membership-check` has none.

**Cost.** A few more requests. Without a ready majority the command fails as `UNAVAILABLE`.

**Test.** `MembershipCommandTest.rejectsAnOutdatedKeyBackupWhileAReplicaIsCutOff`.
