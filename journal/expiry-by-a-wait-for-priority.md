# A round expired because of a wait that keeps priority

**Found by** models that tested the [fixes of priority](contended-rounds.md) and [of intents](pledge-taken-by-an-intent.md). In three cases a round finalized under rules version 4, and expired under version 5.

| Rounds | Version 5 waited for |
| --- | --- |
| A `decide_by` of 200 ms, and an earlier rival's home is unreachable | That home's first request, for 250 ms |
| A `decide_by` of 1 or 2 s, and an earlier rival waits for a paused owner. 3 of 206 random instances had this | The same request. The earlier round then held the grant for its grace. Under version 4 the later request had won the race |
| A `decide_by` within grace, and an unreachable later round holds and intends a grant that the round does not need | The recall of that grant |

**Cause.** Both waits exist only to keep the order of priority, and the owner started them without reading any round's limit.

**Fix.** One rule in `GrantPass`: neither wait starts if it could end less than 2 s before a waiting round's limit. The owner has every round's terms, so no message changes.
The wait for a request counts as lasting for the earlier round's grace, and the recall until the request's timeout. A claim that does not recall counts all intents, as in version 4.
Its pledge is still `UNCONFIRMED`, and never `CAPACITY_TAKEN`, unless the rival commits.

| Option | Objection |
| --- | --- |
| End the wait for a request at the later round's cutoff | It repairs only the first row, and a `decide_by` of 100 ms still expires |
| Exempt only the claim that could expire | Built first. It still waits behind a rival that has time, and so awaits the request: 5 of 2,000 instances expired, against 3 if the whole resource awaits no request |
| At its cutoff, a round precedes the earlier ones that are not ready | A short `decide_by` would take capacity from a round whose owner is in a failover, which version 4 finalizes. It cannot recall from an unreachable home either |
| A round that meets its target stops every wait at its cutoff | It shortens the promised wait for `grace`, as the [first fix of intents](pledge-taken-by-an-intent.md#what-the-first-fix-broke) did |

No rule gives both priority and no expiry. When the later request arrives first, the owner cannot know whether the earlier round will decide in 60 ms or stall for its grace.

**Tests.** `RandomExpiryTest` runs 3 to 6 contended rounds of two homes under both versions, with no fault, a cancellation, a paused owner, or a paused owner and home. Without the fix, 10 of the first 500 seeds have a round
that only version 5 lets expire. With it, 2 of 2,500 do. `GrantPriorityTest` has the three rows, and the boundary at 5 s. `GrantOracle` recomputes the rule.

The Spin model now has intents. It catches an intent that prevents every recall (`INTENT_PREVENTS_RECALL`), and a round that counts later intents but has no cutoff (`NO_CUTOFF`), each as a deadlock.

**Cost.** Beside a round whose limit is under 5 s after the deadline, the first request to arrive wins again, as in version 4. Of 300 instances whose deadlines are 1 ms apart, and in which three of four rounds have a
`decide_by` of at most 5 s, 74 had other outcomes than under version 4, and 33 now have. `IntentKnownIssueTest.finalizesALaterRoundWithAShortDecideByWhoseRequestArrivesFirst` is the expected failure.

**Still open.**

- The two seeds, which `RandomExpiryTest` keeps as expected failures. The round has a `decide_by` of 200 ms, and the wait starts at another resource, or before its own request arrives. No owner can see that it matters.
  A long chain has the same fault: of 40 rounds of alternating homes, only the 39th has a `decide_by`, of 1 s, and it expires while the others resolve in order. Under version 4, races break that chain into short ones, and 18 rounds finalize within 350 ms in place of 20 within 2.9 s.
- A home that is paused within 200 ms of the deadline, for longer than a `decide_by` of 5 s. The versions differ in which grants it holds at that moment, and in which of its rounds it has decided. Of 2,000 instances with such values,
  a quarter of them with that pause, 3 had a round that only version 5 let expire, and 10 one that only version 4 did. `RandomExpiryTest` has no `decide_by` above 4 s, and omits the paused home's rounds.

## A short limit inverted rounds that could not delay it

**Found by** a model that tested the fix above. Any waiting claim of the resource omitted the wait for a first request, even one for the next day's window, and so inverted two rounds that had no `decide_by`.

**Cause.** `GrantPass` took the minimum limit of all waiting claims. **Fix.** `WaitLimits` counts only the claims that the awaited round can delay: later ones that compete with it for power or energy, and transitively the later ones that wait behind those.

| Option | Objection |
| --- | --- |
| Count only the claims that compete with the awaited round | Built. It expires a round that waits behind one which overlaps both. The 60 default seeds miss that, so `GrantPriorityTest.awaitsNoRequestThatCouldExpireARoundTransitively` has the case |
| Count every claim that overlaps transitively | Not built. An earlier claim waits behind neither rival, and would still invert them |

**Tests.** The three cases of `GrantPriorityTest.awaitsAnEarlierRequestBesideAShortDecideByThatItCannotDelay` fail without the fix. `GrantOracle` had two gaps: it copied the minimum, and it rejected only a grant that rose too late, never one that rose during the wait.
It now rejects both, and so fails the earlier rule at seed 48 of `RandomExpiryTest`, which also runs each seed with five windows. The checker's `GrantModel` does not check this wait.

**Cost.** No round of 2,500 seeds expires because of the fix. With and without it, only version 5 lets a round expire at seeds 2,062 and 2,497 with one window, and also at seed 1,197 with five.
A pass compares each waiting or unrequested claim with each window that has a short limit, and charges the block's work budget for that (not measured).
