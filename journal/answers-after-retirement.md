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
