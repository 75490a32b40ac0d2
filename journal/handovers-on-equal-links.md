# Groups with equal links changed leaders needlessly

A model that tested the [handover from a narrow link](narrow-leader-link.md) found two faults in it.

## Every replica took a turn

With 4 Mbit/s for each replica, the simulated home logged 4,000 pledges at a block time of 1.6 s after their submission without the two rules, and
5.7 s with them. A round whose deadline was 5 s away aborted in five of six runs. On real processes at 1 Mbit/s, a put with a schedule of 8,000 steps got 503
after two leaders had stepped down. Release 0.2.0 answered it in 1.6 s.

Each replica had its own backoff for each rule, so a group of three could discard the same transfer six times. A replica now applies neither rule
for a minute after it last followed another leader. The same pledges then had a block time of 1.7 s.

My first attempt started that minute with every term but the group's first. In one of 40 runs the narrow leader lost its term, won the next, and
kept it past the deadline.

## A failed route counted as congested

A route's margin of silence shrinks only when heartbeats arrive, so a peer that died during a slow transfer stayed congested. Any later rise of the
group's round trip then caused a handover. On real processes, stopping the nearer follower did. A route is now congested only while it is healthy.

## The first handover was needless too

Two cases remained, each as an expected failure. A group with equal links still changed its leader once, because nothing showed that the other links were
no better. And a peer's narrow link looked like the leader's own when the nearer follower stopped, because the round trip to a majority rose.

Both rules now need a report from `BandwidthProbe`: a follower has sent 128 KiB to a majority before the leader's link carried 16 KiB. For a saturated
uplink the follower starts by itself, since a request would wait in the queue. `DownlinkMonitor` also keeps a baseline for each member, and needs all
round trips to rise. I rejected sending padding to the leader for comparison, because the report would have queued behind it.

## Cost and limits

- A successor whose own link is narrow keeps leading for up to a minute, unless its clock samples take over 2 s.
- A leader stays if the others are less than about 8 times as fast, are too far apart to show that in four round trips, or run 0.1.0 or 0.2.0.
- At 256 kbit/s, clock samples wait behind blocks, and leaders hand over for that. Ten runs of the first attempt had 5 to 8 terms with a leader, so that
  test has no bound on the term.

Tests, in `NarrowLeaderLinkTest`: `groupWithEqualAndSufficientLinksMeetsTheDeadline`, `groupWithEqualLinksChangesItsLeaderOnceForLargeBlocks`,
`routeThatFailedWhileCongestedCausesNoHandover` and `keepsTheLeaderIfAStreamSaturatesEqualLinks`. `keepsTheLeaderOfAGroupWithEqualLinks` and
`keepsLeadingForAPeersNarrowLinkIfTheNearFollowerStops` are the two former expected failures, with the opposite assertion.
