# A firm pledge was admitted into the capacity of a shared pledge that still fitted

A model that tested the closing found it. Of 100 MW, 50 were committed, and another round had shared pledges of 10 MW and then 45 MW. A firm pledge of 40 MW
was admitted, and the round that needed the 45 MW aborted. With the two in the opposite order it was refused. The view marked the 45 MW as `exceeds_capacity`.

**Cause.** Admission protected the pledges that fit greedily in the order of their arrival, which is how version 3 locked them. Since version 4 the home selects any set.

**Fix.** With `PROTECTED_SUBSETS`, a firm pledge must fit beside the largest sum of each round's pledges that fits. Every other set that fits is smaller, so it survives too.
`free_kw` and `shared_kw` use the same function, and `exceeds_capacity` marks a pledge only if it does not fit alone, as its comment in `views.proto` always said.

| Option | Objection |
| --- | --- |
| Protect the sum of the pledges that fit alone, up to what is unreserved | Two pledges of 50 kW in 70 kW would protect 70, and wrongly refuse a firm 20 kW |
| An exact subset sum | Unbounded work in a command that any agent can send |
| **Exact up to 64 distinct sums, and the first option above that** | Above the bound, it can refuse a firm pledge for the few kW that no set would use |

The admission of a *shared* pledge keeps the order of arrival. It can refuse to raise the 45 MW beside the 10 MW, which the documented sum allows, and it displaces nothing.

**Tests.** `ProtectedClaimTest`, `ProtectedClaimsTest` against brute force, and `EscrowOracle` in the random scenarios.

**Cost** (argued, not measured). A firm pledge searches each competing claim that has several pledges and does not fit whole, in at most 128 x 64 steps. The block's work budget is charged for that.

## Above 64 sums

Seven pledges could exceed that bound. Admission now continues with a bit set of all sums, in units of the amounts' greatest common divisor, if the pledges times the free units are at most 2^24:
160 pledges on 100 MW, or 16 on 1 GW. That is at most about 1 ms, which the block's work budget is charged. Subset sum is NP-hard and any agent can send the command, so a bound remains.
Beyond it, `ProtectedClaimsTest.protectsAllUnreservedKwIfTheTableOfSumsIsTooLarge` shows the refusal. `EscrowOracle` no longer has an exception for it.
