# The example agents kept an old product and ignored a schedule

**Found by** a model that tested the clients. After `resource put --product charge`, each agent pledged to a `shed` round, scheduled a discharge
for it, and left a `charge` round to abort. With a step of 20 MW, each offered 40 MW, was refused, and gave up.

**Cause.** They built the round feed's filter once, and each attempt used only `capacity_kw`. Energy budgets were ignored too.

**Fix.** Each attempt computes its offer from the current product, schedule and energy balances. A round with an offer of 0 is checked again after each
poll. A pledge that races with a change of product is withdrawn. Rebuilding a filtered feed was rejected: a short round could close during the old long poll.

**Test.** `AgentResourceTermsTest`, `test_example_agent.py`.

**Cost.** The feed has no filter. This fix caused two regressions, in [locked energy](example-agents-locked-energy.md) and
[startup time](example-agents-slow-start.md), and missed [later changes of terms](example-agents-late-terms-change.md).
