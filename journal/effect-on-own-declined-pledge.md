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

## An issued effect got no notice while the home was down

**Found by** a model that checked histories against the promises.

**Symptom.** A plant required its own organization's line, and both effects were issued. The line was declined while the home was paused, and
the plant's instruction stood throughout the window.

**Cause.** The owner solved its conditions only for an `Outcome` or an `Activate`.

**Fix.** A decline solves them too, and gives each lost, issued effect its notice.

**Test.** `DeclineTest.notifiesTheOwnersIssuedDependentsWhileTheHomeIsDown`.

With 3,000 seeds, the random suite then found that an owner can show `condition_lost` for a pledge whose home shows only its decline. The pledge was declined
after the owner's notice and before the home's. The comparison of the two views now allows that case, and the history checker solves the condition to verify the loss.

A retired round has no `condition_inputs`, so leaves about other organizations count as true. That notice's `remaining_kw` is an upper bound.

## The notice stopped at 64 pledges

The fix above solved the conditions for each decline. A decline is never refused for load, so it skipped an owner with over 64 pledges or 16 KiB of conditions in the
round. A utility has about 70 agents.

**Fix.** The owner solves each affected round once, at the end of the block, as the home does, and has no limit. It does not cache the stored pages that it only reads.

**Test.** The same test with 65 and 902 pledges failed before.

**Cost.** A block with a decline reads all of the owner's pledges in that round, and solves them if an issued effect has a condition. That work is not split, so a very large round
now stalls its owner's block as it does its home's.
