# Retired keys halted an organization

A model that tested the system under stress rotated the keys of two replicas, signed an invented header of epoch 0 with
the two old keys, and presented it on a peer's connection. All three replicas halted.

`RollbackDetector` accepted any certificate that was valid in its own epoch, so a rotation never took that power from a
leaked key.

A contradicting certificate now halts a replica only if one of its signatures is by a key of the present key set.
Otherwise it is stored and listed as a conflict. A replica that lags its group checks no dispute, because to a replica that
is replaying epoch 0 the old keys look current. The evidence of a halt is exempt from the limit of 8 per peer, so invented
headers cannot displace it.

I rejected ignoring every ended epoch: an organization that lost blocks and then rotated one key would have gone on with
its second history.

This let an organization [go on after a rollback](rollback-after-key-rotation.md), which is now fixed. One current key together with
another member's retired key can still cause a halt.

Test: `FaultyPeerTest.keepsEvidenceButDoesNotHaltForAHeaderThatOnlyRetiredKeysSigned`.

## Behavior in release 0.4.0

If a peer certifies two histories of one stream, the receiver accepts nothing that contradicts what it already has. Every
replica of the receiver keeps both certificates in `evidence/` under its data directory, and lists them under `conflicts`
in the peer's status, up to 8 per peer.

A receiver that is ahead of its sender shows the sender its latest certificate. A replica that merely lags ignores it. A
replica halts if the certificate is valid and cannot belong to its own log: it has another header at that height, or a
later block time at a lower height. That means that a majority of its organization was restored from old disks. It halts
again after a restart, even if the peer is unreachable, until the organization has a data directory that holds the lost
blocks.

A receiver also shows that certificate for a slice that it cannot verify, and for a heartbeat with its own count but another chain hash.

Each peer tells a sender which of its key rotations it has accepted, and the sender's replicas keep that in `evidence/confirmed-rotations`.
If every key that signed the certificate has been rotated out, this record decides:

| The peer | The replica |
| --- | --- |
| Has confirmed the end of the certificate's key epoch | Lists the conflict and keeps serving, because anyone who holds those retired keys could have made it |
| Has not, and repeats the certificate for 5 s without a relay | Suspends the stream from that peer, across restarts, until the peer confirms that end. The peer shows as `UNREACHABLE`, with a conflict that says so |
| Is the second such peer | Halts |

After a suspension, check whether your organization was restored from old disks. If so, stop it and restore the lost blocks. If not, that peer holds your retired keys.
