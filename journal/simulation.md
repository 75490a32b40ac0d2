# The deterministic simulation

## Problem

The worst bugs of this system need several faults at once, in a window of milliseconds. A test with real processes injects a few
faults a minute, and cannot repeat a failure. All nondeterminism of a replica is behind `Environment`, so the production code can
run on one thread from a seed instead.

## Choices

These were made by reasoning unless a figure is given.

- **Tasks are atomic and take no time.** Each starts after a random delay. Running real threads one at a time would also find data
  races, but needs instrumented locks and a context switch for every step.
- **Power can fail inside a task.** With atomic tasks, "send, then sync" cannot be told from "sync, then send". The disk therefore
  cuts the power before its *n*th operation and unwinds the task with an `Error`.
- **A sync delays its own thread's next task.** Delaying the task's effects instead could reorder them against shared state that the
  task had already changed, which no real thread does.
- **A blocked link holds its frames**, as TCP does, and delivers them late. Dropping them would hide stale messages.
- **Signatures are real.** A fake would need a switch in production code. In a profile, the Java samples were flat, with no method
  above 3.3%, and signing and verifying were 91% of the native samples. I left the cost per seed alone.
- **Planted bugs are patch files**, so production code has no test switch. The price is that a patch can stop applying.
- **Each seed enables a random subset of the faults**, and draws the sizes of the Raft log's snapshots and segments.

## What found bugs, and what did not

The first version passed its first 2,600 seeds, which said more about the simulation than about the system. Its counters showed
why: in 54 seeds, 10 rounds parked and 4 effects were activated. The changes after that:

| Change | Result |
| --- | --- |
| Faults timed at a round's deadline; shorter runs with more faults | Parked rounds rose from 0.6% to 1.3% of all rounds. One false alarm (3, below) |
| Losing the Raft log, the state store or part of the archive alone; removing replicas | The symptom of bug 1 appeared in 2 of 1,700 seeds |
| Stalling single threads for up to 4 s; delaying links | Bug 2 appeared in 1 of 3,700 seeds |
| An experiment with a thread stall after 70% of the faults | Nothing in 1,200 seeds |
| An experiment with 50 s of a command every 2 ms, so that replicas fall far behind | Nothing in 40 seeds |

I had assumed that scheduling delays of up to 20 ms were enough to expose races between executors. Bug 2 appeared only when one
thread could stop for hundreds of milliseconds while the others ran.

## Bugs in the system

1. **A removed replica could be stopped while it was still a Raft voter.** The voters follow the key set one step at a time, but
   nothing reported them, and `troth replica remove` returned once the key set had changed. In the failing seed the old replica was
   switched off when the new one was ready, and the leader lost power while it logged the removal. The group then had four voters,
   one of them dead, so the restarted replica could not finish its recovery handshake and the organization stopped until an operator
   acted. The status now has `voter_ids`, and the commands wait for it.
2. **An agent could lose effects.** `ListEffects` read the agent's resources on the fold thread, and later read the feed on another
   thread up to its current end. If the agent gained a resource in between, the page omitted that resource's effects and the cursor
   moved past them. A page now ends where the feed ended when the resources were read. The regression test in `ApiScenarioTest`
   fails without the fix.

## Failures that were the harness's

3. The check that a replica answers only after catching up counted a pledge stream that ended normally, although it held only
   retryable refusals. The client now treats such a stream as unanswered, and resends it.
4. The simulated operator never declared the disk of a new replica intact. With a dead member, that replica can need the declaration
   like any other. The operator now declares every disk that really is intact.
5. Two seeds destroyed both copies of a block: a bit flipped in one replica's archive and a second replica's disk was erased, while
   the third was partitioned and had never received the block. The organization stopped, and gave no wrong answer. Two of three
   disks are outside the fault model, so a damaged archive now counts as a lost disk until every replica has the blocks. This
   narrows the schedule, and is a real limit of a group of three.
