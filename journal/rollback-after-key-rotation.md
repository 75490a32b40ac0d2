# A key rotation hid a rollback

The model that stopped [retired keys from halting an organization](retired-keys-halt.md) recorded this as the cost of that fix. An organization is
restored from old disks, and rotates its keys before it hears a peer, as it would after a break-in. The peer's certificates then have only retired
signers, so the organization listed a conflict and went on with its second history.

## What can be told apart

Whoever holds a majority of an epoch's keys can sign any history that forks in that epoch. A faulty peer with those keys can therefore send the same
bytes as a correct peer after a rollback, and no rule halts for one and not for the other. The exception is a peer that has already accepted the end
of that epoch in the present history: a correct peer accepts only one history.

## Fix

Each stream request names the last epoch end that the receiver accepted. The sender's replicas store and share it, so it cannot be retracted. Retired keys
now halt a replica unless that peer has confirmed their epoch's end. The halt waits 5 s for a confirmation in flight.

| Rejected evidence of acceptance | Reason |
| --- | --- |
| The peer's acknowledged message count | It may count the lost history's messages |
| The number of the epoch | Both histories may have rotated |

The test found a second gap. A certificate above the height at which this log ends its epoch was dropped as invalid, whoever had signed it, so
a second history that rotated early did not even list a conflict. It is now verified with its epoch's keys at any height.

## Peers of older releases

The model that reviewed the open bugs noted that this fix gave retired keys their power back wherever a peer runs 0.1.0 or 0.2.0, which confirm nothing.
One connection with that peer's TLS key was enough, although the peer itself had accepted the rotation.

The 5 s now start again whenever that peer's own cursor keeps up with the stream. A correct peer of a lost history disputes only while its cursor is
beyond the stream or stuck behind it, so that wait hides no rollback. The serving replica tells the others, with its last epoch end, so that a
survivor of the lost history cannot speak for the second one.

| Not built | Reason |
| --- | --- |
| Storing such a cursor as a confirmation | A second history passes through the first one's message count |
| Taking a third organization's confirmation for the peer's | Only one peer may have seen the lost blocks |
| Trusting a replica that has run since before the rotation | It may have been cut off while the others were restored |

## Cost

A faulty peer that holds a majority of retired keys, has confirmed no rotation since and does not follow the stream can halt the organization.
As shown above, no rule prevents that without missing a rollback. Of the two faults that cannot both be
prevented, this one stops the service and the other gives wrong answers.

## An older peer never disputed a longer second history

I believed that every rollback was now detected. A model that tested the link fixes restored all replicas from snapshots, cut them off, rotated all three keys, and sent at least as many
messages as a peer on 0.2.0 held. In both runs there was no halt or evidence within 90 s of reconnecting, and the round was `ABORTED` at its home and `FINALIZED`
at the peer. With fewer messages, two replicas halted in 11 s.

The peer rejects the slice for its key epoch, and 0.2.0 sends no dispute for an invalid slice. A peer of this release does, and the second history halts.

A cursor that stays behind proves no rollback, so the sender needs a certificate from the old peer. Those releases have no request for one, but they answer a periodic
heartbeat with it if the heartbeat's count is below their cursor. The sender therefore begins each direct subscription of such a peer that has a backlog with one
heartbeat of `cursor - 1`, and then one with the true count. A heartbeat is not certified, and a lagging replica sends the same. A certificate of the sender's own
history changes nothing. Receivers of this release set `disputes_invalid_slices`, and get no such heartbeat.

A model that tested this fix found no halt if both histories had rotated. The old peer takes its certificate from the heartbeat's key epoch, and the sender
cannot verify an epoch of the lost history. These heartbeats now name each epoch in turn, as do the periodic ones while the peer is ahead. My first attempt did the latter
only in answer to a request without a dispute, and the test of a shorter second history still failed.

| Not built | Reason |
| --- | --- |
| Withholding slices from a peer that seems stuck | A slow link looks the same |
| Sending that heartbeat to every peer without a confirmed rotation | A receiver of this release would take it for a drained backlog, and forget which routes had stalled |

It costs two heartbeats, one certificate and one archive read for each such subscription, and 2 bytes in each request.

## One peer suspends its stream, and two halt

The argument under "Cost" shows that a rollback and a forgery look alike. I wrongly concluded that both must halt: the response can be limited to the peer that
reports it. A faulty peer then only cuts itself off, which it always could.

| Option | Result |
| --- | --- |
| Only list the conflict | A second history takes votes and acknowledgements that answer the first one's messages |
| Suspend both directions | The peer can never receive the rotation, so only an operator could end the suspension |
| Suspend the incoming stream | Chosen. A correct peer already rejects a second history's slices |

The peer may dispute only at a follower, so replicas forward the certificate to each other, and each checks it against its own log. The evidence is worded so that a member of
release 0.3.0 does not halt for it. My first version did not store the end of a suspension, and distrusted any confirmation that the log lacked; a confirmation
of the lost history then prevented the halt. A certificate with a current signer still halts at once.

That let a second history run on if only one peer saw the lost blocks, which the next section ends. Two faulty peers with the retired keys can still halt an organization.

Releases 0.1.0 and 0.2.0 are now refused as running peers and members, so both mechanisms for them above are deleted.

Tests: `RetiredKeysTest.suspendsTheStreamOfAPeerWithAForgeryUntilItConfirmsTheRotation`, `suspendsTheOnlyPeerOfARotatedSecondHistory` and
`FaultyPeerTest.haltsASecondHistoryThatRetiredEverySignerOfTheFirst`.

## A suspension now stops the service

A model that reviewed the journal noted that serving on was a choice: the second history answered its own agents and the other peers until an operator acted on the alert.

While a peer that is not retired is suspended, the replicas now refuse every read and command except a retirement, and withhold their streams from the other peers. Those see an unreachable organization, and warn their agents.
Unlike a halt, this ends by itself if the peer confirms the rotation, and an admin can end it by retiring that peer. Status and metrics still answer, and the `wait_reason` names both steps.

My first version withheld the stream from every peer that was not yet suspended. A second peer of the lost history then stopped repeating its certificate before its 5 s had passed, and
the test of the halt failed. A peer that has shown a conflict now keeps its stream.

Cost: one faulty peer with a majority of the retired keys, which has not confirmed their rotation, stops the organization until an admin retires it. A second history still answers until it has heard the peer for 5 s.

Tests: `DisputedHistoryTest` and `FaultyPeerTest.withholdsADisputedHistoryFromThePeersThatHaveNotSeenTheFirst`.
