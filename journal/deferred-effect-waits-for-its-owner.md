# A deferred effect waited for an answer of its own organization

**Found by** a model that tested the core, on real processes.

**Symptom.** An organization received the home's stream, but could not answer. Its deferred effect expired, although the pledge
that it required had been issued.

**Cause.** The decision lets an effect rest on its own organization without a fresh answer. The activation did not.

**Fix.** In a version 3 block, the activation uses the rule of the decision, and so does the checker.

**Cost.** Each evaluation solves the round once more for each owner of an effect that is still deferred.

**Test.** `WindowEndTest.activatesAnEffectWithoutAnAnswerOfItsOwner`, which failed without the fix.

`PromiseCheckTest` then failed, because `check_deferred_effects` still required a fresh owner. For version 3 it now applies the rule that it applies at the decision.
