# Another round's lock permanently lowered an example agent's offer

**Found by** a model that tested the [fix for stale terms](example-agents-stale-terms.md), which caused it. A 40 MW battery had 60 MWh, of which a waiting
round locked 40 MWh. Each agent offered 20 MW to a second round. The first was cancelled, and the second aborted with 60 MWh free.

**Cause.** The offer used `remaining_kwh`, which subtracts locks. The admission of a shared pledge does not.

**Fix.** The offer adds the energy of the locked shared pledges in `holders`. That list ends at 1,000 entries, so with a full list the agents first try the full power.
They also replace a pledge when released energy raises the offer. Replacement alone was rejected: a lock can outlast the second round's deadline.

**Test.** `AgentResourceTermsTest.offersWhatTheCurrentTermsAllow`; `test_offers_energy_that_another_round_has_locked`,
`test_tries_full_power_if_holders_are_truncated` and `test_raises_offer_after_energy_is_released` in `test_example_agent.py`.

**Cost.** A change of `remaining_kwh` makes the agent compute the offer of each open round again.
