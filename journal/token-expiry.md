# Tokens that expire

A control room could neither list its tokens nor give a contractor one that ends by itself.

| Option | Verdict |
| --- | --- |
| A timer in the fold revokes the token, and the API also checks the local wall clock (commit bf289fd) | Block time lags while a group is stalled, so a replica with a slow clock then extends the token. It also adds a third kind of timer to the scheduler |
| Only the API checks | The log could not show that no command followed the expiry, and a command can wait for a leader for seconds |
| **The fold compares block time, and the API the group's clock** | Chosen. It needs no timer, no event and no block |

`RevocationTest` runs a follower whose clock is an hour behind or ahead, in an idle group: the token works 2 s before its expiry, and is
refused 0.1 s after it. The group's clock takes a lock, so only a token with `expires_at` reads it.

Three traps appeared while building it:

- The stage that verifies blocks admits organizations ahead of the fold, with its own copy of the tokens. It had no block time, and now
  keeps the same running maximum.
- Rules version 3 hides the new field, and would register a token that never expires. The API refuses it until version 4 is active.
- "A token cannot revoke itself" guaranteed an admin token with a known secret. An expiring admin token could revoke that one, and leave
  only a token whose secret is lost. So it cannot revoke an admin token that never expires.

A repeated `troth token create --expires +90d` computes another instant, and gets `ID_CONFLICT`. The error names the registered one.
