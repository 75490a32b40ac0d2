# An earlier loss used up the wait for a standby owner

**Found by** a model that read the [wait for an overdue standby owner](standby-call-misses-the-target.md), and shown in the in-process federation. A standby pledge was declined, and a plant tripped 15 s later,
during a pause of 3 s. The home did not wait. It spent `max_kw` on a smaller pledge, and 650 kW remained of a target of 800 kW.

## Cause

Only a notice cleared the time of the loss, and no further loss replaced it for 17 s. A standby pledge's decline and a silent effect need not cause a notice.

## The fix, in blocks of rules version 5

The loss that makes a notice due always starts the wait anew. Later losses do not, so a notice still waits for at most 15 s.

## Cost

Argued: a call that already waits because of a silent effect can wait once more after a decline.

## Test

`StandbyTest.waitsForABrieflyPausedOwnerAlthoughAnEarlierLossHadNoNotice` fails without the fix.
