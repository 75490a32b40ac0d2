# A single runner that died before the start warned nobody

**Found by** a model that fixed [the same fault in a redundant pair](acknowledgement-expiry.md), and left this case open.

**How it showed.** A runner acknowledged an effect, and was killed before the window. Nothing started the device, the effect stayed assured, and its dependents ran without a warning. For a day-ahead round, that exposure lasted a day.

**Cause.** The runner sent its [second acknowledgement](runner-lost-acknowledgement-response.md), which never expires, directly after the first.

**Fix.** It sends that request 15 s before the start. The first acknowledgement already expires at the start, so the server needs no change. A restart before that time sends another acknowledgement that expires.

- Requests are sequential. Each other effect that is scheduled at the first acknowledgement adds 0.1 s to the lead, so 10,000 effects of one window are repeated from 17 minutes before it.
- The request is due by the wall clock, as the start is. A monotonic timer would be late after a suspension of the host.
- 15 s is the validity of a pair's claim. It outlasts a failover, and the 6 s that a Python client can take to leave a stopped replica.

**Tests.** The scenario `single-runner-dies`, in both languages, fails with the earlier Python runner. `letsNoAcknowledgementExpireAfterOneRetryOrRestart` now covers a single runner too.
Four scenarios in which the runner is down, cut off or without a valid token at the start gained `expired` events.
On real replicas, the dependents of a killed Java and a killed Python runner were warned 0.17 s after the start, after two of the owner's replicas had lost their disks in turn. Live runners caused no warning.

**Cost.** Argued: no further request for an effect, and one more after a restart. The second requests of all runners with one start now arrive at the same time.
A runner that cannot reach its organization from 15 s before the start warns its dependents although its device runs. If that lasts until the window's end, the round's final `assured_kw` omits the effect.

**What stays.** A death after the second request is not detected.
