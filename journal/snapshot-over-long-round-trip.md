# A snapshot never installed over a long round trip

A model that tested replication restarted a follower that had missed 1,200 blocks, at a round trip of 350 ms. It never got the snapshot.

MicroRaft serves a chunk request only if it answers the latest offer, and it repeats the offer within 200 ms. Every request was therefore
stale when it arrived. Serving all of them would send each chunk once for every repeated offer. The leader now serves a request unless the
follower made it before the last chunk could arrive, which the request's sequence number shows.

`SlowGroupLinkTest.followerInstallsASnapshotOverALongRoundTrip` runs 350 and 1,000 ms. This change alone passed only the first. The
second passed with the [timeouts that follow the round trip](election-over-long-round-trip.md). The fix has no known cost.
