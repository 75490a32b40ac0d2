# An admin token that expired created one that did not

A model that reviewed the journal found the caveat, and another ran it: the new token revoked the organization's own admin token after its creator had expired.

**Cause.** A registration checked the caller's role, and not its expiry.

**Fix.** A token with `expires_at` can create only tokens that expire no later, of any role. The request is refused and not shortened, so nobody gets another
token than the one requested. The check is in the API: a token's expiry never changes, so no ordering by the log is needed, and it holds under rules version 4 too.
A rule in the state machine would have left every organization open until its activation.

Tokens that were created earlier stay valid, and a replica of 0.4.0 still accepts the request.

**Test.** `TokenRotationTest.tokenOutlivesNoTokenThatCreatedIt`. **Cost.** A contractor cannot issue a device's permanent token.
