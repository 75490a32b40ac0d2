# Equal message counts hid a second history

A model that tested the [rollback fixes](rollback-after-key-rotation.md) restored an organization from snapshots, and had it send exactly as many messages as its peer held.
In 5 of 5 runs nothing halted for 30 to 100 s, and the round was `ABORTED` at its home and `FINALIZED` at the peer. The home then acknowledged a new round before it halted.

A receiver disputed only a lower count, or a slice that it could not accept. An equal count gives neither.

## Fix

A direct heartbeat has the first 8 bytes of the stream's chain hash, and the receiver disputes one that differs from its own at an equal count.
Releases 0.1.0 and 0.2.0 ignore that field, so the sender asks them for a certificate of each key epoch, once for each subscription.

Showing a certificate in every subscription needs no field. I did not build it: each would read the archive, and retired keys halt a replica only if the dispute is repeated.

A model that tested this fix found no halt if only the second history had rotated its keys. A peer of this release that has seen no rotation confirms none, so the
sender took it for an older one that keeps up. It now tells the releases apart by `disputes_invalid_slices`.

## Cost

10 bytes in each direct heartbeat. For an older peer, one heartbeat, certificate and archive read for each subscription and key epoch.

## What remains

If the second history has retired every signer of the first, an older peer's equal cursor is also what a peer sends that has accepted the rotation. Halting then would give
[retired keys](retired-keys-halt.md) their power back, so the sender halts only at its next message to that peer.

Tests: `RetiredKeysTest.haltsASecondHistoryWithAnEqualMessageCount`, whose four cases failed without their fixes, and the expected failure
`haltsAnEquallyLongRotatedHistoryBesideAnOlderPeerOnlyAtItsNextMessage`.

Peers of releases 0.1.0 and 0.2.0 have since been refused, which removed their case and its test.
