# A starting example agent pledged up to 87 s late

**Found by** a model that tested the [fix for stale terms](example-agents-stale-terms.md), which caused it. Of 30,000 open rounds, 10 had the agent's product.
On a loaded machine, pledging to them took 80 to 87 s in Python and 12 to 18 s in Java, against about 0.5 s and 4.4 s before that fix.

**Cause.** Each round of another product took a place in the pledges' queue, and one read of the resource.

**Fix.** The agents skip such a round by the product that they last read. One read after each page of the feed corrects a stale product.

**Test.** `AgentResourceTermsTest.readsNoResourceForRoundsOfAnotherProduct`; `test_reads_no_resource_for_round_of_another_product` in `test_example_agent.py`.

**Cost.** The feed still has no filter, so a starting agent lists every open round. The case above takes 1.3 to 2.0 s in Python and 4.2 to 4.7 s in Java.
