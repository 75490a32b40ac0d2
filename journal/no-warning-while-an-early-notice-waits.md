# No warning while a notice waited in a round's first 15 s

**Found by** the [promise check](promise-check-verdict.md), which then excused the case.

**How it showed.** A plant was declined 2 s after the decision, while an owner of standby was cut off. The notice waited for that owner, and the dependent plant had no warning either, although the home knew of the decline.

**Cause.** No warning preceded the acknowledgement timeout of up to 15 s, so that acknowledgements in flight cause none.

**Fix.** `WarningRules.getTimeoutMillis` ends that timeout once a notice has waited for 1 s after its loss. After a first warning, updates follow at once, so it is cleared in time. `WarningScheduler` moves the timer when the wait begins,
and moves it back if the notice comes first. A wait for one round trip, which every call under `max_kw` has, causes no early warning. The promise check's exception is removed, and the checker requires the early warning.

**Tests.** `StandbyWaitTest.warnsBeforeTheAcknowledgementTimeoutOnceANoticeHasWaitedForASecond` and `keepsTheAcknowledgementTimeoutAfterAShortWait`.

**Cost.** Such an early warning also lists the effects whose acknowledgements are still in flight as `UNACKNOWLEDGED`, until they arrive. Omitting them would overstate `assured_kw`.
