# An owner issued an effect that required its own declined pledge

**Found by** models that read the clearing code and tested the console.

**Symptom.** If a decline crossed the `Outcome` or the `Activate`, a dependent pledge of the same organization was told
to act until the home's notice arrived.

**Cause.** Only the home evaluated conditions after a decline.

**Fix.** `LostConditions` solves the owner's committed pledges without the declined ones, and assumes that everyone else
delivers. The owner withholds the lost effects and gives their notices. In a version 1 round it declines them, because
that home derives no loss.

**Tests.** `DeclineTest.withholdsTheEffectsThatRestOnTheOwnersOwnDecline`, `OldRoundTest`, and the history checker in
both directions. Spin: `OWN_DECLINE_IGNORED`.

**Other attempts.** The first notice repeated the committed total as `remaining_kw`, which the checker rejected. It now
subtracts what the owner knows to be lost.

The checker's first rule also followed conditions through other organizations' pledges, which an owner never sees, and
failed one random seed.

**Cost.** One solve for each outcome or activation that follows a decline. That notice's `remaining_kw` is an upper
bound.
