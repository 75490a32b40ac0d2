# An upgraded participant expired an effect in silence

**Found by** models that tested the audit and reviewed upgrades.

**Symptom.** In a version 1 round, a version 2 participant logged `EXPIRED` and told nobody, so the bundle showed the
effect as executed.

**Cause.** Expiry followed the block's version, and its report the round's.

**Fix.** A version 3 block reports it as `DECLINED`, which every home accepts. A version 3 home also expires version 1
rounds with their window. Each rule of version 3 that needs no new message follows the block, so a bundle's replay now
takes each block's version.

**Tests.** `OldRoundTest`.

**Other attempts.** **Still open:** the home of a version 1 round activates an effect that rests on another
organization's declined pledge, and sends no notice, because that version has no message for either. Delaying the
`Activate` past the window was considered and not built: the round would stay unsettled until then, and release 0.1.0
would still issue the effect. `OldRoundTest` has the expected failure.

**Cost.** The home of a version 1 round cannot tell an expiry from a decline.
