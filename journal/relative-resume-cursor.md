# `troth updates` prints a cursor that skips rounds

**Found by** a model that tested the control room's commands on real processes.

**Symptom.** `troth updates --after now --follow`, ended within 10 s, printed `Resume with --after=now`. A round that opened between the two runs was never printed.

**Cause.** `RoundFeed.poll` resolves a relative start and waits in one call, and the command recorded the position only after that call.

**Fix.** The command's first poll does not wait, so it has a position after one round trip. Before that, it prints no hint for `now`.
The first attempt also dropped the hint for the empty cursor, and `CommandTest.exampleAgentPledgesAndAcknowledges` failed: after a write error in the first page, that cursor rightly lists the open rounds again.

**Cost.** None: the feed already made that request.

**Test.** `ControlRoomCommandTest.printsNoRelativeCursorToResumeFrom` failed without the fix.
