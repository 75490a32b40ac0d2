# The SDK's tests raced its failover timeout

**Found by** a model that reviewed the tests. It saw that a slow first handshake could cause a failover in tests that
count attempts.

**Cause.** `TwoReplicaFixture` used the default of 480 ms everywhere.

**Fix.** The default is an hour. Tests of failover use 480 ms, and their second replica is ready only once the first is
paused. The test of a slow call waits for five probes instead of 3 s.

**Test.** The assertions are unchanged.

**Cost.** None. The tests of slow links still use real time.
