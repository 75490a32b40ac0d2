# The Java SDK kept returning to a paused replica

**Found by** a model that tested the clients. With one replica paused and 200 pledges a second to an unreachable home,
other pledges took a median of 261 to 309 ms, and up to 28 s.

**Cause.** Each `UNAVAILABLE` moved the client to the next URL, even one that had just failed a probe.

**Fix.** The rotation skips such a replica until a probe on a new connection completes.

**Rejected.** Staying at a replica that reports an unreachable home: only the message identifies that error, and a
cut-off replica can give it too.

**Test.** `FailureDetectionTest.returnsToAPausedReplicaOnlyAfterItResumes`.

**Cost.** A resumed replica is skipped at least once more.

**Runs.** On 32 cores at a load average near 100, the median was 288 ms and the maximum 1.2 s, which fails the reproduction's
limit of 150 ms. Near 50, the median was 78 ms, beside 76 ms in a simultaneous run without the pause. No idle machine was available.
