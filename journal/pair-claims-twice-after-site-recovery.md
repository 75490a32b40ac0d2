# Both instances of a pair started one effect after a site recovery

**Found by** a model that ran a redundant pair across a site recovery, on real replicas.

**How it showed.** Instance `a` had claimed and started an effect, in blocks that the site lost. After the recovery, `b` claimed it first and started it too. `a` ran on.

**Cause.** Each instance reads its pledges again after a refused cursor, and the pledge had no claim. `b` ignored that it had seen one.

**Fix.** An entry that was claimed elsewhere stays so, unless its terms have changed. The claimant repeats its claim. If it has died, the effect is unassured and warns, as without a recovery.

Stopping the former claimant was rejected by reasoning: both drive one device, so its `onStop` could follow the partner's `onStart`.

**Test.** The scenario `site-recovery-loses-claim`, in both languages. **Cost.** None. A partner that has also lost its file cannot know of the claim, and can still start the effect a second time.
