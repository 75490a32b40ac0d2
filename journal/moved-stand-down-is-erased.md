# Moving a stand-down earlier erased it at an owner that was down

**Found by** a model that tested the core.

**How it showed.** An owner had announced a stand-down to its agent, and was then paused until the window had ended. The operator moved the stand-down earlier meanwhile. The plant had stopped, but its effect stayed `ACKNOWLEDGED`, and the home showed the full `assured_kw`.

**Cause.** A block executes messages before timers. The second order replaced the due timer by one at the block's time, which was after the window, and such a timer declines nothing.

**Fix.** From rules version 5, the new timer is due no later than the one that it replaces.

**Why the tests missed it.** The checker overwrote the stand-down's time in the same way, so it expected no decline. It now keeps the earlier time. `RandomStandbyTest` pauses owners between two orders, until about the window's end.

**Tests.** `StandDownTest.declinesAtAnOwnerThatGetsAnEarlierOrderOnlyAfterTheWindow` and `RandomStandbyTest`.

**Cost.** None.
