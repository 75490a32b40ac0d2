# A round finalized too late for its outcome to arrive

**Found by** a model that tested the end of a window.

**Symptom.** With all links working, the home issued its effect, and the effect that it required expired at the other
organization.

**Cause.** The last instant for a decision was also the last instant for an effect. Activations and precommitted rounds
had the same fault.

**Fix.** The home expires a round 5 s before the window ends, or halfway from the deadline if that is later. Waits end
before that limit. Near the window's end, it activates no effect that rests on another organization's unissued one.

**Tests.** `WindowEndTest`, with clocks 1.5 s apart, and the history checker. `FreshConfirmationTest` now expects its
expiry 5 s earlier.

**Other attempts.** Letting a participant issue effects after the window was rejected, because it tells a plant to act
too late. A fixed margin would abort every round with a short window.

**Cost.** Rounds that could have finalized within the margin abort. If the window ends less than 10 s after the
deadline, the margin is smaller, and a larger clock difference can still split the round.
