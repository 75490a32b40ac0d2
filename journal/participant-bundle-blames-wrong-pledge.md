# A participant's explanation blames a healthy pledge

**Found by** a model that tested closing and escrow on real processes.

**Symptom.** An agent declined a pledge after the deadline, while its replacement was pending. `audit explain` of the participant's bundle then called another, healthy pledge declined, or threw a `NullPointerException`.

**Cause.** `EffectEvidence` took the count of accepted pledges as the replacement's number. The two are equal only in the home's bundle; a participant's has gaps.

**Fix.** It uses the number in the home's answer. `AssuranceEvidence` also counts, but its list is used only for a home's bundle.

**Cost.** None.

**Test.** `ParticipantExplanationTest.appliesAnInheritedDeclineToTheReplacement`. Without the fix, one foreign pledge gave the wrong blame, and three gave the exception.
