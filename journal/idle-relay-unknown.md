# An idle relayed peer was UNKNOWN now and then

**Found by** a model that tested the fixes to relayed streams.

**Symptom.** With real processes at a round trip of 1 s, the peer was `UNKNOWN` three times in 150 s, for 1.4 to 2.7 s.

**Cause.** An idle relayed stream probes other relays every 3 s. If the active subscription was silent for half a second at that moment, the probe could
choose its link and replace it. The replacement needed four round trips to connect.

**Fix.** A probe replaces the active subscription only after a silence of 1 s plus the time that a new one needs to connect. The same run then showed
only `REACHABLE` (one run each).

**Cost and limits.** If the sender's replica dies, that one link tries another later. Other links are probed as before. A stall of over 1.5 s still
shows as `UNKNOWN`, as the status is defined.

**Test.** `SlowRelayTest.keepsAnIdlePeerReachableAtARoundTripOfOneSecond`. All four cases failed without the fix.
