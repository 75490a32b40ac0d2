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

**Still open.** `remaining_kw` and `max_kw` count the effect, so a round that does not stand down sends no `TARGET_LOST`: `countsADeferredEffectThatNeedsARetiredOwnerTowardRemainingKw` and `countsADeferredEffectThatNeedsARetiredOwnerTowardMaxKw`, both expected failures.
A lower `remaining_kw` was designed and not built. The activation after the window would count the effect again, and owners reject a rise in a round without standby, so the home must store its last total. A retirement must also make a notice due.
`max_kw` can omit the effect only if no call can replace its support.
A notice that names it as lost was not tried, for the [reasons against cancelling it](deferred-effect-on-a-retired-owner.md).
