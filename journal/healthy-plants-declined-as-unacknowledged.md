# Healthy plants were declined as `UNACKNOWLEDGED`

**Found by** a model that ran suspected faults on real processes. Both forms need `acknowledge_within`, and both fixes apply to blocks of rules version 5.

## The throttle outlasted the deadline

**How it showed.** Of 1,120 effects with conditions of 1,024 nodes, 160 to 704 were declined, although their agents acknowledged at once and retried each 429.

**Cause.** `RetiredRowBudget` refuses commands on large rows until the next checkpoint, and exempted only declines.

**Fix** (`UNTHROTTLED_ACKNOWLEDGEMENTS`). It also exempts an acknowledgement while its round or pledge has an acknowledgement timer. That test reads no row. Postponing the timer was rejected: the home's own timeout follows 5 s later, and the home cannot see the throttle.

**Cost** (argued). Such acknowledgements can read more than 64 MiB between two checkpoints. The refusal saved little, because the timer then read and wrote the same rows.

**Test.** `LargeRowTest.throttlesNoAcknowledgementWhoseDeadlineIsRunning`, which asserted the decline before.

## A deferred effect timed out just before its activation

**How it showed.** Two owners were paused. Their timeout called standby that restored a deferred effect's condition, and the same block declined that effect. Its agent had never had anything to acknowledge.

**Cause.** A deferred effect shares the timeout of the outcome, and that rule precedes the activation.

**Fix** (`ACTIVATION_BEFORE_TIMEOUT`). It does not time out while an activation needs only the answers of owners that are not overdue. The activation then starts its own timeout. The timeout's event logs the probes, so that a bundle replays it.

**Rejected.** Swapping the two rules helps only if the called plant is the home's: another owner must first answer a probe. Never timing out a deferred effect would prevent the stand-down of `required_kw` while its supporter is cut off.

**Cost** (argued). If such an owner has just stopped, the timeout comes when its probe is overdue, about a second later.

**Test.** `DeferredTimeoutTest`, whose first case asserted the decline before.
