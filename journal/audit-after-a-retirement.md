# The audit contradicted the API after a retirement

**Found by** a model that tested the audit on real processes. It compared `explain` and `history` with the API's views.

| Symptom | Cause | Fix and test |
| --- | --- | --- |
| A pledge that was pending when its organization retired the home was "refused" with `INVALID_STATE`. The home had accepted it, and the API said `NOT_FOUND` | The [earlier fix](answers-after-retirement.md) changed the code in the views. The index and the explanation each had their own copy of the old one | Both give `NOT_FOUND`, and the explanation says that the home may have counted it. `AbandonmentEvidenceTest` |
| A deferred effect whose owner the home had retired had the state `UNKNOWN` in a settled round | `EffectEvidence` drew no conclusion from the home's own declines | An effect that the home declined, and never activated, is `NOT_ISSUED`. That covers `acknowledge_within` too. `RetiredOwnerExplanationTest` |
| In a participant's bundle, an effect that was deferred when the participant retired the home was `UNKNOWN` | `AbandonmentEvidence` set the decline, but not the effect's state | It is `NOT_ISSUED`. `RetiredOwnerExplanationTest` |
| A `StandbyCall` that arrived after that retirement made the pledge `COMMITTED`, and hid its decline | The log has a message that the state machine discarded. A bundle does not show the block that delivered a message, so `explain` cannot detect that | The export omits the home's messages that follow an abandonment with the outcome. `RetiredOwnerExplanationTest`. One attempt on real processes did not hit the race |

If the home retires an owner that has not confirmed the outcome or an activation, `UNKNOWN` is true: the home's log cannot show what the owner did. The manual had denied that case, and now states it.

The fixes cost nothing. Rows that release 0.4.0 has already indexed keep `INVALID_STATE`, which is what its API answered.
