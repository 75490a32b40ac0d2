# An empty or restarting replica hid its group's lack of a leader

**Found by** a model that tested the [fix for stopped homes](stopped-home-reachable.md) on real processes.

**Symptom.** One replica of three was dead, and a second started with an empty data directory. The home refused every write, but its peer showed `REACHABLE`, and a new pledge got 202 and held capacity.
In the simulation, a replica that restarted every 3 s had the same effect.

**Cause.** The survivor sets `not_receiving` only if no other member reports a leader. A member reported one whenever its own timeout had not elapsed.
That timeout begins with the process, and never ran at height 0, which was meant for an organization before its first block.

**Fix.** A member reports a leader only once it has had a leader's report. The timeout stands still only while no member reports a block.

**Cost** (argued, not measured). None in speed or format. A restarted replica's own heartbeats still lack the flag for its first 4 s, which matters only if a peer subscribes to that replica.

**Tests.** `UnavailableHomeTest.refusesNewPledgesWhileAnEmptyReplicaWaitsBesideADeadOne` and `staysUnreachableWhileAReplicaKeepsCrashingBesideADeadOne` failed without the fix.
