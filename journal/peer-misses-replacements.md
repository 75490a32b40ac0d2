# A peer that missed all replacements never heard an organization again

The models that tested operations and the links replaced all three replicas of an organization while its peer was down or
cut off. The peer kept dialing the former members, and its pledges stayed held.

New addresses arrived only on the stream that had to be fetched from them.

A sender's answers now say which of the subscriber's key epochs it knows. If that stays behind for 3 s, the subscriber
sends the missing certificates. `PeerDirectory` verifies them from the logged key set, and the replica repeats them to its
group each second, because it may not be the leader. They only select addresses, so no log or rule changes, and nothing is
stored: after a restart the exchange happens again. Sending the history with every request would have cost bytes that grow
with an organization's age.

Both organizations need this release.

## Both replace every replica

If both do so during one partition, with new addresses, each knows only addresses at which nobody listens. No message of either can reach the other, so no
protocol between the two can fix this. It needs a third party, and any third organization already serves as one.

Refusing to remove the last member that an unreachable peer knows was rejected: one dead or faulty peer would block the replacement of a broken machine for good.

An address in the configuration was first rejected too, because it finds nothing by itself. A model that reviewed the journal pointed out that two organizations without a relay then had no remedy at all.
`peer_contacts` in `node.json` now adds replicas to connect to. One entry at one organization suffices: its request carries its own key history, and the stream supplies the other's. A contact is no part of a key set, so it
changes no quorum, and the peer's CA must still certify it.

`StreamRoutingTest.peersThatBothReplacedAllReplicasFindEachOtherThroughARelayOrOneContact` shows both remedies.

Test: `StreamRoutingTest.findsAPeerThatReplacedAllReplicasDuringAPartition`.
