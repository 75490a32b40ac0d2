# Accepted terms could not stand their round down

**Found by** a model that followed the leads of a test of dispatch.

**How it showed.** With `required_kw` at the target, `acknowledge_within` 15 s and a start 45 s after the deadline, one pause with the outcome in flight half-executed the round, although the guarantees' table says that it cannot.

**Cause.** The home times an effect out 5 s after `acknowledge_within`, and cancels nothing in the last 30 s before the start. Only `required_kw` alone was checked against that lead.

**Fix** (`CHECKED_ACKNOWLEDGEMENT_LEAD`, blocks of rules version 5). The home refuses such terms, and names the earliest start. The check is part of the admission, because the validation of terms also runs for old rounds.
A decision that another fault delays still shortens the lead. I did not bound the timeout by the start, because that would decline plants that still have time to acknowledge.

**Test.** `StandDownTest.refusesAnAcknowledgementDeadlineThatEndsTooLateForAStandDown`.

**Cost.** A program that sends such terms gets `INVALID_ARGUMENT`, and must shorten `acknowledge_within` or start later.
