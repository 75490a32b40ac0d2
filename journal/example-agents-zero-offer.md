# The example agents kept a pledge whose offer fell to 0

**Found by** a model that tested the [agents' fixes](example-agents-late-terms-change.md). After a capacity of 0 or a change of product, each agent's pledge
stayed `ACCEPTED`. After a change of product it committed, and the agent discharged. Both also scheduled an effect whose pledge they could not verify.

**Fix.** An offer of 0 withdraws the pledge. The resource's `holders` show whether there is one, so this also works after a restart, and other skipped rounds cost no read.
A change can come too late for a withdrawal, so the agents also decline an effect whose pledge had another product than the battery has now.

An agent must pledge again when the offer rises, but not after an operator's withdrawal, and a pledge does not say who withdrew it.

| Option | Verdict |
| --- | --- |
| Infer it from `other_product`, as before | That flag dates from the submission, so it misses every later change |
| Remember it in memory | A restart loses the round |
| Bind the next revision's name with a pledge that must be refused | A pledge of another product is not refused |
| **An empty file, written before the withdrawal** | Chosen. If it is lost, the agent stays out of that round, which is the safe error |

An unverifiable effect is declined. Skipping it would leave the round counting on power that never comes, and retrying would [block later effects](example-agents-stop.md).
The Java agent took any `INTERNAL` error for a failed verification. That must not cause a decline, so the SDK now has `InvalidReceiptException`.

**Tests.** `ExampleAgentTest.withdrawsAPledgeWhoseOfferFallsToZeroAndPledgesAgain`, `AgentRecoveryTest`, and the two `test_declines_*_effect*` cases of `test_example_agent.py`.

**Cost.** One more read of the resource for each effect, and one file for each withdrawal.
