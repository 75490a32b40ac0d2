# A backlog showed as clock skew

**Found by** a model that tested the links between organizations on real processes.

**Symptom.** While 40 MB drained over 3 Mbit/s, `troth_peer_clock_skew_seconds` stayed near -11 s for longer than its alert needs. All replicas shared one clock.

**Cause.** The estimate assumed equal delays in both directions, but only the answer waited behind a window of fragments.

**Fix.** A sample proves only that the skew lies in an interval as wide as its round trip. Up to 200 ms the estimate is still the midpoint. Above that, the previous estimate is moved only as far as needed to lie in the interval.
Keeping the sample with the least recent round trip would have failed once the backlog outlasted that memory.

**Cost.** On a link whose round trip is always above 200 ms, a real skew is understated by up to the delay of one direction.

**Tests.** `PeerStatusTest.reportsNoClockSkewWhileABacklogDrainsOverANarrowLink` failed without the fix. `reportsAClockSkewThatExceedsALongRoundTrip` shows that a real skew is still seen.
