# A path that drops only large packets makes a stream leave its relay (open)

**Found by** a model that tested the core and its links on real processes.

**Symptom.** With an MTU of 9,000 and a path that silently drops packets above 8,500 bytes, every burst of pledges took 3 to 5 s, and 119 of 150 were late. If the path drops everything, a burst takes 0.3 s through the relay.

**Cause.** One small heartbeat makes `RouteSelector` prefer the direct route and cancel the relay. The next large slice stalls that connection, and nothing remembers the failure once the backlog has drained.

**No fix was attempted.** Two are untried: keep the relay as a standby for a time that doubles with each relapse, or pad a probe's first answer beyond one segment before its route is preferred.

**Test.** `PartialCutTest.delaysEveryBurstIfTheDirectPathLosesOnlyLargeFrames` is an expected failure, and `staysOnTheRelayIfTheDirectPathLosesEveryFrame` its control.
