# The audit rejects an abandoned round's response, and omits the abandonment

**Found by** a model that tested the audit commands on real processes.

**Symptom.** `audit verify` called the unaltered response for every abandoned round `INVALID`. The explanation of a participant's bundle showed its pledges as awaiting the outcome, or as `COMMITTED` if the outcome had arrived after the retirement and been ignored.
Standby that the retirement had declined showed no response.

**Cause.** `ReceiptFiles` knew only a home's outcome as a round's receipt. `ParticipationExplainer` turns messages into the home's events, and an abandonment has none.

**Fix.** The verifier accepts an `Abandoned` message from an organization to itself, and checks the id, the status and the time against it.
The explainer skips the home's messages from an ignored outcome on. `AbandonmentEvidence` then marks the pledges as the owner's view does: abandoned, refused if the answer never came, or declined with the cause `RETIRED`.
A pledge that was withdrawn or replaced is now explained so even if the log ends before the outcome; otherwise it would have been called abandoned.

The same explainer dropped an `Activate`'s lost pledges and the home's warnings, and now shows both.

**Cost.** None. A bundle does not show whether an answer or a call arrived just before or just after the retirement, because the two streams have separate sequences. Such a message is explained as if it had counted.

**Tests.** Four tests of `ParticipantExplanationTest` failed without the fix.
