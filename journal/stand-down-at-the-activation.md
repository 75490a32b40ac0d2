# The activation of rules version 5 withheld a deferred effect without a stand-down

**Found by** a model that tested the clients, on real processes. A round of release 0.4.0 with `required_kw` of 8 MW had a deferred effect that needed a retired owner. After the home's upgrade that effect was withheld, and 4 MW ran alone.

**Cause.** Version 5 [omits such an effect from `required_kw`](deferred-effects-beside-contingencies.md), but only an input of the round started an evaluation. The next input came when it was too late to cancel effects.

**Fix.** The block that activates version 5 requests an evaluation of each decided round that has a deferred effect. The activation then acts as a retirement at that time would.
As with a retirement, an activation that is too late to cancel effects causes no stand-down.

**Rejected.** A round that was decided before the activation could have kept the earlier rule. It would then issue an effect that rests on an owner whose declines cannot arrive.

**Cost** (argued). One pass over the live rounds at the activation, and one evaluation of each such round, within the block's work limit.

**Test.** `StandDownAtActivationTest.standsDownIfTheActivationWithholdsAnEffectThatRequiredKwNeeds` fails without the fix.
