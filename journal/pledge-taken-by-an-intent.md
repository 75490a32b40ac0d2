# A pledge was taken by a round that committed nothing

**Found by** a model that reviewed the journal, and shown on processes by another. A rival stated an intent for a battery while it waited behind a paused
organization. A later round finalized at once, with its pledge of that battery `CAPACITY_TAKEN` by the rival. The rival was cancelled 3 s later, within the later round's grace of 30 s.

**Cause.** Version 3's precommit was binding, so a rival could rely on it. Version 4 replaced it with an intent, which a cancellation, a decline, a stale owner or a recall
can end, but a finalization still treated it as a commitment. A request that had timed out had the same fault: its `expected_kw` omits what earlier rounds merely hold.

**Fix** (`GRANTS_WITHOUT_INTENTS`, by block). A home states no intent, and an owner ignores those of older homes. A round waits for `attainable_kw`, and only a pledge above that is `CAPACITY_TAKEN`.
One that still lacks its grant when the wait ends is `UNCONFIRMED`. `taken_by` then names only commitments, firm holds, precommitted locks and declined grants.

| Option | Objection |
| --- | --- |
| Make the intent binding | The round would have to finalize although an owner has gone stale or declined |
| Keep intents, and only wait for `attainable_kw` | An intent also blocks an earlier round's recall. Two rounds that each intend what the other waits for would deadlock until grace ends |
| Keep the early finalization, and call the pledge `UNCONFIRMED` | The pledge is still lost within grace |
| No intents, and nothing else | It brings back the gridlock: behind one stalled round, every round of a chain with a short `decide_by` waits, and expires |
| **No intents, and the wait for a rival ends at the cutoff before `decide_by`** | Chains resolve one round after another |

So a round that meets its target no longer expires at `decide_by` for a grant that a rival holds. My first version ended every wait at that cutoff, and `WindowEndTest` showed a paused owner losing a pledge that used to count. `finalizesEveryRoundOfAChainBehindAStalledRoundBeforeDecideBy` has 20 such rounds. Built without the cutoff, all 20 expire.

**Tests.** `GrantPriorityTest.commitsAPledgeWhoseRivalIsCancelledWithinGrace`, `GrantTest.namesOnlyTheRoundThatHasTakenCapacity`, and `JUSTIFIED_EXCLUSION` in the Spin model, which
catches version 4's rule as a planted bug. The history checker and the promise check no longer accept an intent, or a timed-out request, as the cause of `CAPACITY_TAKEN`.

**Cost.** On state machines 60 ms apart, a chain of 20 rounds that each hold one neighbor's resource took 113 ms, and now takes 1,981 ms. A longer chain ends with grace, 3 s by default.
Argued, not measured: a round that needs capacity behind such a wait parks only after its own grace, so it holds its other grants for longer. A round that resumes after parking waits for one more grace
if an unreachable home still holds a grant that it does not need. With a home and an owner of version 4, a crossed wait can last until grace ends.
