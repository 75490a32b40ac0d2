# A called pledge's notice overstated `remaining_kw`

**Found by** a model that tested dispatch on real processes.

**How it showed.** Under `max_kw`, a small plant tripped and then a large one, and a call did not restore the target. The called plant's only `TARGET_LOST` said that 750 of 800 kW remained. The round had 250.

**Cause.** The owner takes the greater of the round's and the call's totals to decide whether the notice is due, and stated that same figure.

**Fix** (`CALL_REMAINING_KW`, blocks of rules version 5). The notice states the call's total. It costs nothing.

**Test.** `StandDownTest.statesWhatRemainsAfterTheCallInTheNoticeOfACalledPledge`.
