# Two faults of deferred effects

**Found by** a model that read the core, and shown on real processes by a model that tested its fixes. The first is open, and the second is partly fixed. The tests are in `DeferredEffectKnownIssueTest`.

## No activation while a notice waits for standby

**How it showed.** A deferred effect needed a line whose owner had just returned. A decline in the same round waited for an overdue owner of standby. The effect was issued 13.0 s after the line's acknowledgement, and 0.03 s after it without the decline.

**Cause.** `ContingencyRules.decideNextEvent` skips all of `DecidedEvaluation` while `awaitsOwners` holds, and the checker's `SettlementModel` forbids an activation while a notice is due. A fix must change both, and merge the two waits in `beginWait`.
The delay is that of the wait: at most 15 s and half of the time until the start, or 5 s inside the window.

## `required_kw` counts an effect that cannot be issued

**How it showed.** A deferred effect needed two lines. One was acknowledged, and the home then retired its owner. After a further decline, 40 kW could act, but the round kept `remaining_kw` 80 of `required_kw` 80.
It neither stood down nor sent `TARGET_LOST`. The remaining plant had `TARGET_AT_RISK`.

**Cause.** The home withholds such an effect until the window ends, but cancels only effects whose conditions are false.

**Fix** (blocks of rules version 5). The home compares `required_kw` with the total that remains without the deferred effects that need a retired owner, and without those that rest on them. It computes that for each candidate call, because a call can replace the support.
It also compares without a due notice, because the retirement can follow the decline. The history checker computes the same total with its own solver: it accepts this stand-down, and rejects a notice or a call that replaces it.

**Tests.** `standsDownIfADeclineLeavesRequiredKwOnlyWithAnEffectThatNeedsARetiredOwner` and `standsDownIfTheRetirementFollowsTheDecline`.

**Cost** (argued). Two more fixed points for each candidate call, only in a round with both a deferred effect and a retired owner.

**Still open.** `remaining_kw` and `max_kw` count the effect, so a round that does not stand down sends no `TARGET_LOST`: `countsADeferredEffectThatNeedsARetiredOwnerTowardRemainingKw`, an expected failure.
A notice that names it as lost was not tried, for the [reasons against cancelling it](deferred-effect-on-a-retired-owner.md).
