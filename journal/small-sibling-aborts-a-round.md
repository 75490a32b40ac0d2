# A small shared pledge excludes a larger one, and the round aborts

**Found by** a model that tested the core on real processes. Its random load hit this in 3 of 5,218 rounds.

**Symptom.** A resource with 60 kW free backs shared pledges of 20 and then 50 kW in a round whose target is 30. The round aborts as `TARGET_NOT_MET`.
With the order reversed, it finalizes.

**Cause.** A round's pledges get a resource in the order of their acceptance, so the 50 kW vote `TAKEN`. The home retries such a pledge only if it fits
beside all `possible` pledges of its resource, and the 20 kW stay possible.

**The attempt.** Before that abort, a prototype took the first retryable pledge of each resource in place of its siblings. If the target was then met, it released
their locks and retried that pledge. The core's random tests and its replay of released output passed. It was not run in the simulator or on real processes.

| Case, with 30 kW free | Now | With the prototype |
| --- | --- | --- |
| 10 and 25 kW, 15 needed | Aborts | Commits 25 kW |
| The same, and the owner pauses for a minute after its `TAKEN` vote | Decides during the pause | Stays `CLOSING` for the whole pause, with another organization's firm pledge held |
| 5, 10 and 25 kW, 30 needed | Aborts | Still aborts |

It was dropped because it fixes only some cases and adds a wait. A full fix must choose a subset of each resource's pledges, subject to their conditions, in place of the order of acceptance.

**Test.** `EarlyRequestTest.selectsTheSiblingThatMeetsTheTarget` shows the abort in version 3. In [rules version 4](level-triggered-closing.md), the home chooses that subset.
