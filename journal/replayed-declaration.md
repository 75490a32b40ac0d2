# A disk declaration could be replayed for a later start

**Found by** the model that added the [timed signature](declaration-after-token-rotation.md), as its limit.

**Symptom.** The same request ended the wait of two starts, although the disk could have been restored between them. The timed form worked for 5 minutes.
The untimed form of releases 0.1.0 and 0.2.0 worked forever, with a token that the replica knew.

**Cause.** Nothing in the signed bytes named the process.

| Option (reasoning; the last was built) | Verdict |
| --- | --- |
| Remember used signatures | The record is rolled back with the disk |
| Require a signing time after the process started | Depends on a clock that a restored machine may set back |
| A challenge in the API | Stops the replay, but a copy of the signing key would still suffice from any machine |
| **A random id in the data directory, new at each start** | Chosen. The command already runs on the replica's host |

**Fix.** The signature covers `start_id`, and the untimed form is refused. The command still sends that form too, for replicas of the earlier releases.

## The declaration without a token

Only an admin may declare a disk, but a replica with an empty or old disk cannot look up a newer token, and no majority can tell it. Refusing
unknown tokens makes a lost majority unrecoverable after a rotation, so some exception is necessary. It was wider than necessary in two ways:

- A signing key from a backup sufficed, from anywhere. The caller must now also read the running replica's data directory.
- It applied to any replica that was not serving, such as one that had caught up and was then cut off. That one needs no declaration, and now needs a token.

The rest of the exception was [removed later](declaration-with-invented-token.md).

**Tests.** `DiskDeclarationTest.refusesTheDeclarationOfAnEarlierStart` and `replicaThatHasCaughtUpRequiresATokenWithoutItsMajority`.

**Cost.** The command of an earlier release cannot declare a replica of this one. In a cluster directory on several hosts, the command must run on the
replica's own host.
