# The example agents keep a pledge whose offer falls to 0

**Found by** a model that tested the [agents' fixes](example-agents-late-terms-change.md). After a capacity of 0 or a change of product, each agent's pledge
stayed `ACCEPTED`. After a change of product it committed, and the agent discharged.

**Cause.** Both agents compute the offer again, but send no request for an offer of 0. They should withdraw the accepted pledge.

**Fix.** The bug is open. No fix was attempted, because there was no time to test one.

**Test.** `AgentResourceTermsTest.keepsAPledgeWhoseOfferFallsToZero` has the tag `known-issue`, and passes while the Java agent sends no withdrawal after a
capacity of 0. A change of product takes the same branch. The Python agent has no test for this bug.
