# A reason counted unconfirmed pledges

**Found by** a model that tested clearing.

**Symptom.** A reason said `95000 of 100000 kW` where only 50,000 kW would hold.

**Cause.** Pledges outside `possible` were explained against `possible`, which includes `UNCONFIRMED` ones.

**Fix.** A version 3 block explains every unmet pledge of a finalized round against the final set.

**Tests.** `EarlyRequestTest.countsNoUnconfirmedPledgeInAReason`.

**Cost.** None.
