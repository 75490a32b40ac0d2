# A plant started while its notice waited for a standby owner

**Found by** a model that tested the [wait for an overdue standby owner](standby-call-misses-the-target.md). On real processes, a required plant tripped 4 s before the window, while the owner of the
only sufficient standby was stopped. The dependent got its `CONDITION_LOST` 1.2 s after the start, and no warning before it.

## Cause

The wait took its length from the time to silence, which is at least 5 s. Warnings are withheld while a notice is due, because they omit the pledges that it names.

## The fix, in blocks of rules version 5

The wait for a loss before the window takes at most half of the time until the start. That still left the probe before a call, and the window, without a warning. A [later fix](warning-ahead-of-its-notice.md#the-fix-hid-the-loss) warns during the wait.

## Cost

Argued: within 10 s of the start, a shorter pause of the standby owner than before can make the call miss the target. In the window, a running plant gets the notice of a lost condition up to 5 s later than in version 4.

## Test

`StandbyTest.endsTheWaitForAStoppedOwnerBeforeTheWindowStarts` fails without the fix.
