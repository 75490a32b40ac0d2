# Single sign-on

**Problem.** Each person in a control room needed a token from an admin, and nothing ended it when that person left.

| Question | Option | Result |
| --- | --- | --- |
| What a call carries | The provider's token | The fold checks each command's caller against its logged tokens, so this needs a rules version. A provider's outage would also stop a control room |
| | **An ordinary token that expires** | No rule changes. A disabled user keeps it until it expires or is revoked |
| Who registers it | A caller without a token | The log would not say who authorized it, and only a restart of every replica could stop logins |
| | **A named admin token** | The replica needs only its name. Revoking it stops logins at once |
| Repeating a login | Derive the secret from the ID token | Safe to repeat, but an ID token in a log file would then be a token for 8 hours, long after its own expiry |
| | **A random secret, and a name from the ID token's hash** | One token for each ID token. The hash leaves out the signature, of which ECDSA allows two forms. After a lost answer the user signs in again |
| The code's exchange | In the browser | The console's `connect-src` would have to admit the provider, and the provider must allow cross-origin calls |
| | **At the replica** | Confidential clients work too. Callers without a token can make it call the provider, so at most 64 do at once |
| A subject | The user's name | Names contain `@`, and users can change theirs to an agent's subject |
| | **The name, and a hash of `sub`** | |

Nimbus's `oauth2-oidc-sdk` does the discovery and the validation. `SingleSignOnTest` runs `mock-oauth2-server` and Chromium. No production provider, confidential client or rotation of a provider's keys has been tried.
