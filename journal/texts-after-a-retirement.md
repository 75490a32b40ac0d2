# Three wrong texts and controls in the console and the audit

**Found by** a model that tested the clients, in Chromium and with `troth audit explain`.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The console offered "Report energy…" after the home's retirement, and the report always failed | The button did not know the refusal of rules version 5 | From that version, it is hidden once the home is retired or this organization has left |
| A member without a pledge was said to "have pledges that get no effect" | A forwarded outcome lists the reporting organization in `abandoned_by` | The notice omits that organization unless it has a pledge |
| A participant's timeline had a row of raw JSON for `conditional_kw` | That message has no event, and had no description | It has one, and so have the other three without an event: `condition_inputs`, `confirm` and `withdraw` |

**Tests.** `ConsoleRetirementTest` and `ParticipantExplanationTest.describesEachMessageOfAConditionalPledgeAndAWithdrawal` fail without the fixes. The first edits the API's responses to get a forwarded outcome and a window that has begun.
No test covers the button of an organization that has left.

**Cost.** The timeline no longer prints the fields of `condition_inputs` and `confirm`. The bundle has them.
