# A controller that refused a warning's modification was declined

Found by a model that tested the [fix for warnings](openadr-warnings.md), on real processes with a scripted controller.

A running round's home was paused for 20 s, and a plant's event got `HOME_UNREACHABLE` under a higher number. Its controller opts out of any modification of an active event, so the effect was declined. Release 0.4.0 sent no modification, and the plant kept delivering.

## Fix

A warning raises an event's number only until 15 s before its start. Afterwards the comment changes only with a modification that has another cause. The `responseDescription` of each reply to a poll has the
warnings and clearances that the comments lack. It belongs to no event, so it asks for no answer. The log line and its count are unchanged.

| Option | Why not |
| --- | --- |
| Ignore the `optOut` | The controller may have stopped |
| Expire the acknowledgement instead of declining | The warning would still have stopped the plant |
| Change the comment under the same number | A number would denote two contents, and a VEN ignores a number that it has |
| Only log a running plant's warnings | The reason for which the first attempt was not built. The reply's description removes it |

## Tests

`EventUpdateTest.reportsAWarningWithoutModifyingAnActiveEvent` and `reportsAClearanceUntilTheNextModificationOfAnActiveEvent`.

## Cost

Argued: a controller that shows comments but not descriptions no longer shows a running event's warning, and keeps showing one that was cleared after the start. A modification from before the start can still arrive late, if its distribution is lost.
