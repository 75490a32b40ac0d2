# One clock that was a year behind kept a group down

A model that checked client histories restarted all three replicas, one with its clock a year behind, as after a power loss with a dead
battery. That replica refused its own TLS certificate as not yet valid and exited. A restart of the whole group needs every member, so the
other two waited without end.

`FederationTrustManager` now validates at the later of the local time and the certificate's start. The start of validity protected
nothing here, because the CA backdates every certificate. Validating at the last block's time was the alternative, but an empty disk has none.
`CertificateValidityTest` validates at the Unix epoch.

## A clock past the expiry

A model that tested that fix restarted the group with one clock 11 years ahead. That replica took its own certificate for expired and exited, and the
others waited for it. Before it has a connection, a replica cannot tell a wrong clock from a real expiry, so it has to connect first.

`ExpiryClock` judges by the earlier of the local and the group's time. While the group's time is unknown and even the replica's own certificate seems
expired, it judges by that certificate's start. The other replicas still check that certificate by their own clocks, so a real expiry connects only to
replicas that have expired too. `Node` opens the API once the group's time is before the expiry, and otherwise exits with 1, after 30 s at most.

I rejected ignoring the expiry inside an organization, which would have accepted an old key for good.

Cost: a replica whose certificate has really expired exits up to 30 s later, and accepts other expired certificates meanwhile.

Test: `CertificateValidityTest.clockPastEveryExpiryConnectsAndThenJudgesByTheGroupsTime`. The error now gives the local time.

## A clock past only the others' expiry

The model that made that fix left this case open. On real processes, a replica with a renewed certificate and such a clock refused both others, and
the restarted group waited for it.

`ProvisionalTrust` now doubts the local clock once a majority of the members have authenticated with seemingly expired certificates, each on a connection
that this replica opened to its address. It accepts exactly those certificates until the group's time is known, and closes their connections if that
time confirms the expiry. The same group then took a write.

I rejected accepting any member's expired certificate while the time is unknown, even for clock samples alone. One leaked key could then supply an early
time, and so make itself valid.

Cost: whoever holds the expired keys of a majority, and also answers at those members' addresses, is trusted by a replica that is starting.

Test: `ProvisionalTrustTest`, two of whose three cases failed without the fix.

## A majority's expired keys are trusted

A model that read the code found that this trust can outlast the start. Clock readings are unsigned, so the trusted servers can supply a group time at which
their certificates are valid. I reproduced it on real processes under libfaketime. A group certified blocks after its first certificates had expired. Two
replicas then returned with those certificates and early clocks, and the third stayed connected to them.

**Fix.** A replica refuses a certificate that has expired by both its own clock and its last certified block. Block time never decreases, so the
servers cannot undo that. The check repeats on open connections, because a starting replica is still executing the blocks after its checkpoint.
In the same run the third replica now has no connection. Groups with one clock past the others' expiry, or past its own, still restart.

Cost: a connection whose certificate has expired by the local clock is checked every 100 ms. A member whose certificate expired before the last
block no longer counts toward the majority that makes a replica doubt its clock.

Tests: `ProvisionalTrustTest.refusesAMajoritysKeysThatExpiredBeforeTheLastBlock` and
`closesTheConnectionsIfABlockConfirmsTheExpiryDespiteAnEarlyGroupTime` fail without the fix.

## A replica without such a block

A replica whose disk is empty, or that has been down since the expiry, still trusted those servers. By clocks and TLS alone it sees what a replica with a
wrong clock sees in an honest group. If its own certificate had expired too, it accepted even one expired key, of any organization.

| Option | Result |
| --- | --- |
| Never accept a certificate that the local clock finds expired | One wrong clock keeps a restarted group down again |
| Signed clock readings | The connection carries Raft traffic before the first reading |
| A stored endorsement of the TLS key by the signing key | Whoever held the TLS key has seen the endorsement |
| A fresh proof of the signing key, before the connection is accepted | Chosen: signing keys do not depend on any clock |

The replica opens a second connection, selected by ALPN, and sends a nonce. The server signs that and both public TLS keys, so a relay to the true member
gains nothing. It adds its key history, because an empty disk knows only epoch 0. The exception for a replica's own expired certificate is gone.

Cost: one handshake and one reconnection, only with such a clock. Members of release 0.3.0 give no proof, so beside them the clock must be corrected.
Whoever also holds a majority of the signing keys that the replica last knew is still trusted. Such a holder can certify any history, so no message can
tell it from the group.

Tests: `ProvisionalTrustTest.refusesTheHolderOfAMajoritysExpiredTlsKeysAtItsAddresses` and `KeyProofsTest`.
