# Only a revoked token could recover a lost majority

## Found

A model that tested the operator's procedures rotated the first admin token, and then erased two disks of three. `declare-disk-intact`
failed with the valid token and succeeded with the revoked one.

## Cause

An empty replica knows only the token in its `node.json`. For any other it asks a leader, and there is none.

## Fix

Asking the survivor was rejected, because it may lag behind the rotation. A replica that is not serving and does not know the token now
decides by the signature of its own key. The log names the caller `(replica key)`.

The old signature covered only the reason, so on its own it could be replayed at any later time. The new one also covers a time, which must be within
5 minutes, and the request's options. The command sends both, so that it still works with older replicas.

## Tests

`DiskDeclarationTest.emptyReplicaAcceptsARecentSignatureWithATokenThatOnlyTheSurvivorKnows`, which also tries an old, an altered and a foreign signature.

## Cost

Whoever had a replica's signing key could end its recovery wait without a token, and a captured request could be replayed for 5 minutes.
The [start id](replayed-declaration.md) narrows both, and a token is now [looked up at the other replicas](declaration-with-invented-token.md).
