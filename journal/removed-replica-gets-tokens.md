# A removed replica got tokens from curl, Prometheus and browsers

**Found by** a model that reviewed the journal, by reading. A test then showed a plain HTTPS client sending its token to a server with a removed replica's certificate.

**Cause.** Such a client checks only the CA, and sends its token right after the handshake. [Troth's own clients](sdk-trust-anchors.md) ask a majority first. A removed replica kept listening,
although the heartbeats of its former group tell it of its removal.

**Fix.** A replica that knows that it is revoked closes its API port and every connection, and opens the port again if it is added again. At a start, it opens the port only after
another replica's member list has arrived, or after 2 s, so one that was removed while it was down never listens. A balancer sees a refused connection, and takes it out.

The first version of the fix forgot the removal: only a replica that takes part in Raft stored its member list. On processes, one that was removed while down kept its port closed, but opened it
at its next start without the others. It now stores the list too, unless a copy of its record is missing, which recovery must still see.

| Rejected | Why |
| --- | --- |
| Destroy the TLS key | A removed replica may be added again, and needs the key for its links. The unit cannot write that file, and a key backup has a copy |
| Exit | It would not hear that it was added again, and systemd would restart it for ever |
| Answer with an error | The token has arrived by then |
| Listen only while a majority confirms the membership | `bootstrap`, `declare-disk-intact`, `recover-site`, the status and the metrics are needed exactly when there is no majority |

**What no replica can fix.** A replica that no member of its last key set reaches cannot tell its removal from a partition, and whoever has copied its key runs no code of ours. Only the client can
refuse those, and a stock client has three means. Short-lived certificates, a revocation list and OCSP all need a signature of the CA after the removal, and the CA's key is offline. An online intermediate CA would
be on the replicas, so the removed one would have it too, unless its key were split among them, which is a new cryptographic protocol. Browsers and Prometheus check no revocation of a private CA by default, either.
So replacing the CA remains the remedy for a lost or stolen host. The same holds for a removed majority that has not learned of the next key set: a new client gets the same bytes from it as before the removal.

**A revocation list, tried.** A model revoked a test CA's server certificate, which named a reachable distribution point, and sent a token with curl 7.88.1 and OpenSSL 3.0.19.

| curl's options | Result |
| --- | --- |
| `--cacert` | The token arrived. The list was never fetched |
| `--cacert`, with the list appended to that file | The token arrived |
| `--cacert` and `--crlfile` | Refused |

So a list protects only a client that is given a new file after the removal, and that client could as well be given the new CA or URLs. In general, a client whose files have not changed decides by the
certificate and its clock. The certificate is the one that it had to accept just before the removal, so it accepts it until it expires. A short life only bounds that time: with an offline CA, an operator would have to
renew every replica within it, or lose the API.

**Cost.** A replica whose members are all down opens its API up to 2 s later. A removed replica has no status and no metrics; its log says why.

**Tests.** `RemovedReplicaTest.acceptsNoConnectionOfAPlainHttpsClientUntilItIsAddedAgain` and `RevokedReplicaTest.aReplicaThatWasRemovedWhileDownRemembersThatAtItsNextStart`.
`RemovedReplicaTest.givesTheTokenOfAPlainHttpsClientToWhoeverHasItsTlsKey` shows what is open.
