# An effect kept its last warning after a late stand-down

**Found by** a model that ran the promise check, once in 620 rounds, and then with a script on real processes.

**Symptom.** An owner was down until after the window. The home warned that it was unreachable, and an operator then ended the round at once. When the owner returned, its acknowledged effect
kept the warning `UNACKNOWLEDGED` permanently, although the home had cleared it. The window was over, so no plant acted on that.

**Cause.** `WarningState` listed no warning after an immediate stand-down, because each effect then gets a notice. An order that arrives after the window declines nothing, so nothing replaced the warning.

**Fix.** From rules version 5, the warnings are omitted only while the window has not ended. The history checker's model had the same mistake, and has the same change. The feed must be equal on all replicas, so earlier versions keep the fault.

**Cost** (argued). Such an effect gets one or two more feed entries.

**Test.** `StandDownTest.updatesTheWarningsOfAnOwnerThatGetsAnImmediateOrderOnlyAfterTheWindow` fails without the fix.

## The same run failed for a mistake of the history checker

A notice waited for a probe's answer, which arrived in the 6th of 14 blocks behind a stall. The checker allowed 1 s of block time for the notice, and it came after 1.5 s, in the first ordinary block.
A block behind a stall fires no such timer by design, and the checks of warnings and of owners' reachability already skipped those blocks. The check of a waiting notice now does too, so its second counts only from an ordinary block.
