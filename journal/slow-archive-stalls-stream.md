# One slow archive stalled a stream

A model that tested the links delayed each archive read of one follower by 500 ms. The receiver stayed with that follower,
and got none of 301 messages in 45 s.

The follower's heartbeats said that it was current, and only relayed routes had a timeout for progress.

`StallDetector` now notices a route that reports a backlog and sends none of it for 2 s. The receiver moves to another
replica, avoids the stalled one on every route, and doubles the timeout, so the stream also drains if all archives are slow.
A cancelled read stops at the next block. I put this in the receiver, because that also works with senders of earlier
releases, and because a sender that called itself not current during a long read would look unreachable if all were slow.

Tests: `SlowRouteTest.leavesAReplicaWhoseArchiveReadStalls` and `drainsABacklogIfEveryArchiveIsSlow`. The finder's case now
drains within 5 s.
