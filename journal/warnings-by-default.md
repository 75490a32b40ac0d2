# Agents got no warnings by default

**Found by** models that reviewed the manual and the journal.

**Symptom.** The guarantees say that each affected plant has a notice or a warning. But the feed skipped warnings without `include_warnings=true`, the SDKs asked only for a `WarningListener` or `on_warning`, the default device of a runner dropped them, and `troth effects --json` omitted them.

**Cause.** Warnings were made optional so that agents of 0.3.0 would see nothing new.

**Fix.** `include_warnings` is now an `optional` field that defaults to true, so a released client gets warnings without a change, and `false` opts out. The SDKs still send `true`, for replicas of 0.4.0. Every default handler logs the warning. An abstract handler would force more attention, but would break every released agent. The fallback for 0.3.0 in Java was dead code, since gRPC ignores the field there. That of Python now requires the error to name the parameter, so that no other error skips warnings.

**Tests.** `WarningProcessTest`, `EffectFeedTest.logsAWarningThatNoListenerHandles` and `test_logs_warning_that_no_callback_handles`.

**Cost.** A long poll can end with only warnings, and a page can be full of them. The benchmarks opt out, so that they time what they timed before.

## A test's reader stopped at a page of warnings

`ManualTest.operationsLoseNoAcknowledgedPledge` failed once at a load average above 100: the effects that it had read differed from the acknowledged pledges, although every round's `committed_kw` was right.
Its reader took a page without an effect for the last one. A home that is unreachable for a few seconds causes a warning for each of tens of thousands of unended effects there, and a page ends at 10,000 warnings.
That is the mistake against which the upgrade step warns. The reader now follows `has_more`, with the same assertion. The cause is inferred from the code, because the run kept neither its cluster nor the two counts; the test now prints them.
