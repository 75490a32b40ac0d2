# The example agents missed a round after a late change of terms

**Found by** a model that tested the [fix for stale terms](example-agents-stale-terms.md). The product changed 8 s before a deadline, and the round aborted
without a pledge. A step of 39 MW followed a pledge of 50 MW, which no longer fitted, and a 1 MW round aborted.

**Cause.** The agents checked skipped rounds only after a 10 s poll, and never checked a round to which they had pledged.

**Fix.** The poll lasts 1 s while a round is open. The agents record each round's offer, and replace the pledge if new terms change it. A replacement's name
ends in its revision number. An agent reads the earlier revisions before it submits one, so a restart cannot leave two live pledges.

**Test.** `ExampleAgentTest.replacesPledgeAfterScheduleChangeAndRestart`, `AgentResourceTermsTest.shortensThePollWhileARoundIsOpen`;
`test_shortens_poll_while_round_is_open` and `test_continues_from_revisions_of_earlier_run` in `test_example_agent.py`.

**Cost.** While a round is open, an idle agent sends one poll and one read of the resource a second. A replacement takes one repeat of the first pledge, and one read
for each revision. A change less than about 1 s before a deadline can still be too late, because no feed reports it.
