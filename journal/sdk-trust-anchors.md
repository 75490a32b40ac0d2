# Whom a client trusts

**Problem.** Models that reviewed the journal read three faults: any CA of a combined `ca.pem` was trusted, receipt keys came by
default from the replica that was checked, and a removed replica's certificate stayed valid, so it kept receiving tokens. The federation
file lists the initial URLs, so after a replacement that replica is often the first that a client tries.

## Keys and CAs: the federation file is required

Release 0.3.0 kept clients without the file working, and took the keys on which two URLs agreed. That needed about 200 lines, and still failed:

| Attempt | Why it failed |
| --- | --- |
| Two URLs must agree | A client with one URL has no second source. With two, an honest replica beside a dead one looks like a liar beside a dead one |
| Confirm at a member that the first replica names | A liar names addresses at which nothing answers, as an honest replica behind a tunnel does |
| Find the client's own CA | URLs, CA certificates and a token do not say which it is |

So the builder requires the file, and an organization of it. The price is an upgrade step, and a new file for each newly admitted home.

## Removed replicas: a majority attests the key epoch

To a new client, a removed replica is identical to the same replica before its removal. Only a recent statement of the others separates them.

| Design | Verdict |
| --- | --- |
| Accept only the federation file's members | Rejects every replacement, and accepts the removed replica |
| Require the certified key history | The removed replica presents the history up to its removal |
| Require a recent block certificate | An idle group makes no blocks, and one without a leader cannot. `replica status` is needed most then |
| Members sign timestamps in their heartbeats | No round trip inside the group, but a device with a wrong clock is locked out, or accepts an old proof |
| Short-lived TLS certificates | The CA's key is offline |
| The client asks a majority itself | A client that reaches one URL stops working |
| **One replica collects a majority's signatures of the client's nonce** | Chosen. It needs no clock, leader or recovered log. The client asks the others itself only as a fallback |

**The proof is about the key set, not about the server.** My first design bound it to the connection. Then a replica that is cut off from its group could not even be
asked for its status, and each failover and each probe would cost two more round trips. Now any replica supplies the proof, the client derives the former members from
it, and compares them with the subject of each call's TLS certificate. A removed replica that relays a fresh proof delivers the evidence of its own removal.

**It is a deny list.** An allow list would refuse a proxy that terminates TLS, and a new replica before its admission.

**It expires after 30 s.** Keeping an expired proof while no majority answers would let a removed replica that blocks the others keep its clients for ever. The cost is
that a stale read, or a status, at a replica of a minority fails by default. `declare-disk-intact` and `bootstrap` skip the check, because their
caller holds that replica's keys. `replica status` sends a placeholder, which a recovering replica answers with its wait reason.

**Release 0.3.0 serves no proof,** and a removed replica can claim to run it. An earlier entry concluded from this that no fix was possible. Refusing such servers would
break the documented order of upgrades, in which the command comes first, and every client after a return to 0.3.0. Instead `UNIMPLEMENTED` counts as the attestation of
the one member that the TLS certificate names. A downgrade then needs a majority's keys, as a forged proof does, and one old and one new member suffice while the third restarts.
Counting any certificate of the CA would also serve an old group that has replaced most of its initial members. But then two replicas that were removed in different epochs would be a majority.

**What remains.** A majority of an old epoch can attest it to a client that has seen no later one: members that were removed while down, that run 0.3.0, or whose keys
are stolen. The client receives the same bytes as before the removals, so [only another root of trust](forgery-with-a-majority-of-keys.md) helps: replace the CA.
`curl`, Prometheus and the console's browser check only the CA.
For those, [a removed replica closes its port](removed-replica-gets-tokens.md).

**Load.** The request takes no token, and costs each member one signature. A replica forwards at most 1,024 in 500 ms. Beyond that it answers with its own
attestation, and the client combines several. Refusing instead would let an anonymous flood lock every client out.

**Cost.** Three replicas and a Java client on 4 cores of a machine at a load average of 140, so the figures are noisy. Seven alternating runs, median (range) in ms:

| | Without the check | With it |
| --- | --- | --- |
| A new client's first `getStatus` | 25 (19 to 34) | 38 (24 to 57) |
| `getStatus` after its replica is paused | 517 (511 to 552) | 538 (507 to 563) |

**Tests.** `TrustTest`, `test_membership.py`, and `RemovedReplicaTest` on real replicas.

## A new process forgot every removal

**Found by** a model that reviewed the open bugs. A client kept the key history only in memory, and each command is a new process. So "a client that has seen no later epoch" was every command, for ever.

**Fix.** The command and both SDKs store each epoch end that they verify, and read the stored ones before each check. One contact with a current member, by any client of that user on the host, ends the exposure.

| Decision | Reason |
| --- | --- |
| On by default, under `$XDG_STATE_HOME/troth` | An option would protect only those who already know the fault |
| One file for each epoch, holding its certificate | A single file could be overwritten by a process with a shorter history. A file is verified at each read, so it needs no trust |
| The directory's name covers the keys of epoch 0 | Test federations reuse ids |
| A cluster directory holds its own | A copy of the directory that is restored then takes its history back with it |
| A failed write is a warning | An agent on a read-only file system worked in 0.4.0 |

**Cost.** One synchronous write for each key epoch, and one `stat` for each check. If a site recovery loses an epoch that a client has stored, that client refuses the recovered group, which it cannot tell from a removed majority.
A restart used to end that. Now the directory must be deleted too, and the error names it.

**What remains, and why no fix exists.** Take a client that has stored no later epoch and reaches no current member. In one run nobody was removed, and the other members are down. In the other, a majority of its epoch was removed and attests anyway.
It has the same files and receives the same bytes, and in the first run it must send its token. `TrustTest.sendsItsTokenToARemovedReplicaWithAMajorityOfAnOldEpoch` is that case.
The argument does not cover such a client [if one of its URLs is a current member](#a-new-client-believed-the-first-majority).

**Tests.** `TrustTest.remembersARemovalInItsNextProcess`, `namesItsStoredHistoryIfTheOrganizationHasLostThatEpoch`, `replacesADamagedStoredEpoch` and `worksWithoutAWritableStateDirectory`, and their counterparts in `test_membership.py`.

## A new client believed the first majority

**Found by** a model that reviewed the open bugs. If a client's first URL was a removed replica with a majority of its old epoch, that replica got the token, although another URL would have shown the removal.

**Fix.** After the first majority of its first check, each SDK asks its other URLs together, and waits until they have answered or 300 ms have passed, or a quarter of the client's timeout if that is less. A later epoch then needs its own majority.

| Decision | Reason |
| --- | --- |
| Also with a stored key set | That one can have ended too |
| Only the first check | A renewal would otherwise open connections to every replica every 15 to 30 s, for each client of a fleet |
| Only the client's own URLs | It may have no route to the URLs of a key set, and would wait in every process |
| 300 ms | It covers a new connection and a request at a round trip of about 70 ms |
| A quarter of the timeout | Java's failover pays the wait twice. It is not a share of the remaining time, because a slow first connection would then cancel the wait |

**Cost** (argued). A client with several URLs makes one more TLS handshake with each, and its first call waits for the slowest. A refused connection costs nothing. A paused or unreachable replica costs 300 ms,
and Java's first failover from it about twice that, because its probe's latency includes the wait. A lost host that runs at one of the URLs can now give a client an abandoned epoch from any position in the list.

**A regression.** The wait was first 300 ms with any timeout. A model that tested the fix found that, with a timeout of 250 ms and a silent second or third URL, the first call nearly always failed, and often the next one too.
With the bound, that call took 0.09 to 0.11 s on processes in both SDKs, 0.15 to 0.18 s with a timeout of 500 ms, and about 0.35 s with 5 s.
A client with a timeout under 1.2 s gives a current member less time to answer. A silent *first* URL still costs more than without the wait: Java's first call took 1.0 s instead of 0.4 s with a timeout of 5 s,
and failed with 500 ms. With 250 ms it fails with or without the wait, but now the second call fails too.
`TrustTest.waitsAgainForAFirstUrlThatHasBeenSilent` is an expected-failure test of that second wait. Skipping a URL that the pool has found silent was considered and not tried:
a new JVM's first handshake can take longer than the pool waits, so a healthy first URL could no longer report that the second was removed.

**What remains.** A current member that answers later, or is not among the URLs, does not help. Nor does it help a running client whose replica's majority is removed between two checks. `troth cluster` still accepts the first majority.

**Tests.** `TrustTest.prefersTheLaterKeySetOfAnotherUrlToAMajorityOfAnOldEpoch` and `waitsForASilentUrlOnlyUntilATimeoutAndOnlyInTheFirstCheck`, `waitsForASilentUrlForAFractionOfAShortCallTimeout`, and their counterparts in `test_membership.py`.

## `troth cluster` made no check

**Found by** a model that reviewed the journal, by reading. `cluster status`, `start` and `restart` sent the admin token, and `TROTH_TOKEN`, to whatever served a replica's URL with a certificate of any organization's CA.
The exemption had rested on the replicas sharing a directory with the admin token. That holds neither for a successor token nor for a stolen TLS key.

**Fix.** `MemberStatusClient` trusts one organization's CA, and counts attestations with the SDK's `AttestationTally`, which moved to `ledger` for that. Without a majority it sends a placeholder, so
a replica that waits for a bootstrap still says so.

**Cost.** One more round trip every 30 s. Without a majority, `cluster status` shows a running replica as `UNKNOWN`, as `replica status` does.

**Test.** `RemovedReplicaTest.getsNoTokenFromAnyClientWithOrWithoutAMajority`.

## A timeout did not name the missing majority

**Found by** a model that reviewed the open bugs. A timeout quoted only the last attempt's error. That was a refused connection if the attempt went to a dead replica, and nothing if the check was still waiting for a paused one.

**Fix.** Both SDKs add the last check's shortfall to each timeout. Tests: `TrustTest.namesTheMissingMajorityIfTheTimeoutElapsesDuringTheCheck` and `test_names_missing_majority_if_last_attempt_finds_replica_down`.

The request still fails only at its timeout. It cannot be answered, because a lone member sends the same bytes as a removed replica that is cut off. Failing at the first shortfall would end every
request that now outlasts a restart of the group, and the timeout is the caller's limit for that.

## After a lost key epoch, two errors did not name the directory

**Found by** a model that tested the stored key history. On real processes, it recovered a site from a survivor that had missed a rotation. `troth replica status --wait`, the procedure's next command, said only that
no majority confirms the members. It now gives the check's reason, which names the directory to delete.

The procedure then changes the key set four times, so the group soon passes the lost epoch. If the lost keys verify the group's next epoch end, as in a run on real processes, the client continues by itself.
Otherwise both SDKs refused the group without the advice: Java gave it only for attestations up to the stored epoch, and Python dropped the attestations of an answer whose epoch end did not verify.
Any attestation that does not count now causes the advice.

**Tests.** `TrustTest.namesItsStoredHistoryIfTheOrganizationHasPassedTheLostEpoch`, its counterpart in `test_membership.py`, and `RemovedReplicaTest`.

## Two unsafe defaults, removed in release 0.6.0

**A replica without proofs counted as attesting** if the federation file named a rules version before 4. That file never changes, so the allowance for release 0.3.0 was permanent.
Now only a signature counts.

**An unwritable state directory only logged a warning,** and the next process accepted old key sets. Three places to fail were considered:

| Fail | Problem |
| --- | --- |
| In the constructor | A runner that restarts on a disk that has become read-only would never stop its device |
| Only when an epoch end must be stored | Every misconfigured agent fails together, months later, at the first key rotation |
| In each call (chosen) | None found. The first call shows the fault, and a runner treats it as a refused feed |

The first call checks the permission and writes no byte, so a full disk fails no client until an epoch ends. A verified epoch end that cannot be written still applies in
memory. Calls fail until a retry has stored it. The code is `PERMISSION_DENIED`, because a runner reads `INVALID_STATE` as a decline and `INVALID_ARGUMENT` as a refused cursor.
