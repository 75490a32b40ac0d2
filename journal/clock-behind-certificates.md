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

## A majority's expired keys are trusted (partly fixed)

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

**Still open:** a replica that has executed no block from after the expiry, because its disk is empty or it has been down since. It sees what a
replica with a wrong clock sees in an honest group, and that one must connect. I did not build signed readings. They would stop a holder of TLS keys
alone, but not one who also has the signing keys that this replica knows, and the released replicas send none.
`ProvisionalTrustTest.trustsTheHolderOfAMajoritysExpiredKeysAtItsAddresses` is the expected failure.
