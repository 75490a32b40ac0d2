# Three answers ignored a retirement

**Found by** models that tested the federation's membership and reviewed the journal, on real processes.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `organization admit` of a retired organization printed "admitted", and nothing was exchanged | The fold treats an equal description as a repeat | The API refuses it with `INVALID_STATE` after its linearizable read, and says that it needs a new id. The fold and the inbox are unchanged, so this holds under rules version 4 too |
| A delivery report after `leave` got 200, and never reached the home. So did one for a retired home | `Streams` discarded the message after the event was logged | From rules version 5 the report gets `INVALID_STATE`. A repeat of a report that was accepted earlier still succeeds |
| A pledge to an unknown round of a retired home got a retryable `UNKNOWN_ROUND` for ever | The error assumed that the announcement was late | It is final, for reads of that round too |

Letting `leave` wait for the reports was rejected: a report is optional and can be corrected, so no condition ends that wait.

**Cost.** An organization can no longer put a report for a retired home into its own log. A report that is in flight when the home retires its sender is still lost, as is any other message.

**Tests.** `UnavailableHomeTest.refusesToAdmitARetiredOrganization`, `UnavailableHomeTest.refusesAPledgeToAnUnknownRoundOfARetiredHomeWithoutARetry` and `RetirementTest.refusesADeliveryReportThatCannotReachTheHomeButNotARepeat` failed without the fixes.

## A pledge got a 409 and was counted

**Found by** the promise check, whose exception for it a model that reviewed the journal reported, and another reproduced on real processes. An owner retired a partitioned home while a pledge was pending.
The pledge got 409, which promises that it never takes effect. The home had accepted it, and committed it.

**Cause.** The abandonment stored a refusal, although only the home knows whether it refused.

**Fix.** Views and replies show that refusal as a final 404 `NOT_FOUND`, whose message says that the home may have counted the pledge. By the released contract, a 404 describes only its own attempt, so every released client
reports the earlier one as unknown. A request that was waiting at the retirement did hold capacity, so it gets a 503, and its repeat the 404. The stored state is unchanged, so this holds under rules version 4 too.
The promise check has lost its exception, and the history checker rejects a 409 for an abandoned pledge.

**Rejected.** A new error code: the Java client of 0.4.0 throws while it formats an unknown one (read, not run). A permanent 202 or 503: a client that follows the manual would retry for ever.

**What stays.** The home still commits the pledge, as it does an accepted one that is abandoned, because no message reaches it. Its own plants get a warning. The pledge's `status` stays `REFUSED`, beside the disposition `ABANDONED`.

**Tests.** `UnavailableHomeTest.reportsNoConflictForAPendingPledgeOfARetiredHome` replaces the expected failure. `RetirementTest.abandonsTheRoundOfALostHomeAndKeepsItsHoldsConsumed` checks the view.

## A withdrawal got a 409 and was applied

**Found by** a model that tested the fix above, on real processes. An owner retired a paused home while a withdrawal was pending. The waiting request and each repeat got 409 `INVALID_STATE`. The home resumed, and withdrew the pledge.

**Cause.** The same stored refusal. A repeat also met the check for a closed round first.

**Fix.** The same mechanism: a waiting request gets 503, and a repeat and `withdrawal_refusal` have 404 `NOT_FOUND`. A withdrawal that was never sent to the home keeps its 409, as does one that the home's outcome preceded. No stored state changes.

**Test.** `UnavailableHomeTest.reportsNoConflictForAPendingWithdrawalAtARetiredHome` failed without the fix. **Cost.** One comparison for each withdrawal, not timed.

**That fix broke the replay of 0.4.0's logs.** A model that tested it ran `troth audit cross-check` beside members on 0.4.0, and got `the replay differs from the certified header ... in: events_root`.
A conflict is logged as `CommandRefused` and a 404 is not, so a repeat in a block of version 4 had lost its event. An upgraded replica would have disagreed with its group in the same way. No released fixture has such a repeat.
The state machine now logs the conflict as 0.4.0 does, and only then replaces the client's error. `RetirementTest.logsTheReleasedRefusalOfAnAbandonedWithdrawal` pins the event, and the archive that had failed replays. The code and the text of every conflict are part of the rules.

**What the clients report**, for a pledge and a withdrawal, in this release and 0.4.0, on real processes. A `troth` command that spans the retirement exits with 75, as an unknown result.
A Python call that spans it returns its last pending view, before its timeout. A new call of either gets the 404 as a refusal of that call alone, with the message that the home may have applied the request.
