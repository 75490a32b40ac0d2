# `replica add` reported success for a new replica with a member's id

**Found by** a model that tested the operator's tools. A lost replica was created again with its id and address. `replica add` exited with 0 and changed nothing, so the key set kept the lost key, and the new replica could not sign.

**Cause.** So that it can be repeated after a key rotation, the command compared members without their keys.

**Fix.** For a member's id, it succeeds only if `member.json` names the member's current key, or the directory has that private key. Otherwise it asks for a new id and `--replaces`.

**Cost.** Repeating `add` from a copy of the directory that predates a key rotation is now refused too. The API has no list of a member's earlier keys, so that copy cannot be told from a new replica. The refusal changes nothing.

**Test.** `MembershipCommandTest.refusesANewReplicaThatReusesAMembersId`.
