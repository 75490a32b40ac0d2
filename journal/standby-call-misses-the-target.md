# A standby call missed a target that standby could restore

**Found by** models that tested dispatch and re-read the journal. There were three forms:

- A call needed less of a cheap divisible pledge and more of a dearer one, for a zone total. The home stood the round down with "700 kW remain of required_kw=800".
- A call fit `max_kw` only without more than 8 cheaper pledges.
- The owner of the sufficient pledge was paused for 3 s, an hour before the window. The home spent `max_kw` on a smaller pledge of a running owner, and a plant got a final `CONDITION_LOST`.

## Cause

`StandbyOrder` raised divisible pledges only in merit order, and skipped only subsets of the first 8. And a call, which is permanent, was made on the owners that answered within about a second.

## The fix, in blocks of rules version 5

`StandbySelection` poses the call as a problem for the [cap rule's search](cap-calls-most-expensive-pledges.md). The effects that hold are fixed. Those whose conditions a call could restore are candidates without a price.
A last test counts every restored effect against `max_kw`. If the target is out of reach, bisection finds the largest total. Where the search gives up, or owners are silent, version 4's call is used if it is larger.

If an overdue owner's answer would allow a larger call, the home waits for it: 5 to 15 s from the loss, and at most half of the time that remains for a stand-down or a call. The round's row stores the time of the loss.
Further losses do not prolong the wait.

I rejected calling the overdue owner at once whenever it alone restores the target. If that owner is dead, its call blocks `max_kw` for good, and the running owner's power is lost too.

A call no longer includes a cheap pledge that the target does not need beside a dearer one. So the history checker and the promise check no longer require a prefix of the merit order. The history checker
compares the call with `StandbyOracle`, which enumerates, and rejects a stand-down that the oracle's call prevents.

## Cost

If the owner is really down, the partial call and the notice come up to 15 s later than before, and 5 s in the window. An owner that is down for longer can still find `max_kw` spent. No rule can know whether it will return.
The time of the search was not measured; it is that of the cap rule, times up to 20 if the target is out of reach.

## Tests

`StandbySelectionTest`, `StandbyOrderTest.onlyVersion4MissesAFitThatOmitsNineCheaperPledges`, and in `StandbyTest`: `lowersTheCheaperOfTwoDivisiblePledgesToPreventAStandDown`,
`waitsForABrieflyPausedOwnerWhoseStandbyAloneRestoresTheTarget` and `endsTheWaitForAStoppedOwnerAfter15Seconds`.

## An owner that returns after the wait

**Found by** a model that tested the fix above. The sufficient owner was paused for 20 s, an hour before the window. After 15 s the home spent `max_kw` on a smaller pledge.

**Cause.** One wait served the notice, which must be prompt, and the call, which had an hour.

**Fix.** The notice still goes after at most 15 s. A call that misses the target and would exclude a larger one waits until 10 minutes before the start, unless it restores a condition or `required_kw`.
A fixed lead needs no stored time, and is the one from which the home monitors its owners.

**Cost** (argued). If the owner stays down, the smaller plant is called 10 minutes before the start instead of at once, and `remaining_kw` omits it until then.

**What no rule can fix.** Take two runs that differ only in whether the owner answers just after a deadline for the call. Before that, the home sees the same in both. If it calls the smaller pledge, it misses the target in one. If it does not, it delivers less in the other.
The same holds for the notice: it is final, so a target that needs the notified plant stays missed.

**Tests.** In `StandbyTest`, `callsTheLargestStandbyIfItsOwnerReturnsAfterTheNotice` asserted 450 kW before, and now has 650 kW. `restoresTheTargetIfItsOnlySufficientOwnerReturnsLongBeforeTheStart` has no condition, and reaches the target.
`sendsTheNoticeAfter15SecondsAndCallsSmallerStandby10MinutesBeforeTheStart` replaces `endsTheWaitForAStoppedOwnerAfter15Seconds`.

### Why the notice does not wait longer

A later model tested that argument. `callsTheLargestStandbyIfItsOwnerReturnsAfterTheNotice` and `sendsTheNoticeAfter15SecondsAndCallsSmallerStandby10MinutesBeforeTheStart` are such a pair of runs: they are equal for 20 s after the decline, when the owner returns in the first.
The first reaches 850 kW only if the hydro plant has no notice by then. That leaves these choices.

| Choice | Result if the owner stays down |
| --- | --- |
| The notice waits until 10 minutes before the start | Built, and reverted: the first test reached 850 kW, and the second failed. The hydro plant would learn of its cancellation 49 minutes after the decline, or a day later in a round for the next day, and `remaining_kw` would be stale as long |
| Only the effects that the answer could restore wait | The same for those plants, which are the ones that the notice is for (argued) |
| The home calls the overdue owner when the wait ends | Its 450 kW count toward `max_kw` permanently, so the running standby cannot be called. The hydro plant gets no notice, and runs with a false condition (argued) |
| A call reinstates a notified effect | Agents of every release treat the notice as final, and have released the plant (argued) |

Each breaks the promise of a prompt and final notice, and moves the fault to an owner that returns just after the new limit. The 650 kW are the most that fit after the notice, because both standby pledges together would exceed `max_kw`.

## A notice did not wait while the target held

**Found by** a model that read the rules beside the manual. A test confirmed it: a factory needed 400 kW in a zone, the plant there declined, and the round still met its target. The standby that restores the zone required a battery whose owner was paused for 3 s.
The factory got a final `CONDITION_LOST` as soon as that owner was overdue.

**Cause.** The wait compared totals only up to the target, which predates the calls that restore a condition.

**Fix.** If the target is met, the home also waits if the answer would let more kW of the existing effects hold. The bound of the wait is the same. The history checker permits the wait for a false condition as it does for a missed target.

**Test.** `StandbyTest.waitsUpTo15SecondsForAnOverdueOwnerThatCanRestoreAConditionWhileTheTargetHolds`. **Cost.** If the owner stays down, that notice comes up to 15 s later, and the plant has a warning meanwhile.

## A search that gives up

The call, notice or stand-down that follows such a search has `standby_search_limited` in the home's event, which sets the view's flag, and `troth audit explain` prints it. Owners do not get the field. `StandbySearchLimitTest` shows it.
A search that only silence caused, and that called nothing, at first logged no event, so the view had no flag. The home now logs `standby_search_ended` with the field, at most once a round, and sends no message.
It precedes the rules of activation, so its replay needs no freshness beyond that of the search. `showsThatASearchAfterSilenceGaveUpWithoutACall` fails without it.

Its cost stays open, although [later bounds](standby-search-with-total-conditions.md) made it rarer. In `PlantedRound` with 30% conditional pledges, nearly all steps go to depth-first searches that fail, 4 million for each trial of the bisection. One attempt gave that stage a sixteenth of its steps
above 100 candidates, and ended the bisection once undecided trials had used one stage's steps. On 20 rounds a size:

| Pledges | Most steps, before and after | Rounds whose target the call restored |
| --- | --- | --- |
| 300 | 22.7 and 3.4 million | 15 and 12 |
| 1,000 | 21.5 and 6.4 million | 11 and 8 |
| 3,000 | 22.9 and 5.8 million | 2 and 1 |

A quarter fewer restored targets is worse than the stall, so it was not kept. Running the search on another thread, as for large rounds, would keep the results. It was not tried.
