# An expired token or a full disk left the device running

**Found by** a model that tested the clients.

**Symptom.** `run` threw 0.3 s after the expiry. The running effect got no `onStop`, and an acknowledged one never started. Each restart ended before `onResume`.

**Cause.** The first error of the reader thread that was not retryable ended the timer loop too, even a failed write of the dispensable cursor.

**Fix.** An error is logged and retried, and is thrown only when the [schedule](runner-stored-schedule.md) has no timer. The runner warns the device at once. Exceptions of callbacks were the same mistake, and follow the same rule.

**Tests.** The scenarios `token-expiry`, `full-disk` and `failing-device`, and each error at each request of every scenario.

**Cost.** See [the design](runner-stored-schedule.md#cost).
