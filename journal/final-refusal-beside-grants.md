# A firm pledge got a final refusal for grants that were about to be released

**Found by** a model that tested suspected faults on processes. 0.4 s before a common deadline, a resource of 100 kW had granted 50 kW to each of two rounds whose conditions were false.
A firm pledge of 50 kW got `INSUFFICIENT_CAPACITY`, which binds its name, and all the capacity was free a moment later.

**Cause.** Admission protects the largest claim, but it must also fit beside all current grants, because their homes may commit them. Both tests gave the same final error.

**Fix** (`RETRYABLE_GRANT_CONFLICTS`). A pledge that passes the first test and fails only the second gets `OVERLOADED`, which is retryable, binds no name, and names the cause. Locks of earlier versions count
as grants, unless they are precommitted. The code is an existing one, so released clients already retry it.

Accepting the pledge and recalling a grant is unsafe, since the outcome may be in flight. Requesting only what `solve` keeps would cost a solve for each late pledge, and leave every other cause of an abort.

**Tests.** `GrantPriorityTest.acceptsTheRetryOfAFirmPledgeThatOnlyEarlyGrantsExcluded`. `EscrowOracle` rejects a final refusal that rests on a grant, in every random scenario.

**Cost.** A client retries for as long as the grants last, and gets `DEADLINE_PASSED` if its own round closes first. Behind an unreachable home, that replaces a prompt refusal.
