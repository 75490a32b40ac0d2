# A precommitted round issued 10 of its 100 MW

**Found by** a model that tested the core, on real processes.

**Symptom.** Two pledges of 45 MW required each other. The round precommitted and waited for an unneeded vote until shortly before
its window ended. At a round trip of 1.2 s, or after an outage of the home, only the unconditional 10 MW were issued.

**Cause.** The answers went stale during the wait, so the outcome deferred the two effects. Their activation takes three such
round trips, and the margin for it was fixed.

**Fix.** The outage is covered by the delivery limit, which now holds back a precommitted round too. For slow links, the home
keeps the answers fresh from when the measured round trips leave no time for an activation, and then does not finalize while
staleness would defer a member of `carrying`.

**Cost.** A few `Confirm` messages. If an owner does not answer in that period, the round finalizes after its window and every
effect expires. The checker now allows a `Confirm` after a precommit in that period.

**Test.** `WindowEndTest.precommittedRoundIssuesEveryEffectOverASlowLink`. Without the fix, it failed for each round trip from 1.2
to 3.5 s.
