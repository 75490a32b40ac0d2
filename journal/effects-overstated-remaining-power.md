# `troth effects` overstated what a round has left

**Found by** a model that tested the clients. The notice of a decline said "has 40 MW" when 20 MW remained.

**Cause.** A notice's `remaining_kw` is what the organization had last heard from the home, so it omits the decline that the notice reports.
The command printed this upper bound as the round's current power.

**Fix.** It prints "has at most". Subtracting the pledge would be wrong for one of another product, and would miss its dependents. `troth show` has the current value.

**Test.** `RulesVersion2ClientTest.agentCancelsAnEffectThatLosesItsCondition`.

**Cost.** The line's text changes. The JSON does not.
