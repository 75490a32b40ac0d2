# When a closing round is evaluated

## Problem

The model of the protocol solves a round's conditions after every single vote. That is quadratic in a round of 500,000
pledges. It also has one window, no restarts, and a clock that never pauses.

## Decisions

These are reasoning, checked by tests. The alternatives were not built.

**Messages record, timers decide.** A vote changes a bit set and makes the round's timer due. One function maps (state,
time) to the next event, and the timer runs it until it returns nothing. So a round is evaluated once for a block's
votes, evaluations share the block's work bound with deadlines, and the audit calls the same function on a round's log
without knowing where blocks ended. Two bit-set checks reject most batches before the solver runs.

**A recall is recorded too.** Answering it at once would release a lock whose `READY` vote came in the same block and
had not been evaluated, although the round could have finalized. It is now the last rule of the evaluation.

**Grace restarts lazily.** Restarting every closing round at a leader change is unbounded work in the block that can
least afford it. The machine stores the time of the last discontinuity, and a round compares with it when its own grace
timer fires.

**A heartbeat tells a pause from idleness.** An idle organization produces no blocks, so a gap means nothing. Checking
only whether a timer fired late misses a home that was paused for 2.9 s of a 3 s grace. While any grace runs, a block is
due every 500 ms, and a gap above 1 s is a discontinuity.

**Blocking is transitive across windows.** Let A be blocked, B overlap A, and C overlap only B. If C could pass B, B
would recall it and it would pass again, forever. A waiter that is held back by another therefore counts as blocked.

**Energy is expressed as kW.** A budget's remainder divided by the window's overlap with its period is one more upper
bound on kW. Admission, locks and `TAKEN` needed no second set of rules, only a wider notion of overlap.

**A replacement keeps its escrow class.** A late firm replacement of a shared pledge would hold capacity while the
original's `Prepare` arrives. The original would be `TAKEN`, which is final, and the refusal would not keep it.

**A decline frees nothing.** If it did, the same capacity could count toward two finalized rounds. It only allows the
capacity to be lowered.

## Evidence

`RandomFederationTest` runs 4 organizations with contended resources, every kind of command, partitions, pauses and
leader changes, and asserts that the workload reaches every round event, escrow event, lock state and disposition. With
`-Dtroth.core.seeds=1500`, 1,500 seeds passed with correct peers, and 1,500 with peers that repeat, reorder and alter
messages. It found no bug in the actors, so its checks were tested with planted ones:

| Planted bug | First failing seed | Check |
| --- | --- | --- |
| A lock ignores other locks | 2 | Committed kW above capacity |
| An unanswered firm pledge is left out | 6 | Firm pledges are counted |
| A subscription is never answered | 6 | Nothing is held after healing |
