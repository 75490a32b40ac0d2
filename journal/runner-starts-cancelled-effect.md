# The runner started a cancelled effect

**Found by** a model that tested the clients.

**Symptom.** Of two notices in one page, the second was never applied if an outage began during the decline of the first. After an outage, a pair claimed and started an effect whose condition had been lost for 45 s.

**Cause.** Requests ran between the entries of a page. The claim preceded the poll, and ignored `condition_lost` in its response.

**Fix.** A whole page is applied under one lock, and its answers are queued in the [schedule](runner-stored-schedule.md). Every pledge that a read or a response returns is checked for a decline, a lost condition and a stand-down. Python's `respond_to_effect` now returns the pledge.

**Tests.** The scenarios `outage-after-page`, `claim-after-lost-condition` and `cancelled-while-down`.

**Cost.** Notices and warnings can now reach the device before `onScheduled`.
