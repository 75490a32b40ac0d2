# A warning was cleared as its condition failed

**Found by** a model that tested dispatch on real processes.

**How it showed.** In a round with `standby_kw` and `max_kw`, an effect had `CONDITION_AT_RISK` for a silent plant. That plant declined, and the effect got `CLEARED`, with
`assured_kw` 0 of 800. `CONDITION_LOST` followed a second later.

**Cause.** A warning omits the pledges that a notice names, so `WarningScheduler` evaluates the round first. But the notice waits while the home probes a standby owner, and the warning was sent anyway.

**Fix** (`NOTICE_BEFORE_WARNING`, blocks of rules version 5). No warning is sent while a notice is due. The notice's event sets the warning's timer again.

**Test.** `StandDownTest.keepsAWarningWhileTheNoticeWaitsForTheProbeOfACall`. The history checker now rejects every warning that precedes a due notice.

**Cost** (argued). That update of the warning waits as long as the notice does, which is a round trip, or a second more if the standby owner is silent.
If the answer of an overdue owner would allow a larger call, the notice and every warning wait for it: up to 5 s once the window has begun, and up to 15 s before.

## The fix hid the loss

**Found by** models that tested that fix and the [wait for a standby owner](standby-wait-passes-the-start.md). With every warning withheld, a running plant whose condition was false had neither a notice nor a warning
for 5 s, and a plant could start during the probe. That broke the promise that each affected plant has one of them.

**Wrong guess.** The first fix assumed that a warning during the wait needs a new field for lost conditions. It does not: until the notice, the effect is not cancelled, and a call can still restore it. That is what `CONDITION_AT_RISK` means.

**Fix** (`STANDBY_WAIT_WARNINGS` replaces `NOTICE_BEFORE_WARNING`). While a notice is due and standby is callable, the warning lists those effects as at risk, not as cancelled. Participants of 0.4.0 read a warning without
`unconfirmed_organizations` as cleared, so it names the owners of the callable standby if it has no other. It does not name only the overdue ones, because the warning's replay has no probes.

**Tests.** The two tests of `StandbyWaitTest` that asserted the silence now assert the warnings. `clearsTheWarningOnceTheCalledPlantAcknowledges` covers the end of the wait.
The history checker no longer excuses a missing warning while a notice is due.

**Cost** (argued). A wait of over 100 ms adds one warning and its update. The warning follows the loss by that delay and one hop, and still never precedes the acknowledgement timeout.
