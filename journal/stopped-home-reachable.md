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

**Tests.** `UnavailableHomeTest.refusesNewPledgesWhileTheHomesRunningReplicasHaveNoLeader` and `PeerStatusTest.reportsAPeerThatReceivesNothingAsUnreachableUntilItReceivesAgain` failed without the fix. `ReceptionMonitorTest` has the cut-off follower.

## Heartbeats without progress

That fix left three cases, of which two had only been read. The simulation reproduced all three.

| Case | Why it looked healthy | What is now timed |
| --- | --- | --- |
| The leader receives, but certifies nothing | Its routes work | It has received messages that are not certified, and its certified height is constant. It then lists every peer in `silent_peer_ids` |
| Every slice of a stream is rejected | Each new subscription delivers a heartbeat before its slice | Rejections recur within 5 s, and the cursor is constant. Both organizations then report the other as unreachable |
| Two of three replicas have empty disks, and the third is dead | They hear a majority, and take themselves for a new organization | Their heartbeats report fewer messages than the receiver has |

Each ends with `UNREACHABLE` after 15 s (`ReceptionStallTimer`), and with the first progress it is over.

**Why 15 s.** A pledge that reaches a home during a long block is logged behind it and counts, so the 3 s of a silent route would have refused good pledges. The leader then logged 10 s of such blocks ([now 30 s](overload-makes-pledges-late.md#fixed-pledges-that-waited-at-the-home-during-a-common-deadline)),
and the home's replicas refuse their own agents after 5 s. Testing whether the leader can still log a slice does not work: with few pledges it can do so for minutes, while each holds its capacity.

**Cost.** No new field. After a stall of 15 s a new pledge gets a retryable 503, where it would have waited and might have counted. The time starts with the first message of any peer, and pledges of those first 15 s still hold their capacity until the home answers.
A group whose own round trip is 6 s can need that long for one block.

**Tests.** `UnavailableHomeTest.refusesNewPledgesWhileTheHomesLeaderCertifiesNothing`, `refusesNewPledgesWhileAMajorityOfTheHomeHasEmptyDisks` and `FaultyPeerTest.reportsBothSidesAsUnreachableWhileEverySliceIsRejected`
failed without the fix. `UnavailableHomeTest.forwardsAPledgeToAHomeThatHasExecutedOneBlockFor14Seconds` guards the long block. None of this ran on real processes.

## A narrow link counted as lost messages

**Found by** a model that tested the fix above, before any release had it.

**Symptom.** In the simulation, two healthy organizations on a link of 256 kbit/s reported each other as unreachable, and so refused new pledges. That lasted 9 s during one slice of 750 KB.
It lasted over 70 s if only the leader's link was narrow, although a standby route had delivered everything in 2.5 s.

**Cause.** Heartbeats wait behind fragments. The last one that had arrived was older than the cursor, so the sender seemed to lack messages. The cursor was constant, because one slice was incomplete or the fragments were duplicates.

**Fix.** That case has its own timer, which any fragment restarts and which does not run during a transfer. A sender that lacks messages sends no fragments, so its detection takes no longer.

**Tests.** `SlowRouteTest.keepsBothSidesReachableWhileOneSliceTakesOver15Seconds` and `keepsBothSidesReachableWhileTheActiveRouteDeliversDuplicates`. All four cases failed without the fix.

## A busy relay hid the lost messages

**Found by** a model that reviewed the fix for narrow links, before any release had it. It was shown only in the simulation.

**Symptom.** A relayed sender whose heartbeats reported too few messages was still reachable after 20 s, while the relay sent 20 KB of its own every 2 s on a link of 2 Mbit/s.

**Cause.** Any incomplete frame on the link counted as a transfer of each of its subscriptions, and so restarted the timer.

**Fix.** An incomplete frame only pauses the timer. The sender's own fragments still restart it. That still left the next case.

**Test.** `FaultyPeerTest.reportsARelayedSenderThatLacksMessagesAsUnreachable`. Its case with 20 KB failed without the fix.

## A saturated relay hid them for good

**Found by** a model that read the fix above. Another reproduced it in the simulation; it did not run on real processes.

**Symptom.** The relay sent 110% of the link's 256 kbit/s or 2 Mbit/s. A relayed sender whose heartbeats reported too few messages was reachable in each of 60 seconds. One that was cut off was already unreachable after 7 s.

**Cause.** Such a link always has an incomplete frame, so the timer never ran. The pause exists because the last heartbeat may be older than the cursor.

**Fix.** A heartbeat that answers a request from after the last fragment cannot be older than the cursor, however long it was queued. If it reports too few messages, the paused time counts. The sender is now unreachable after 17 s at both rates.

**Cost.** No message and no field. Detection takes 15 s plus the delay of the link's queue.

**Tests.** Both cases of `FaultyPeerTest.reportsARelayedSenderThatLacksMessagesBehindASaturatedLink` failed without the fix. `keepsAHealthyRelayedSenderReachableBehindASaturatedLink` and `reportsARelayedSenderThatIsCutOffBehindASaturatedLink` pass with and without it.
