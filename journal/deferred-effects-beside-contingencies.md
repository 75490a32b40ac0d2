# Faults of deferred effects

**Found by** a model that read the core, and shown on real processes by a model that tested its fixes. The last one is partly fixed. The tests are in `DeferredEffectKnownIssueTest`.

## No activation while a notice waits for standby

**How it showed.** A deferred effect needed a line whose owner had just returned. A decline in the same round waited for an overdue owner of standby. The effect was issued 13.0 s after the line's acknowledgement, and 0.03 s after it without the decline.

**Cause.** `ContingencyRules.decideNextEvent` skipped all of `DecidedEvaluation` while `awaitsOwners` held.

**Fix** (blocks of rules version 5). The home activates, and probes for that, during the wait. An activated effect holds without the declined pledges and without a call, so neither the notice nor a call can cancel it.
The history checker permits an activation before a due notice only while that notice may wait for an owner of standby.

**Tests.** `activatesAnEffectWhileANoticeWaitsForAnOwnerOfStandby`, which fails without the fix, and `activatesNoEffectThatNeedsTheDeclinedPledgeWhileTheNoticeWaits`.

**Cost** (argued). Such an effect can be issued up to 15 s before a stand-down or `TARGET_LOST`, which its agent then gets like the others.

## A notice waited for an answer that would restore nothing

**How it showed.** Only a reading found it, and a test confirmed it. The target held after a decline, and the notice still waited 15 s for an overdue owner of standby.

**Cause.** The home compared two totals of the existing effects. Only the one without the answer left out the deferred effects that need a retired owner, so any call seemed to restore them.

**Fix.** Both leave them out. `sendsTheNoticeWithoutAwaitingAnOwnerThatCannotRestoreAWithheldEffect` fails without that.

## `required_kw` counts an effect that cannot be issued

**How it showed.** A deferred effect needed two lines. One was acknowledged, and the home then retired its owner. After a further decline, 40 kW could act, but the round kept `remaining_kw` 80 of `required_kw` 80.
It neither stood down nor sent `TARGET_LOST`. The remaining plant had `TARGET_AT_RISK`.

**Cause.** The home withholds such an effect until the window ends, but cancels only effects whose conditions are false.

**Fix** (blocks of rules version 5). The home compares `required_kw` with the total that remains without the deferred effects that need a retired owner, and without those that rest on them. It computes that for each candidate call, because a call can replace the support.
It also compares without a due notice, because the retirement can follow the decline. The history checker computes the same total with its own solver: it accepts this stand-down, and rejects a notice or a call that replaces it.

**Tests.** `standsDownIfADeclineLeavesRequiredKwOnlyWithAnEffectThatNeedsARetiredOwner` and `standsDownIfTheRetirementFollowsTheDecline`.

**Cost** (argued). Two more fixed points for each candidate call, only in a round with both a deferred effect and a retired owner.

## `remaining_kw` and `max_kw` count that effect

**How it showed.** In tests only. A round that did not stand down kept `remaining_kw` 800 while 400 kW could act, and sent no `TARGET_LOST`. Under `max_kw`, it did not call standby that would have fitted.

**Fix** (blocks of rules version 5). A retirement is permanent, so the home names such an effect as lost in a notice, which needs no decline. The effect's condition can still be true,
so later notices, warnings and stand-downs omit lost effects explicitly. No message has a new field, and no figure rises. The history checker computes the same set with its own solver, and requires it in each notice.
It permits a notice without a decline only if that set is not empty. `audit cross-check` is unchanged.

**Rejected without a run.** A lower `remaining_kw` without a cancellation: the activation after the window would count the effect again, and owners reject a rise in a round without standby.

**Tests.** `omitsADeferredEffectThatNeedsARetiredOwnerFromRemainingKw` and `omitsADeferredEffectThatNeedsARetiredOwnerFromMaxKw`, which replace two expected failures,
and `RetiredOwnerExplanationTest.acceptsTheCancellationOfADeferredEffectThatNeedsARetiredOwner`. It was not run on real processes.

**Cost** (argued). The agent gets `CONDITION_LOST` although the retired owner's plant may act. The notice is final, so a later call that could have replaced the support no longer issues the effect.

**Still open.** Until that notice, a call counts the effect toward `max_kw`. If the shortfall precedes the retirement, standby that fits only without the effect is called just after the notice, and its `TARGET_LOST`.
A round that then misses `required_kw` stands down instead: `standsDownBeforeTheCallThatTheCancellationWouldAllow`, an expected failure. The call would have to displace the effect, which the search and its oracle do only for false conditions.
