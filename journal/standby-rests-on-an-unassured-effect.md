# Standby was called on an expired acknowledgement or a retired owner

**Found by** a model that tested the core.

**How it showed.** A line's acknowledgement had expired, or the home had retired its owner. When a plant declined 20 s later, the home called the cheapest standby, which required that line.
The round stayed at `assured_kw` 0 of 40,000 beside 40,000 kW of unconditional standby. A deferred effect was activated on an expired acknowledgement too.

**Cause.** `ContingencyRules.selectCall` knew silent effects and overdue owners. Expiry and retirement were added to the warnings, and only retirement to the activation.

**Fix.** Neither kind of effect supports a call or an activation, not even one of its own organization. It still counts toward the target, so an expiry alone calls no standby. A renewal makes the home evaluate the round again.
Without one, a deferred effect expires after the window, and the round settles.

A call may still rest on the valid acknowledgement of an owner that is only unreachable, as the manual says. That plant acts without its organization, the outage usually ends in seconds, and the notice that would replace the call is final. The called plant gets a warning.

**Why the tests missed it.** No workload with standby sent `valid_for`, and the checker's rule for a call's support was the product's. The checker now tests calls and activations with `RoundModel.isUnsupportive`, and `RandomStandbyTest` lets acknowledgements expire.
The checker's exact definition of the call is not applied while such an effect is live, as with a silent owner. Its other checks of the call are.

**Tests.** `UnassuredSupportTest` and `RandomStandbyTest`.

**Cost.** If all standby needs that effect, the round gets `TARGET_LOST`, and the call follows only after a renewal.
