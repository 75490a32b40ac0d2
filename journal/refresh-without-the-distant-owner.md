# A vote before the last refresh makes every effect of a round expire

**Found by** a model that read the [previous fix](refresh-waits-for-unneeded-answer.md). Reproduced on the state machines, not on real processes.

**Symptom.** A precommitted round needed an owner with a round trip of 3.9 or 4.5 s, and also had a nearby owner. After a vote in the
4 s before its last refresh, it could finalize with every effect expired. Round trips of 1.2, 2.5 and 3.5 s did not show it.

**Cause.** Since the previous fix, the home asked the nearby owner alone while it awaited the distant one. Such a `Confirm` cuts the
lifetime of answers to 2 s, and can count as the last refresh.

**Attempt (28562d5).** The home started no refresh while it awaited its slowest organization and the others were not sufficient.

| Variant | Failures in 120 runs: both round trips, 30 vote times, with and without a paused unneeded owner |
| --- | --- |
| Before | 17 |
| Previous fix reverted | 10, and every run with a paused owner at 2.5 and 3.5 s |
| An answer lasts 1.5 of its own round trips | 12 |
| No refresh while any needed owner is awaited | 2, and new failures at 2.5 s when a needed nearby owner returns late |
| This attempt | 2 |

**Undone.** A model that tested the attempt on real processes found it worse beside a paused distant owner, whose missing answer then blocked every refresh.
Each figure is one run's count of finalized rounds, of 40, whose needed effects were not issued. The machine was busy.

| Round trips | Before | The attempt | The attempt, only until the answer is overdue |
| --- | --- | --- | --- |
| 3 and 2.5 s, the slower owner paused for 22 s | 0, 3 | 15, 19 | 3 |
| 3 s and a nearby owner, the slower paused for 22 s | 17, 14 | 21, 26 | 21 |
| 3 and 2.5 s | 2 | 1 | |
| 3 s and a nearby owner | 2 | 8 | |

On the state machines it was better in 103 of 5,669 cases with round trips up to 4.5 s, and worse in 26. Up to 1 s it was worse in 1 of 7,743, and never better.
So I undid it. The last two rows show that 3 s is enough without a pause or a vote: in the traced round, the last refresh took 4.5 s.

A lead is untraced: at 1 s, an unneeded pledge that requires a paused owner expired all effects on the state machines, and in one run on real processes.

**Test.** `LastRefreshTest.issuesEveryEffectAfterALateAnswer` shows the fault in version 3, and its absence in [rules version 4](level-triggered-closing.md), which has no refresh.
