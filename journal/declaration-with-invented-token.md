# A recovering replica accepted a declaration with any token

**Found by** the model that added the [start id](replayed-declaration.md), as its limit.

**Symptom.** Whoever could read a waiting replica's key and data directory ended its recovery with an invented token. The log named no caller.

**Cause.** A replica with an empty or old disk lacks the newer tokens, so it [accepted every token that it did not know](declaration-after-token-rotation.md).

**Fix.** It asks the connected replicas for the token's hash, and checks the role as usual. It refuses a token that any of them has revoked, and answers 503 if none has it.

That was first rejected because the survivor may lag behind a rotation. But the history then continues from that survivor, so the operator needs a token that it knows anyway.
An empty replica also accepts the `admin_token` of its `node.json`, which only the host's administrator can replace.

**Tests.** `DiskDeclarationTest.refusesAKeyHolderWithAnInventedToken` and `emptyReplicaRefusesATokenThatTheSurvivorKnowsAsRevokedOrWithAnotherRole` fail without the fix.

**Cost.** A new kind of message inside the group. A survivor of an earlier release ignores it, and the declaration then needs the token of `node.json`, as in that release.

**What remains.** A replica accepts a token that its own old state has as valid, with its key and its start id.
