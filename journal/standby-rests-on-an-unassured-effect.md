# Standby was called on an expired acknowledgement or a retired owner

**Found by** a model that tested the core.

**How it showed.** A line's acknowledgement had expired, or the home had retired its owner. When a plant declined 20 s later, the home called the cheapest standby, which required that line.
The round stayed at `assured_kw` 0 of 40,000 beside 40,000 kW of unconditional standby. A deferred effect was activated on an expired acknowledgement too.

**Cause.** `ContingencyRules.selectCall` knew silent effects and overdue owners. Expiry and retirement were added to the warnings, and only retirement to the activation.

**Fix.** Neither kind of effect supports a call or an activation, not even one of its own organization. It still counts toward the target, so an expiry alone calls no standby. A renewal makes the home evaluate the round again.
Without one, a deferred effect expires after the window, and the round settles.

A call may still rest on the valid acknowledgement of an owner that is only unreachable, as the manual says. That plant acts without its organization, the outage usually ends in seconds, and the notice that would replace the call is final. The called plant gets a warning.

**Why the tests missed it.** No workload with standby sent `valid_for`, and the checker's rule for a call's support was the product's. The checker now tests calls and activations with `RoundModel.isUnsupportive`, and `RandomStandbyTest` lets acknowledgements expire.
The checker's exact definition of the call is not applied while such an effect is live beside conditional standby, because the search [is not exact there](standby-search-beside-an-unsupportive-effect.md). Its other checks of the call are.

**Tests.** `UnassuredSupportTest` and `RandomStandbyTest`.

**Cost.** If all standby needs that effect, the round gets `TARGET_LOST` unless a renewal ends the wait below, and the call follows only after a renewal.
A round with `required_kw` stands down if its only sufficient standby needs a retired owner.

## A late renewal cancelled a healthy plant

**Found by** a model that tested this fix.

**How it showed.** A line's agent renewed 1 s late, and a plant declined in that second. The only standby required the line, so the home sent the notice at once.
A plant that required the whole target got a final `CONDITION_LOST`. The call followed 0.5 s later, and the round stayed at 40 of 80 kW.

**Cause.** The notice waited for an overdue owner whose answer would allow a better call, but not for a renewal that would.

**Fix.** The same bounded wait covers a renewal, and a renewal evaluates the round in its own block. The checker and the audit accept that wait for as long as the other. The first version of the fix omitted the audit, which then reported a withheld notice.

**Tests.** `UnassuredSupportTest.cancelsNoDependentIfARenewalFollowsTheDecline` and `warnsTheDependentAndCancelsItAfterFiveSecondsWithoutARenewal`, and `ExpiryAuditTest.acceptsANoticeThatWaitedForARenewal`.

**Cost.** If the claimant is dead, the notice is 5 s later, and the dependents have a warning meanwhile. A round without `confirm_firm_pledges` waits for neither.
