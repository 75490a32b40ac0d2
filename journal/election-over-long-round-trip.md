# No election ended over a long round trip

A model that tested replication delayed one follower's round trip to 250 ms and killed the leader. Terms then rose six times a second,
with no leader. A candidate gave up after 100 to 220 ms, and discarded the vote when it came.

The links now time their heartbeats. The minimum of the last eight is added twice to the election timeout, and above 100 ms it
stretches the heartbeat timeouts. A minimum ignores pauses, and a fast link keeps its old timeouts. From the third candidacy the timeout also
doubles, for delays that nobody measures, such as the voter's disk.

Reading the rest of the path showed more limits of the same kind:

| Limit | Now |
| --- | --- |
| MicroRaft counts a late pre-vote for a term that has begun, and a voter starts its own pre-vote within 100 ms | Such a grant is dropped, and a voter waits two round trips |
| A read's round ended after 1 s, and callers waited for the previous round first | Rounds overlap, and last 1.8 s or three round trips |
| Clock samples over 1 s were dropped | 2 s |
| A handover had 500 ms, and a link closed after 3.5 s | Both grow with the round trip |

`SlowGroupLinkTest` elects and commits at round trips of 1, 250 and 1,000 ms, and then requires a constant term. The last two failed before.
On a distant link, a silent leader is now noticed after four round trips. Above 2 s the group still has no block time.
