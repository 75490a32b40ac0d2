# A slow home restarted grace until its round expired

**Found by** a model that tested the core, on real processes.

**Symptom.** The home's replicas had a round trip of 600 ms, or syncs of 1.1 s. A round whose target was met waited for a paused
participant through its whole window, and aborted as `EXPIRED`.

**Cause.** The leader proposed a heartbeat only after the last one had been executed. Each gap between blocks exceeded 1 s, and so
counted as an outage that restarts grace.

**Fix.** If its last block was slow and execution is not what lags, `BlockProposer` proposes a heartbeat every 500 ms, with up to
16 uncertified blocks. The rules are unchanged. A home that needs more than 8 s to certify a block still has gaps.

**Cost.** At most two further blocks a second at a slow home.

**Test.** `SlowHomeTest`. Both cases failed without the fix.
