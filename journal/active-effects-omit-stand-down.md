# The active effects omit a scheduled stand-down

**Found by** a model that tested the control room's commands on real processes.

**Symptom.** `troth effects --active` listed an effect for its whole hour, although a stand-down ended it after 10 minutes. An agent that restarts from that listing had the same gap.

**Cause.** The time is only in a warning, and the listing has no warnings.

**Fix.** An active effect has `stand_down_at`, from the pledge that the listing reads anyway, and the command prints it. The field is never set in the feed or the log.

**Cost.** One new field in a response.

**Test.** `ControlRoomCommandTest.showsALostTargetUntilAScheduledStandDown`.
