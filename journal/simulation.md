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

## Review of the changed tests

Five tests were changed after they failed. A model that wrote none of them checked each change. The first four verdicts come from
reading the changes against the product's code; the failing seeds were not run again.

| Change | Was the test wrong? | Was the replacement as strict? |
| --- | --- | --- |
| The operator waits on `voter_ids` (1) | No. The system was wrong, and was fixed | No. The simulated operator waited for every remaining replica, while `troth replica remove` waits for a ready majority. It now uses the command's condition, so the old replica can stop while a minority still lists it |
| A stream with retryable refusals is unanswered (3) | Yes. A retryable refusal reveals no state, and unary calls were never checked for one | No. One such refusal also exempted the accepted pledges of the same stream from the check. A stream in which any pledge has a status is checked again |
| A new replica's disk may be declared intact (4) | Yes. That disk holds everything that its replica ever acknowledged | Yes. The declaration is still made only while a member is dead, after 10 s, and never for a replica that has lost data. The manual forbade it for any empty disk, and is corrected |
| A damaged archive counts as a lost disk (5) | Yes. No copy of the block remained | Yes. The next loss is allowed as soon as every replica has the block, even before the repair. But the documented fault model ended a loss when the replica was ready, and a replica with unnoticed damage is ready. The guarantees now say "until repaired" |
| The flood in the overload test lasts 12 s instead of 6 s | Yes, but not in its duration | No. It accepted a group that kept losing its leader. It is back at 6 s, and now also asserts that the term does not change |

Seeds 1 to 1,500 pass with the two stricter rules.

### Why the flood caused elections

With syncs of 100 ms and 20 MB/s of commands, the group held an election about every second. Without the flood it held none.

My first guess was that a simulated task takes no time, so a replica measures its syncs as zero and never lengthens its timeouts.
That is true, and is now listed as a limit of the simulation, but adding a task's syncs to its clock did not stop the elections.
A trace of the Raft thread then showed single tasks that spent 200 to 650 ms in syncs. The simulation's log segments have 8 or
32 KiB, so every block of 200 to 400 KB started a new one. That syncs the old segment and the directory before the entry itself.
Three syncs for each block, on the thread that sends heartbeats, exceed the timeout of 400 ms. A production segment has 8 MiB.

Seeds 1 to 10, with 9 s of flood:

| Log sizes | The clock includes syncs | Terms begun during the flood | Deadline to effect |
| --- | --- | --- | --- |
| Small | No (seed 1 only) | 4 | 5.3 s |
| Small | Yes | 1 to 4 | 2.6 to 5.2 s |
| Production | No | 0 | 0.7 to 1.3 s |
| Production | Yes | 0 | 0.7 to 1.3 s |

So the system is unchanged, and `OverloadTest` uses the production sizes. With the small ones it fails. By reasoning, a real
group can still lose its leader at the start of a segment if its syncs are slow enough, because the two extra syncs are not part
of the measurement that lengthens the timeouts.

## Seed 8588: a fault in the checker

The first run of 10,000 seeds, at `7f4b34a`, had one failure, with 79 violations that read like a lost log. The telling one
was "block 23 of org-1: invalid wire type". That block held a lock release and also a faulty peer's well-signed garbage. To
justify the release, the checker parsed every message of the block, threw, and never read the rest of that log. The replica had
logged the message as invalid and carried on, as it should. The checker now skips a peer's unparsable message, and the same
seed passes at the same commit. A second reader agreed, and found that the first fix also skipped an organization's messages to
itself, for which no `InvalidMessage` event exists. Those fail the check again. One gap remains: a faulty home's `ReleaseLocks`
that parses but is rejected still counts as an instruction.

With that checker and the tightened harness, seeds 1 to 10,000 pass at `c2437d3`.

## Caps and energy budgets: drawn is not checked

The workload had drawn caps, prices and budgets from the start, and 10,000 seeds passed. To see whether that meant anything,
we planted a bug in each.

**With the merit order reversed, 300 of 300 seeds passed.** The checker tested that a selection was valid and not needlessly
large, and never looked at a price. No test or fixture of `audit` had a capped round or a budget either, and the cross-log
audit compared power but not energy.

- The checker now computes the rule's first pass from its description in `docs/conditions.md`, solving the whole round again for
  each trial. It shares no code with `core`. We did not copy the later passes: they depend on how `core` counts its steps.
- The cross-log audit integrates the commitments over each budget's period.
- The fixtures hold a capped round and a pledge that a budget refuses, so a change to either rule fails `FixturesTest`.

| Planted bug | Failing seeds of 200 | An unmodified `troth audit`, on the fixture history as the faulty build wrote it |
| --- | --- | --- |
| `reversed-merit-order` | 58 | Rejects the round's bundle and the home's archive |
| `uncounted-reserved-energy` | 32 | Rejects the owner's archive. The bundle verifies, since it holds no resource's terms. |
| `uncounted-locked-energy` | 6 | Passed, because that history has no shared pledge on a resource with a budget. It rejects the owner's archive of the later `rules-1-closing` fixture |

Without a planted bug, seeds 1 to 400 had 621 `SURPLUS` pledges and 43 cross-log audits, and neither new check raised an alarm.

## Seed 378: a stream that stalled for good

That run of 400 seeds, at `3a1f089`, had one liveness failure: org-2 had received 15 of org-1's 170 messages, and called it
reachable. A receiver defers small slices until the next heartbeat. One of them removed the serving replica from the key set,
which ended the subscription, and the heartbeat then made that ended subscription the active route. It got no ticks, so it never
counted as silent. `RouteSelector` now ignores such a heartbeat, the seed passes at that commit, and `StreamRoutingTest` has the case.

## The defaults were not simulated

Every seed drew a minimum block interval and small Raft logs, gave Raft and the proposer a thread each, served all connections on
one thread, and measured syncs as zero. A real process does none of that. Changing the existing runs would have removed
interleavings, so each seed now runs twice, and the old settings are the `varied` profile. Adding the `production` profile left the
trace hash of seeds 1 to 24 with `varied` unchanged.

I expected slow syncs on the shared thread to break liveness. They did not: seeds 1 to 4,000 passed. Two other bugs appeared.

- **The counters showed one that no check did.** 1,500 passing seeds logged 4.9 million refused commands, up to 213,000 in one run.
  Concurrent puts of one resource all read the same version, one won, and the rest were logged as conflicts and repeated: 1,109
  events for 60 puts. A replica now runs one subject's puts of a resource one at a time, and the mean fell from 3,250 to 38
  events a seed. Replicas and subjects still conflict with each other. The flood also writes 256 other resources now, because
  queued puts alone make fewer blocks. `OverloadTest` uses one subject for each put, and requires the leader's queue to fill:
  with a single subject, all 198 of its `OVERLOADED` answers came from admission control.
- **Seed 1270 with `varied`, at `60b56d8`, halted a replica with "a majority of replicas has lost its log"**, although no disk had
  a fault. Its proposer was stalled while it was elected and deposed, and then compared the log's height at the election with an
  executed height that included its successor's blocks. The first fix compared only with the height on disk at start, and
  the seed passed. It missed a real loss: a replica fetched blocks up to height 502 with a Raft log that ended near 300, the other
  two lost their disks, and it led without halting. The executed height now counts unless its block has a later term than the
  election, so that loss is still missed if the replica had also missed two elections. `LostLogTest` has the false halt and the loss.

Seeds 1 to 24 had only 2 recalls, both by luck of timing, so unrelated changes broke the test that requires one. `DeadlockProbe`
constructs one. It runs after healing, so it changes no seed's faults.

## Exact oracles for the fold

The checker tests that escrow never exceeds a limit, but not that a refusal was necessary, and no run lasts long enough to forget
a commitment. `IrregularWorkload` runs the fold alone over several energy periods, with unaligned windows and amounts at their
limits. `EscrowOracle` and `DecisionOracle` recompute each admission, refusal, lock, outcome and deferred effect. 3,000 seeds found
no wrong answer. Two planted bugs were found: counting a window's whole energy in each period (seed 0), and forgetting a
commitment before its period ends (seed 121).

Reading the code against the design found two faults that no workload drew:

- A condition on a pledge of another round was accepted, and could never be true. The organization now refuses it for its own
  pledges. For another organization's it would need a lookup on the pledge path, so that reference stays false.
- `taken_by` repeated up to 4 round ids for each pledge. By arithmetic, about 410,000 taken pledges with 64-character round names
  exceed the 120 MiB of a slice, which the receiver would refuse for ever. After 10,000 lists, each now has one id. Cancelling about 70
  closing rounds at once, each with 10,000 long reasons for one organization, would have exceeded it too, because only timers had a
  work bound. Cancellations now share that bound. Neither case was run at full size.

The oracle also shared one fault with the code. Both tested only the increase of a shared replacement, even if the original no longer
fitted and so was counted nowhere. The promise check, which shares no code with either, found it. With the oracle corrected,
the old code fails at seed 133: the workload had drawn the case all along.

## Result with release 0.3.0

With release 0.3.0, seeds 1 to 10,000 pass with both profiles, in 1,037 s with `--threads 18` on a busy 32-vCPU machine
(`TROTH_JAVA_OPTIONS=-XX:+UseParallelGC`). They cover 7.3 million blocks, 374,986 rounds, 583,889 replica starts,
39,385 lost or damaged disks and 10,000 upgrades. Rare paths include 6,487 parked rounds, 3,778 recalls,
3,064 confirmation timeouts, 2,410 activations of deferred effects and 31,545 notices.

## Result with release 0.4.0

Seeds beyond the first few hundred first ran with rules version 4 at commit 4861e7b5, which was too late: five of seeds 1 to 10,000 failed. They were not repeated after the two fixes.

| Seed | Failure | Cause | State |
| --- | --- | --- | --- |
| 980, `production` | Version 4 was activated beside a member with an old release | The leader asked only the certified key set | [Fixed](rules-upgrade.md) |
| 1883, `production` | A block was lost | A damaged record, a paused member and an erased disk | [Fixed](block-discarded-before-spare-copy.md) |
| 3378, `varied` | Three of five Raft logs were corrupt | A scrub skipped a retired segment whose rename was not durable. By reading, a pass that ends just before that rename still missed it | [Fixed](scrub-races-log-retirement.md) |
| 3586, `varied` | A pledge was late, 10 s after the last fault | A state transfer paused execution until its installation timed out. The replica had caught up meanwhile, and so could not skip | [Fixed](state-transfer-pauses-execution.md) |
| 9719, `varied` | No replica of one organization caught up | Not diagnosed. As in seed 1883, a damaged archive and an erased disk preceded it | Passes with the [fix of seed 1883](block-discarded-before-spare-copy.md) |

## Five failed seeds before release 0.5.0

Seeds 25,001 to 27,000 had five failures. Each was a mistake of the checks. Seeds 26,747 and 26,866 failed like 25,403, and pass with its change, but were not traced separately.

| Seed | Violation | Cause | Change |
| --- | --- | --- | --- |
| 25,110 | An owner had not reported its home as unreachable | The checker [allowed no timeout](unreported-unreachable-home.md) for a retired home | Described there |
| 25,403 | A member lacked a warning at the end | The contingency probe had just cut its power. It was ready, but its first block [waited](forgery-with-a-majority-of-keys.md) 2.8 s for the stopped faulty peer, and 1.5 s without an event counted as idle. Waiting 1.5 s after the readiness did not help | The probe ends with a write at both organizations |
| 25,805 | The home showed `condition_lost`, which seemed not to be logged | The home had logged it. The checker found the home's pledge only by the owner's number, which a retirement had kept from the owner | It then looks the pledge up by its id |
