# A scheduled stand-down hides a lost target

**Found by** a model that tested the control room's commands on real processes.

**Symptom.** A round had a stand-down for 50 minutes later, and a decline left 40 of its 60 MW. `show`, `watch` and `rounds --decided` printed no `BELOW TARGET`, while the agents got `TARGET_LOST`.
The list did not print the stand-down at all, and printed `0 MW` for an abandoned round, whose outcome is unknown.

**Cause.** `RoundText.formatRemainder` tested whether a stand-down exists, and not its time.

**Fix.** The mark is omitted only from the stand-down's time on. An immediate stand-down counts as past whatever the host's clock says; a scheduled one is compared with that clock, like the command's other times.
The list prints the stand-down and the abandonment.

**Cost.** None.

**Test.** `ControlRoomCommandTest.showsALostTargetUntilAScheduledStandDown` failed without the fix.
