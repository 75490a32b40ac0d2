# A pledge was taken by a round that committed nothing

**Found by** a model that reviewed the journal, and shown on processes by another. A rival stated an intent for a battery while it waited behind a paused
organization. A later round finalized at once, with its pledge of that battery `CAPACITY_TAKEN` by the rival. The rival was cancelled 3 s later, within the later round's grace of 30 s.

**Cause.** Version 3's precommit was binding, so a rival could rely on it. Version 4 replaced it with an intent, which a cancellation, a decline, a stale owner or a recall
can end, but a finalization still treated it as a commitment. A request that had timed out had the same fault: its `expected_kw` omits what earlier rounds merely hold.

**Fix** (`ADVISORY_INTENTS`, by block). An intent lowers only the `expected_kw` of later claims, and prevents no recall. A round waits for `attainable_kw`, and only a pledge above that is `CAPACITY_TAKEN`.
One that still lacks its grant when the wait ends is `UNCONFIRMED`. `taken_by` then names only commitments, firm holds, precommitted locks and declined grants.

| Option | Objection |
| --- | --- |
| Make the intent binding | The round would have to finalize although an owner has gone stale or declined |
| Keep intents, and only wait for `attainable_kw` | An intent also blocks an earlier round's recall. Two rounds that each intend what the other waits for would deadlock until grace ends |
| Keep the early finalization, and call the pledge `UNCONFIRMED` | The pledge is still lost within grace |
| No intents, and nothing else | It brings back the gridlock: behind one stalled round, every round of a chain with a short `decide_by` waits, and expires |
| No intents, and the wait for any rival ends at the cutoff before `decide_by` | The first fix. It [shortened grace and lengthened gridlock](#what-the-first-fix-broke) |
| **Only later claims count an intent, and the wait for intended kW ends at that cutoff** | Chains resolve one round after another |

The first version ended every wait at that cutoff, and `WindowEndTest` showed a paused owner losing a pledge that used to count. `finalizesAChainBehindTheRivalOfAStalledRoundBeforeDecideBy` has a chain of 20 rounds. Built without the cutoff, all 20 expire.

**Tests.** `GrantPriorityTest.commitsAPledgeWhoseRivalIsCancelledWithinGrace`, `GrantTest.namesOnlyTheRoundThatHasTakenCapacity`, and `JUSTIFIED_EXCLUSION` in the Spin model, which
catches version 4's rule as a planted bug. The history checker and the promise check no longer accept an intent, or a timed-out request, as the cause of `CAPACITY_TAKEN`.

**Cost.** On state machines 60 ms apart, a chain of 20 rounds that each hold one neighbor's resource took 113 ms, and now takes 1,981 ms. A longer chain ends with grace, 3 s by default.
Argued, not measured: a round that resumes after parking waits for one more grace
if an unreachable home still holds a grant that it does not need. With a home and an owner of version 4, a crossed wait can last until grace ends.

## What the first fix broke

**Found by** a model that tested the fix, on processes with one organization paused. Both rounds had the right result before it.

| Rounds | With the first fix | Before it, and now |
| --- | --- | --- |
| A stalled round holds r1. B meets its target with r2, and waits for r1. C needs r2 and r3. D needs only r3, and has a `decide_by` of 2 s | D expired | D finalizes at its deadline |
| A round with a grace of 3 s and a `decide_by` of 4 s waits for a stalled round's battery. That round is cancelled after 2.5 s | The pledge was `UNCONFIRMED` after 2.0 s | It is committed |

**Cause.** An intent had two effects, and only one was wrong. It let a rival finalize without a pledge, but it also made C park and release r3. Without it, C held r3
for B's whole grace. The cutoff that replaced intents ended the wait for every rival, also where grace would have ended in time. The promise of a wait for `grace` had been narrowed to match.

**Fix.** Homes state intents again. A round waits for `expected_kw` exactly as in version 4, and also for `attainable_kw` until the cutoff. Two intents cannot
deadlock, because the earlier round recalls the later one's grant. The history checker and `ClosingOracle` again reject a finalization within grace that lacks an expected grant.

**Tests.** `GrantPriorityTest.finalizesARoundThatIsThreeLinksBehindAStalledRoundBeforeDecideBy` and `commitsAPledgeWhoseStalledRivalIsCancelledAfterTheCutoffButWithinGrace`.
Two cases of `ClosingTest`, on expiry and on parking, run under version 5 again.

**Cost.** As in version 4, a round expires if its `decide_by` precedes the end of grace and a rival that states no intent holds a grant that it awaits. That now includes an unreachable
later round with an intent, which version 4 did not await. If B is cancelled after C has parked, D can have taken r3.

`IntentKnownIssueTest` has an expected failure for the parking. The unreachable later round [no longer causes an expiry](expiry-by-a-wait-for-priority.md).

## Why the wait for an intent ends before `decide_by`

A round that meets its target, and waits for kW that a rival intends, has three choices when `decide_by` precedes the end of grace.

| Choice | Result |
| --- | --- |
| Wait for all of grace | It expires, where version 4 finalizes. Built again with today's rules: 20 of 20 rounds of a chain behind one stalled round expire, and none does with the cutoff |
| Finalize at `decide_by` | Every owner refuses an outcome from that time or later, and no block is certain to fall in the millisecond before |
| **Stop at the cutoff** | The pledge is `UNCONFIRMED`. Version 4 did not wait at all, and called it `CAPACITY_TAKEN` |

So the promise keeps its "not until `decide_by`". It covers a later round's intent too, [where the recall could outlast `decide_by`](expiry-by-a-wait-for-priority.md).
