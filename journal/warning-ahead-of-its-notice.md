# A warning was cleared as its condition failed

**Found by** a model that tested dispatch on real processes.

**How it showed.** In a round with `standby_kw` and `max_kw`, an effect had `CONDITION_AT_RISK` for a silent plant. That plant declined, and the effect got `CLEARED`, with
`assured_kw` 0 of 800. `CONDITION_LOST` followed a second later.

**Cause.** A warning omits the pledges that a notice names, so `WarningScheduler` evaluates the round first. But the notice waits while the home probes a standby owner, and the warning was sent anyway.

**Fix** (`NOTICE_BEFORE_WARNING`, blocks of rules version 5). No warning is sent while a notice is due. The notice's event sets the warning's timer again.

**Test.** `StandDownTest.keepsAWarningWhileTheNoticeWaitsForTheProbeOfACall`. The history checker now rejects every warning that precedes a due notice.

**Cost** (argued). That update of the warning waits as long as the notice does, which is a round trip, or a second more if the standby owner is silent.
If the answer of an overdue owner would allow a larger call, the notice and every warning wait for it: up to 5 s once the window has begun, and up to 15 s before.
