# A restarted example agent scheduled an effect whose condition was lost

**Found by** a model that tested the clients. The agent acknowledged and scheduled a running effect, and cancelled it only at its notice.

**Cause.** It relied on the acknowledgement to fail, which happens only for a declined effect.

**Fix.** It reads the pledge first, and leaves an effect with `condition_lost` to its notice. Searching the page would miss a notice in a later one.

**Test.** `RulesVersion2ClientTest.agentNeverSchedulesAnEffectThatHasLostItsCondition`, `test_example_agent.py`.

**Cost.** One read for each effect. An effect whose pledge cannot be verified is still scheduled until its notice.
