# A command sends the user's token to another organization

**Found by** a model that tested the control room's commands on real processes.

**Symptom.** With `TROTH_FEDERATION` and a token of org-02, the manual's own `troth watch org-01:evening-peak` printed "the bearer token ... is unknown to org-01".
So a replica of org-01 had received an admin secret of org-02. Members look at other homes' rounds all day, so this took no mistake.

**Cause.** `ConnectionOptions` took the organization from the command's id, and gave it whichever token it had. A secret does not name its issuer.

**Fix.** `ConnectionOptions.readToken` is the one place where a command gets a token. It now refuses unless `--organization` or `TROTH_ORGANIZATION` names the issuer.
It also refuses `--organization` of another organization if both the token and the issuer come from the environment, because that is what a user would type next to see the home's view.
Only a cluster directory's own admin tokens need no issuer.

| Option | Why not |
| --- | --- |
| Put the issuer into the secret | Every existing token would stay unprotected, and callers may choose their own secrets |
| Infer the organization only from ids that must be the user's own, such as a resource's or a replica's | A pasted id of a neighbor's resource would leak the token again. One rule is also easier to state |
| Remember where a token was last accepted | The first use, and each new host, would be unprotected |

**Cost.** Scripts that have a federation file and a token but name no organization now fail with exit status 1, before any connection, until they set `TROTH_ORGANIZATION`.
That includes the `replica bootstrap` step of the deployment page, which now sets it. A user who names the wrong issuer beside `--token-file` still sends the token there: nothing on the host can tell.

**Tests.** `ControlRoomCommandTest.sendsNoTokenToAnOrganizationThatOnlyAnIdNames` failed for each of its 11 commands without the fix.
`ConnectionOptionsTest.keepsTheEnvironmentsTokenFromAnotherOrganization` covers the second rule.

## With a cluster directory

The first fix exempted cluster directories, whose reader has every key. A model that reviewed it showed that `troth show org-01:peak --dir D --token-file T` sent a token of org-02 to org-01.
The second fix covered `show`, `watch` and `audit export`. It left the commands whose id should be the user's own, and `troth cluster`, which offered `TROTH_TOKEN` to each organization that refused its admin token.
A pasted id still leaked the token, and the token need not belong to that directory at all.

The exemption is gone: every token that the user passes needs its issuer, and `troth cluster` sends `TROTH_TOKEN` only to `TROTH_ORGANIZATION`. The cost is one more option, also in the manual's first example.
`ControlRoomCommandTest.sendsNoGivenTokenToTheOrganizationOfAnIdInAClusterDirectory` and `ReconfigurationTest.usesTheSuccessorOfTheRevokedFirstTokenForClusterStatus` show it.
