# A redundant pair that delivered nothing stayed assured

**Found by** a model that tested the clients, and by a model that ran suspected faults on real replicas.

**How it showed.** A factory pledged on the condition that a battery delivers. The battery's agent was a redundant pair. The claimant was killed before the start, or neither process could reach its
organization to claim. Nothing started the battery, the home showed the full `assured_kw`, and the factory ran without a warning.

**Cause.** An acknowledgement counted until a decline arrived. A pair acknowledges long before the start, but delivers only after a claim, and only through its claimant.
[Owner monitoring](unreachable-owners.md) proves that the organization answers, not that its agent does.

## The fix, in blocks of rules version 5

An acknowledgement can have `valid_for`. `ValidityTimers` expires it, the owner sends `ValidityReport`, and `WarningRules` treats the effect as unacknowledged until a renewal. Nothing is cancelled, no standby is called,
and the partner takes nothing over: a claimant that has only lost its link still drives its device. Both runners use it in a pair without a setting. [The manual](../docs/sdk.md#effects) has the intervals.

The options were argued, not measured.

| Option | Result |
| --- | --- |
| An absolute `valid_until` | The agent's clock would decide. One that is 5 s behind loses half of the margin for a failover |
| **A duration from the block's time, but never before the start** | One field serves the unclaimed acknowledgement, which expires at the start, and the claim |
| Renew every 30 s, valid for 90 s | A claimant that dies before the start, which is the case that was found, goes unnoticed for 85 s of the window |
| **Renew every 5 s, and back off to 30 s over 8 minutes** | That case warns 10 s into the window. Late in a window, detection takes up to 65 s |
| Valid for 12 s | The first version. A Python client takes up to 6 s to leave a replica that stops during a request, which left a margin of 1 s. It is 15 s now |
| Log each renewal | Each would rewrite a page of its round at the next checkpoint, and lengthen the resource's log. Only the timer's row changes instead, so the history checker reads the commands |
| Report only in rounds of version 5 | One member of version 4 in the audience would disable it. The report needs only the home's version, as the `Warning` is unchanged |
| Let any acknowledgement renew | The partner acknowledges without `instance`, and can race the claim. That would hide a dead claimant, so only the claimant's name renews a claimed effect |
| Subtract the organization's own outages | An outage that outlasts the margin of 10 s may have prevented the claim. A failover fits in the margin |

An expiry that is still in force at the window's end is permanent, so the round's final `assured_kw` omits that effect, even if its device ran on without a link.

## What it does not cover

A single runner that dies [in the last 15 s before the start](runner-dies-before-start.md), or in the window, is still "a plant that fails without declining". It may serve thousands of effects of one window. A renewal for each would take longer than the validity, and warn of healthy plants.
That needs one renewal for each agent instead of each effect, which is a new request, and was not attempted. A pair already sends a request for each effect at the start. Any agent can send `valid_for` itself.

The warning of an unclaimed effect follows the start by the home's delay of 0.1 s and its delivery. It cannot precede the start, because the claim is due 5 s before it, and a failover may delay it.

## A claim from before the upgrade never expired

A model that tested this fix upgraded both organizations during a window, and then killed a claimant. Its effect from after the owner's upgrade warned. Its effect from before stayed assured, because the runner scheduled no renewal under version 4.
A claimant now reads the status every 30 s until version 5 is active, and then renews. `pair-across-activation` fails without that.

## An expiry before the home's upgrade was never reported

An owner sends no report to a home of version 4, and reported only changes. So an effect whose acknowledgement had expired by then stayed assured after the home's upgrade. The model that wrote the feature found it by reading.

**Fix.** An expiry that cannot be reported keeps its timer, which fires every 5 s until the home has certified version 5 or the window ends. It then sends the report once, without a second event. A renewal removes that timer like any other.
A table of unreported expiries that the upgrade drains would avoid the repeats, but needs a new table and its own work bound for a state that lasts one upgrade.

`reportsAnExpiryThatPrecedesTheUpgradeOfTheHomeUnlessItIsRenewed` fails without it. **Cost** (argued): one timer and one read of the round every 5 s for each such effect, which is less than its renewals took. The warning follows the upgrade by up to 5 s plus the owner's next message from the home.

## Throttling expired healthy effects

A model that read `RetiredRowBudget` suspected it, and a test confirmed it. With nine rounds whose pages have 4.7 MB each, an agent renewed on time, the budget refused the ninth renewal as `OVERLOADED`, and that acknowledgement expired.

**Cause.** The budget exempted an acknowledgement only while `acknowledge_within` ran. **Fix.** It also exempts one whose effect has a validity timer. Refusing it saved nothing, because the expiry reads the same rows and also writes them.

`LargeRowTest.throttlesNoRenewalOfAnAcknowledgementThatCanExpire` fails without it. **Cost** (argued): renewals can read more than the budget's 64 MiB between two checkpoints, at most the pages of the effects that have a timer. They are charged up to the token's share, so its other commands wait.

The first form of this fix charged them without a limit. A model that tested it found that one agent's renewals of over 64 MiB of pages then left no share for any other token, so the first acknowledgement of a small round got `OVERLOADED`.
Repeated declines do the same in rules versions 3 and 4. Version 5 charges neither beyond the share. Both tests of `RetiredRowBudgetTest` fail without that. They lower the budget, because 70 MB of pages exhaust the heap of the test federation.

A token may use as much as is still free, so several tokens together could still use all of the budget. Another token's command on a small retired round then got `OVERLOADED` until the next checkpoint.
A second model that tested it needed four tokens, with pages of 70 kB and a budget of 256 KiB.

**Cause.** A refusal read no row, so it could not tell a small round from a large one. **Fix**, in version 5. Beyond its share, a command looks up the lengths of its rows without making the round resident, and passes if they cost nothing.
The lookup may read a large row, so a token gets no further one after its first refusal. Granting each token one large command instead would let the number of tokens decide how much a checkpoint hashes and writes.

`RetiredRowBudgetTest.throttlesASmallRoundAfterSeveralTokensUseTheirSharesOnlyBeforeVersion5` and `throttlesATokenUntilTheNextCheckpointOnceItNamesALargeRowBeyondTheBudget` fail without it. **Cost** (argued): between two checkpoints, each refused token
reads the rows of one command beyond the budget, and changes none. Commands on large rows [are still throttled](overload.md#still-open), whichever tokens used the budget.

## Tests

`AcknowledgementExpiryTest` has both cases, failovers, the partner's requests, mixed versions, and a planted error for the history checker (`ValidityChecker`). `ExpiryAuditTest` covers the explanation.
The scenario files `pair-claimant-dies`, `pair-misses-window` and `pair-across-activation` run in both languages, with each fault at each request.

On real replicas, with a validity of 12 s, a dependent was warned 7.3 s into the window after a claimant was killed, and 0.2 s into it when a pair had lost its link. Pausing each replica in turn for 15 s warned of neither a Java nor a Python claimant.

The checker cannot see a command's result. It counts each acknowledgement of an admin or of the resource's agent, so a logged renewal that is refused, for example for its token, would make it report an early expiry.

## Cost

- Argued: one command for each claimed effect every 5 s, and every 30 s from 8 minutes on. A runner sends at most 10 a second. 50,000 claimed effects over 60 organizations take 167 commands/s at each, falling to 28.
- 320 bytes are charged for each timer. A timely renewal logs no event and sends no message.
- A claimant that cannot reach its organization for over 10 s can warn the dependents although its device runs.
- Under rules version 4, a pair reads the status before each acknowledgement, and every 30 s for each claimed effect, to notice the activation.
- Format: one request field, one message, one event each of a resource and a round, and one table. An auditor of 0.4.0 cannot read them.
