# A deferred effect was issued on a retired owner

**Found by** a model that ran every case of `FaultPairSweepTest`. A plant's effect waited for a partitioned owner. Meanwhile the home retired another owner, whose acknowledged effect it also needed. When the partition ended, the effect was issued, with only a warning.

**Cause.** A retired owner counted as fresh for ever, so that the round could settle. But it cannot report a decline, so nothing may newly rest on it.

**Fix** (`UNSUPPORTIVE_RETIRED_OWNERS`, blocks of rules version 5, rounds from version 4). It counts only once the window has ended by every clock. A notice [cancels the effect](deferred-effects-beside-contingencies.md#remaining_kw-and-max_kw-count-that-effect).
The history checker had the same exception for retired owners, and now has it only after the window.

**Rejected.** The first fix left the effect deferred until it expired, because the acknowledged effect stands. It then counted toward `remaining_kw` and `max_kw`. A decline as `RETIRED` tells a participant of 0.4.0 that it was itself retired.

**Cost** (argued). The agent gets `CONDITION_LOST`, although the retired owner's plant may act. Rounds of versions 1 to 3 keep the fault, which `RetiredOwnerSupportTest` shows.

**Test.** `FaultPairSweepTest.cancelsADeferredEffectThatRestsOnARetiredOwner`, which asserted the violation before.
