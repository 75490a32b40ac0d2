# The history checker accepted a warning of any delay

A model that reviewed the journal found it in release 0.4.0. `WarningModel` compared each warning with its own solution, and required that the last one was
accurate when the logs ended. A home that warned a minute late, after the window's start, passed. So the simulation's seeds said little about "Silence is not hidden".

## The fix

`WarningDelayChecker` scans each finalized round that has changed, every 500 ms of block time from the round's acknowledgement timeout on. A warning that three consecutive
scans find missing, with none sent between them, is a violation. Blocks behind a stall fire no warning timers, so they do not count.

## Options that were rejected

- **A deadline of the first change plus the update delay.** The home's delay is at most the checker's bound, and an evaluation that changes nothing leaves no event. A change just after
  such an evaluation is due one delay later, but the checker would count from the earlier change. So a delay counts from the first scan that finds the warning missing.
- **The last change plus the delay,** which the final check uses. A round with frequent reports would never be due.
- **One scan.** A block fires a bounded amount of timers, so a backlog can delay a correct home by some blocks.

## A false alarm under overload

The first version allowed a fixed second. A model that worked on overload then got about 600 violations from 12,500 rounds at one deadline on 4 cores, and 29,397 from 50,000, with no fault. Warnings were up to 7 s late.
A leader whose store lags lowers `timer_work` to 1,000, which is about 77 rounds of three pledges a block. So the home was working through a backlog in order, as its rules say.
A scan now counts only once the blocks since the first one had enough `timer_work` for all rounds that were pending then. A small federation reaches that in one block.

## The test

The planted bug `late-warning` sends the first warning 3 s late. Of seeds 1 to 6, four failed. The three whose output was read failed only in the new check.
Seeds 41,001 to 41,040 pass without the bug.

## What it costs, and what remains

The checker solves a changed round once more for each scan; that was not measured. A home that logs fewer than three blocks while a warning is overdue is not caught.
The checker still does not require that a participant reports an unreachable home. `WarningTest` and `DetectionTimeTest` cover that.
