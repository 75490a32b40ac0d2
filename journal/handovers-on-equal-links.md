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

## Cost and limits

- A successor whose own link is narrow keeps leading for up to a minute, unless its clock samples take over 2 s.
- A group with equal links still changes its leader once, since nothing else shows that the other links are no better. At 1 Mbit/s the block time was
  9.5 s, against 6.1 s without the rules and 16 s before this fix. The put on real processes still gets 503 when it causes that one change.
- At 256 kbit/s, clock samples wait behind blocks, and leaders hand over for that. Ten runs of the first attempt had 5 to 8 terms with a leader, so that
  test has no bound on the term.
- A peer behind a narrow link that still works, together with a rise of the group's round trip, looks like a saturated leader. One run on
  a busy machine had such a handover while all three replicas ran.

Tests: `groupWithEqualAndSufficientLinksMeetsTheDeadline`, `groupWithEqualLinksChangesItsLeaderOnceForLargeBlocks` and
`routeThatFailedWhileCongestedCausesNoHandover` in `NarrowLeaderLinkTest`. Its `replacesTheLeaderOfAGroupWithEqualLinks`
is an expected failure for the second limit.

## A failed attempt: measuring the followers' links

In c0626086 a leader was replaced only after a follower had sent 128 KiB to a majority before the leader's link carried 16 KiB. That removed both needless
handovers. But the measurement delayed a necessary one: in `NarrowLeaderLinkTest.healthyReplicasTakeOverBeforeTheDeadline` a round aborted. Measuring earlier
passed that case, and brought back a handover on equal links. A leader beside followers of an earlier release also never handed over. An aborted round is worse than
a needless handover, so the commit was undone.

## A failed attempt: waiting for the transfer

With 4 s of congestion instead of 0.3 s before a leader steps down, the group with equal links of 1 Mbit/s kept its leader, and the round of `healthyReplicasTakeOverBeforeTheDeadline` finalized at all six start times.
But in `healthyReplicasTakeOverWhileALargeBlockFillsTheUplink`, a small write behind the narrow leader's large block got 503 after its 3 s. The large block needs about 3.2 s to reach two followers on those equal links,
so no threshold serves both cases. It was not kept.

## A baseline for each member

One part of that commit needs no measurement, and removes the last limit where only one follower's round trip changes. A queue on the leader's link
delays every follower, so the leader now hands over only if each round trip exceeds its own baseline. It sends no more messages for that.
`keepsLeadingForAPeersNarrowLinkIfTheNearFollowerStops` and `keepsLeadingForAPeersNarrowLinkIfTheNearFollowerBecomesDistant` fail without it.

## The remaining handover is a limit

It happens once, since a successor applies neither rule for a minute, and its 503 is retryable. A leader cannot tell its own narrow link from equal ones without the measurement
above, and waiting for that aborted a round.
