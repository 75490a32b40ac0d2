# The home's view of a round omitted fields of its own pledges

**Found by** a model that tested the core.

**How it showed.** The home listed its own pledge as `ACKNOWLEDGED`, without `acknowledgement_expired` or `instance`. `GetPledge` had both, as had the round's view at any other owner.

**Cause.** The home lists pledges from the round's state, and `ParticipationViews.addOwnEffects` added only the two fields that an owner alone knew when it was written.

**Fix.** It adds every field that only the owner has: also `delivery_version`, `change_pending`, `withdrawal_refusal`, the `decline_reason` of a stand-down, and a `condition_lost` that precedes the notice.
Taking the owner's whole view was rejected: for one block after a call or a report, the pledge would contradict the round's totals.

**Test.** `RandomStandbyTest` compares each of the home's pledges in the round's view with `GetPledge`, as a whole.

**Cost.** One more copy of each listed pledge of the home. It was not measured.
