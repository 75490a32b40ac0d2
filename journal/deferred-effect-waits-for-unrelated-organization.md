# A deferred effect waited for an unrelated organization

**Found by** a model that tested clearing.

**Symptom.** An effect expired although both organizations that it needed had applied the outcome, because a third was
down.

**Cause.** After the decision, the home sent no `Confirm` while any was awaited.

**Fix.** It leaves out the organizations that owe an answer, and asks the others if the effect holds among them.

**Tests.** `EarlyRequestTest.activatesAnEffectWhileAnUnrelatedOrganizationIsAwaited`.

**Cost.** None beyond that `Confirm`.
