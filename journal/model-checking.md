# Model-checking the closing protocol

## Problem

The simulation samples schedules. The races between recall, parking, subscription and a change of pledge each need
several particular steps in a row, so a passing seed says little about them. The protocol had been explored only in a
sketch with one window, and without withdrawal, replacement, cancellation or `Activate`.

## Decisions

**Spin, following the Java method by method.** Debian has it, so CI needs one package. Quint was not tried. The Java
already keeps votes in bit sets, so pledge sets became bytes, and `solve` a table that is computed once.

**Evaluation and the lock pass are separate steps.** This covers every way of cutting messages into blocks without
modelling blocks. The receiver's checks became assertions, which gives a property that the first sketch lacked: correct
peers never produce an `InvalidMessage`. Three of the twelve planted bugs are caught that way.

**Termination is checked as the absence of any cycle.** A bounded number of timeouts may fire at any moment, and the rest
only at quiescence. No fairness is needed then.

## What went wrong

- The first searches reported double counts everywhere. Spin's cycle search executes the initial step twice, and hidden
  variables are not restored in between, so a table that accumulated was doubled.
- I guessed that once early timeouts stop, messages alone finish every run. Spin refuted that in `crossed-locks`: the
  first round's request expires into a subscription, which does not recall, and the second round holds that lock while
  it waits for the first. Only a grace timer ends this. It is the intended behaviour, so later timers were added.
- That version passed, but so did `NO_RECALL`. While an early timeout was still allowed, the system was never quiescent,
  so the check of runs without timeouts was vacuous, and parking hid the missing recall. The search now branches at the
  start into timers on and timers off. Only the planted bug revealed this.

## First result

Seven configurations with 5.8 million states in all have no violation, so the model found no bug in the protocol. All
twelve planted bugs are caught. The whole run took 2 min 19 s on a loaded machine, 85 s of it in `lock-cycle`, where one
early timeout raises the count from 0.49 to 4.2 million states.

## Rules version 2

Confirmation, declines, notices and expiry each add messages that can cross every other one.

**Staleness is a step, not a clock.** The alternative was an epoch in each request, with a tick that ages all earlier
answers. That orders the organizations' ages by their requests and needs the bound's arithmetic to be complete. Letting
any one answer become stale covers every bound. The step is enabled only just before an evaluation or a precommit, the
only readers, which saves the states in between. The same holds for a participant's view of the window's end.

**A planted bug is searched with one property.** Before, any assertion counted, so a property could be vacuous while
another caught its bugs.

That exposed a vacuous check at once. Two bugs, a lost effect that stays deferred and a missing `TARGET_LOST`, passed.
The final state is checked when no step is possible, and a decline is possible until it happens, so every run ended with
everything declined. Cancellation had hidden deadlocks of cancellable rounds in the same way. Faults may now stop whenever
the actors are idle, which costs up to twice the states (`precommit`: 2.2 to 3.1 million). Two more bugs passed because
their configurations finalized before they could precommit; each needed one more unanswered lock.

**The silence property holds at sending, not at issue.** The first statement was "no effect is issued while the home knows that it
rests on a silent organization". Spin refutes that in `stale-activation`: the outcome is in flight to A, the home sends B
a `Confirm` for another deferred effect, and it times out. No protocol can recall the outcome, and B's commitment stands.
For declines the stronger form holds, because a notice follows.

## Early requests

The lead is not modelled: each organization is first asked at any moment before the deadline, or never, which covers every
lead. A deadline can always pass, so "every round settles" cannot show that an open round blocks an earlier one. A lock
that survives its withdrawal, or a recall that waits for the deadline, would only delay. The deadline's step therefore
asserts that, with idle actors and no timers, the round of the highest priority has settled. That catches both.

Twenty-one configurations with 25 million states have no violation, and all 57 planted bugs are caught. The whole run
took 2 min 50 s on four cores of a loaded machine.

## Rules version 4

Grants share no message with locks, so the model was rewritten. Version 3's evaluator is frozen, and its model is in commit 843f1749. One abstract round
with locks remains, for the priority between versions. The new model is smaller, and lost admission, replacements, the expiry of effects and settlement.

- **A report carries the number of requests that it answers.** A sequence would grow without bound, and no livelock would be a cycle.
- **No timer fires at quiescence.** Version 3 needed one, because an expired request no longer recalled. Now its report lowers `expected_kw`, the round parks,
  and messages alone finish every run.
- Omitting the reports that a decided round ignores took `crossed-grants` from 202,231 to 135,231 states. Early requests in both rounds of
  `early-requests`, and two declines with a stale answer in `conditional-siblings`, did not finish in 100 s on a busy machine, so both configurations were reduced.
- I expected a livelock if a later round's request also reduced an earlier round's share. Spin found none, so that planted bug was dropped.

The model found no flaw. Tests of the Java later found three that it has no property or step for: a parked round lost its priority, a decline consumed a sibling's
partial grant, and a request that crossed a decline got no report.
