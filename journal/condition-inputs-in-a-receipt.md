# A receipt showed an agent another agent's zone and kW

**Found by** a model that tested the clients, on real processes.

**Symptom.** Under rules version 3, the receipt of an outcome had the zone, the zone's total and the false leaves of another
agent's condition.

**Cause.** `condition_inputs` was a field of `Outcome`, and a receipt has the whole message.

**Fix.** The inputs are a separate message directly before the outcome. A receipt discloses neither that message nor its salt, so
agents keep the receipts that they get under version 2.

**Cost.** One more message and event for each organization that needs inputs.

**Test.** `AgentViewTest.receiptHasNoInputsOfAnotherAgentsCondition`, which failed without the fix.
