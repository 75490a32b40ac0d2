# A home that receives nothing counted as reachable

**Found by** a model that tested the links between organizations on real processes.

**Symptom.** One replica of three was dead and a second restarted, so the home certified nothing. Its peers showed `REACHABLE`, no alert fired, and a new firm pledge held its whole resource.
A pledge of that resource to a healthy round then got a final `INSUFFICIENT_CAPACITY`. The same happened if the home could accept connections but open none.

**Cause.** Reachability measured only the stream from the home. A replica serves that while it hears a majority, deliberately without a leader. A pledge needs the opposite stream, which only a leader receives.

**Fix.** A heartbeat has `not_receiving` if the sender's leader has no route from that peer, or if no member has heard of a leader for 4 s. The receiver then reports `UNREACHABLE` and refuses new pledges, but keeps the route, so certified outcomes still arrive.

- The flag is derived from the route alone (`silent_peer_ids`), not from the published status. Otherwise two peers would keep each other's flag set after a partition.
- A follower that is cut off from its leader alone would raise a false alarm, so it also needs the other members' `leaderless`.
- A site recovery still asks about the route alone, because there a running majority matters and not its leader.
- Before its first block an organization never sets the flag for a missing leader. It has no rounds, and a new federation should not start with refusals.

The alternative, refusing pledges while an earlier offer is unacknowledged, lets the first pledges hold capacity and leaves the gauge at 1.

**Cost** (argued, not measured). Three new fields, which 0.4.0 ignores and omits. A failover of over 4 s refuses new pledges as retryable, for about 0.3 s longer than it lasts. `organization retire` needs no `--force` for such a home.

**Still open.** A leader that receives but certifies nothing, which `UnavailableHomeTest.holdsCapacityForAHomeWhoseLeaderCertifiesNothing` shows. Read, not run: a majority with empty disks, and a stream whose heartbeats arrive while all its slices are rejected. `TrothOutboxLag` reports those once a message waits.

**Tests.** `UnavailableHomeTest.refusesNewPledgesWhileTheHomesRunningReplicasHaveNoLeader` and `PeerStatusTest.reportsAPeerThatReceivesNothingAsUnreachableUntilItReceivesAgain` failed without the fix. `ReceptionMonitorTest` has the cut-off follower.
