# `troth end --at` with a past time stops every plant at once

**Found by** a model that tested the control room's commands on real processes.

**Symptom.** `troth end --at 00:10 --time-zone Europe/Paris`, typed before midnight, means today's 00:10. Every plant stood down at once, for good, with exit status 0.

**Cause.** The home takes a past time as now. That is right for the API, where a timely request can arrive late, and a late stand-down must still stop the plants. The command passed on a time that was past when it was typed.

**Fix.** The command refuses an `--at` before its own clock, prints the instant that it resolved, and says how to stand down now. `--at +0s` still works, because one clock reading serves both.
Taking a past time of day as tomorrow's was rejected: an operator who types 14:05 at 14:06 would get no stand-down at all.

**Cost.** A repeat after an unknown result is refused once its time has passed, and must omit `--at`.

**Test.** `ControlRoomCommandTest.standsNoRoundDownAtAPastTime` failed without the fix.

## The same mistake in an outage's window

A model that tested the clients typed the night's outage before midnight, as `troth outage --window 00:00/4h`. That window had ended 18 hours earlier, so the command printed "Nothing remains in the window"
and exited with 0, while the night's effect stayed in force. `resource put --step` and `--energy-budget` had the same gap.

`TimeOptions.resolveEffectiveWindow` refuses an ended window whose start has no date, and names the instants that it read. An ended window with a date is still accepted: it is unambiguous, and
`--step` replaces all steps, so a script repeats the past ones. `refusesAnEndedWindowOnlyWithoutADate` tests it. The cost is that a past step of today needs its date.
A model that tested this found that `23:30/00:30` was reported as ended too, with advice that did not help. The replica's error for an inverted window is shown again.
