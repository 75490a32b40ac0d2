# A ready follower refused every read

A model that tested replication cut one follower of five from the other followers, but not from the leader. It was ready and took writes,
and every read got 503, because a reader needed direct replies from a majority.

A read that is still open at the next 100 ms tick now asks the leader to run a round of its own, which starts after the request and so is
as recent. `FiveReplicaTest.followerThatReachesOnlyTheLeaderReadsTheLatestWrite` shows it. Such reads take up to 100 ms longer.

A leader of an earlier release ignores that request, and a follower may also hear its leader without being heard. So a replica whose reads
have failed for 2 s now reports that it is not ready: `StallTest.followerThatCannotSendIsNotReady`.
