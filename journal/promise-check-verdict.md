# The promise check's verdict depended on its draw

A model that recorded clients' requests found it in release 0.4.0: `run_scenario.py` had never passed. Its run failed only with `not covered: ['pause']`. The script also
configured history stores, and would have passed although no segment moved.

## The cause and the fix

Each organization drew its own order of the 11 kinds of replica faults. An organization that upgrades late has time for only a few, so a kind could be last in every order.
All organizations now share one order and start at evenly spaced offsets. A kind that is still missing when the time is over is injected then. The run also fails unless a
replica has logged a state transfer and, after an upgrade, a moved segment. The upgrade now starts from release 0.4.0.

## The first run with rules version 5

The product was 569de22a. The machine's load average was 30 to 180 on 32 cores, and the run took 1,021 s. It had 111 faults of every kind, 6 state transfers and 41 moved segments.
The benchmark's checker found no violation in 334,356 pledges. The script failed for three reasons, all in the checks:

| Report | Cause | Change |
| --- | --- | --- |
| The planted `overstate_assured_kw_in_feed` was missed | `check_assured_kw` did not read the pages of a filtered feed, and the last candidate was one | It reads them |
| 58 violations of `check_durability` | Version 5 answers 404 for a pledge that a retired home may have counted. The check took every 404 for a pledge that does not exist | That answer ranks as the final disposition. The change is stricter too: a later `PENDING` is now a violation |
| 2 violations of `check_warnings`, in one round | A plant was declined 2 s after the decision, while the owner of standby was cut off. The notice waited 5 s for that owner, and the manual says that no warning precedes the round's timeout | Before that timeout, a fault of an owner of standby allows the same 15 s as a fault of the home |

In the last case the window was 36 s away when the notice came. The home now [warns before the timeout](no-warning-while-an-early-notice-waits.md), and that allowance is removed.

With these changes the affected checks pass on the same record, and catch their planted errors. The other 4 planted errors that an earlier run had missed need faults, and that run had none.
Of 1,061 finalized dispatch rounds, 208 were half-executed, as the workload intends. Six lacked a warning for 2 s: 4 because the plant's own feed did not answer, and 2 during an outage, for up to 11 s.

## What remains

The script covers no site recovery, `organization leave` or S3 store.
