# A round finalized too late for its outcome to arrive

**Found by** a model that tested the end of a window.

**Symptom.** With all links working, the home issued its effect, and the effect that it required expired at the other
organization.

**Cause.** The last instant for a decision was also the last instant for an effect. Activations and precommitted rounds
had the same fault.

**Fix.** The home finalizes no round in the last 5 s of its window, or the last half of the time from its deadline if that is shorter. Waits end
before that limit. Near the window's end, it activates no effect that rests on another organization's unissued one.

**Tests.** `WindowEndTest`, with clocks 1.5 s apart, and the history checker.

**Other attempts.** Letting a participant issue effects after the window was rejected, because it tells a plant to act
too late. A fixed margin would abort every round with a short window.

**Cost.** Rounds that could have finalized within the margin abort.

## The first fix weakened two promises

**Found by** a model that compared the fixes with the promises.

**A round expired 5 s early.** That was not needed: not finalizing is enough. It expires at the end of its window again, as in
0.2.0, and holds its firm pledges that much longer. `FreshConfirmationTest` has its original times again. The console no longer
needs the margin, which it could not know for an older round at an upgraded home.

**A shared pledge could be `UNCONFIRMED` before the grace had passed.** Before a capped round's `decide_by`, that was not needed
either, because the round without a cap waits for that vote too. `WindowEndTest.cappedRoundWaitsForASharedVoteUntilDecideBy`
shows it.

At the window's end it cannot be avoided. Let the answered pledges meet the target, let one shared pledge be silent, and let the grace end
less than a delivery time before the window does. The home has three choices:

| It finalizes | Result |
| --- | --- |
| When the grace ends, as 0.2.0 does | Its own effects are issued and the others expire |
| Never | One silent member aborts a round that does not need it |
| Before the grace ends | That member's pledge is left out a few seconds early |

The last does the least harm. Refusing such a round when it opens does not remove the case: each new attempt doubles the grace, and each
failover restarts it, so it can end there in any round. It would also refuse short windows that 0.2.0 accepts, and that clear in one
round trip when every member answers.

## Three ways around the margin

**Found by** a model that recorded histories on real processes: rounds with short windows were split, some without any fault. A model that read the code for that found the other two.

| Case | Cause | Fix |
| --- | --- | --- |
| The window ends soon after the deadline | The margin was half of that time, and so could be less than one delivery | It is 5 s whenever another organization has pledged. An owner refuses a pledge to a round that cannot keep it, which also protects it from a home on 0.2.0 |
| A round finalizes just before the limit, with deferred effects | Their activation fell inside the margin, so they expired beside the issued ones | In the last 1.5 s, the home waits for the missing answers instead of deferring |
| The home of a precommitted round returns inside the margin | That round was exempt | It finalizes 5 s after the window, when every effect expires |

**Tests.** `ShortWindowTest`, and two cases in `WindowEndTest`. 13 of their runs failed before the fix. The history checker has the three rules.

On real processes, three organizations ran 146 rounds without a fault, with windows that end 4 ms to 10 s after the deadline:

| Organizations on 0.2.0 | Split before | Split after |
| --- | --- | --- |
| None | 12 | 0 |
| One participant | 14 | 0 |
| The home | 18 | 0 |

**Considered, not built.** Refusing a short round when it opens would also refuse those that only the home pledges to, which cannot be split. Aborting a precommitted round
would leave its rivals aborted for capacity that nobody took.

**Cost.** A round of several organizations needs a window that ends over 5 s after its deadline. A silent member with a conditional pledge aborts a round that can finalize only in those last 1.5 s.
A precommitted round whose home returns in the last 5 s has no effect.

**Still open.** A home with earlier rules keeps no margin, so a round that a fault delays until its window's end can still be split there. `ShortWindowTest` has the expected failure.
