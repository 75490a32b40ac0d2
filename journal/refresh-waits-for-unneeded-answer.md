# A precommitted round finalized, and all of its effects expired

**Found by** a model that tested the core, on real processes, in one run.

**Symptom.** A needed participant was 2.5 s away, and an organization with an unneeded pledge of 1 kW was paused. Without that pledge, the round issued all 100 kW.

**Cause.** The round [keeps its answers fresh](precommitted-round-over-a-slow-link.md) before the window's end, but asked nobody while any answer was awaited.

**Fix.** It asks those that owe no answer, whoever else is awaited. The cost is more `Confirm` messages in that period, which I did not measure.

**Test.** `WindowEndTest.issuesEveryEffectOverASlowLinkWhileAnUnneededOrganizationIsAwaited`. Without the fix, its second case issues none of the three effects.
