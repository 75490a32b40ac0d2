# A path that drops only large packets made a stream leave its relay

**Found by** a model that tested the core and its links on real processes.

**Symptom.** With an MTU of 9,000 and a path that silently drops packets above 8,500 bytes, every burst of pledges took 3 to 5 s, and 119 of 150 were late. If the path drops everything, a burst takes 0.3 s through the relay.

**Cause.** One small heartbeat makes `RouteSelector` prefer the direct route and cancel the relay. The next large slice stalls that connection, and nothing remembers the failure once the backlog has drained.

**Fix.** A stream that returns from a relay keeps that subscription (`FallbackRelay`), which delivers the same slices. It ends when the better route has carried a fragment as large as the relay's
largest, up to 16 KiB, or after an hour, or when the relay is silent for 3 s. A relay that carried nothing above 1,000 bytes is cancelled at once, as before.

| Alternative (neither was built) | Why not |
| --- | --- |
| Hold the relay for a time that doubles with each relapse | Every expiry delays another burst, and the first hold must be guessed |
| Pad a probe's answer | It changes the protocol, and a sender of 0.4.0 would not pad |

**Cost.** After an ordinary partition, slices travel twice until the first large one, for an hour at most. The first burst on such a path still waits for the relay, and so does the first after an hour without one.

**Tests.** In `PartialCutTest`, `deliversLaterBurstsThroughTheRelayIfTheDirectPathLosesOnlyLargeFrames` requires 300 ms of every later burst, and took 1,878 ms without the fix.
`cancelsTheRelayOnceTheDirectPathHasDeliveredALargeFrame` checks that the duplicates end.
A model that tested the fix ran it on real processes, with a sender and a relay of 0.4.0. After a partition the stream returned to the direct path, and the relay's idle traffic returned to its earlier level after two bursts.
With packets above 1,450 bytes dropped, four bursts and four pledges arrived through the relay.
