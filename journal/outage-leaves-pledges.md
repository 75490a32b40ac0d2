# An outage leaves pledges of the tripped plant in force

**Found by** models that tested closing, dispatch and the console on real processes.

| Symptom | Cause | Fix |
| --- | --- | --- |
| An effect that had lost its condition stayed acknowledged, the outage reported completion, and the derating was then refused | The outage took the list of active effects, which omits those. A withheld effect is not in the feed's effects at all | It lists every commitment that is not declined, and takes a withheld one from its notice |
| With 100 pledges that could not be withdrawn, each repeat retried the same ones, and a standby pledge behind them was never reached | They were sorted by name | They are sorted by deadline, and those that await the home come last, so each repeat reaches others. The command goes on after a failure while it makes progress |
| The control room's token withdrew nothing, and the round then committed the tripped plant | An operator could decline but not withdraw | From rules version 5, an operator's outage withdraws. A plain withdrawal still needs an agent or an admin |

A cursor in the request would also have ended the starvation, but clients that just repeat the request, as the manual says, would not have gained from it.

**Cost.** An operator can end an open pledge, where it could already decline a committed one. In blocks of version 4, an operator's outage still reports the open pledges as failures.

**Tests.** Four tests of `OutageTest` failed without the fix.
