# A silent peer allowed a second history, and a lost peer prevented a recovery

**Found by** a model that reviewed the journal, from the text of [site recovery](site-recovery.md). The simulation showed both.

**Symptom.** Two of three disks were empty, and the survivor lacked a block that a peer had. `declare-disk-intact` passed if that peer did not answer within 3 s, and a height got a
second block. It also passed if the survivor's log had another, uncommitted block at the peer's height. `recover-site` had the opposite fault: beside a peer that was lost too it refused for ever,
because an organization without a majority cannot retire anybody.

**Cause.** The two commands gave silence opposite meanings, and neither let the operator say that a peer is gone.

**Fix.** Both use one rule. If a majority of the voters is silent or has lost its disk, every peer must answer. An empty replica has no block to compare, so it also refuses
a peer's block above the members' certified height, and names `recover-site`. `--retire-lost-peer` names a peer that is lost for good. The declaration then stores that peer's retirement
with its own log entry, before it takes effect. The signature covers the list, so a replica of 0.4.0 refuses such a request and cannot ignore the field.

An empty replica knows only the peers in its federation file. Members now report how many organizations their log has admitted, and it refuses if that is more. A member of 0.4.0 reports no count.

| Rejected (by reasoning) | Why |
| --- | --- |
| Require every peer for any lost disk | After a regional blackout, two organizations with one reinstalled machine each would wait for each other. With a minority lost, the members' logs have every committed block |
| An option that only skips the peer | If that peer returns with a later block, it halts the recovered organization, or both report their own outcome |
| Let a waiting survivor answer a survey | Its own recovery can still be refused, and continue from a later backup that holds more. So of two organizations that lose their sites together, one must retire the other |

**Tests.** In `SiteRecoveryTest`: `refusesToDeclareAnEmptyDiskWhileThePeerWithALaterBlockIsSilent`, `refusesToDeclareAnEmptyDiskIfTheSurvivorsLogHasAnotherBlockAtThePeersHeight`,
`refusesToDeclareAnEmptyDiskWhoseFederationFileLacksAnAdmittedOrganization`, `recoversBesideAPeerThatIsLostTooByRetiringIt`, `comparesTheAnswerOfAPeerThatWasDeclaredLost` and `declaresOneReinstalledMachineOfThreeWhileThePeerIsSilent`.
`declaresEmptyDisksOnceEveryPeerReportsNoLaterBlock` replaces a test that required a declaration to pass beside a silent peer.

**Cost.** Such a declaration waits for a peer that is down or runs 0.3.0. A recovery beside a peer that is only down still waits: that peer may be the only holder of a block.

## A snapshot was declared intact beside a peer that knew better

**Found by** the model that wrote the fix above, in the simulation. A replica returned from a snapshot of its machine beside a dead member and a lagging survivor. It had kept its disk, so its
declaration asked no peer, and a height got a second block although a running peer had the first.

**First attempt.** A survey that starts with the declaration refused that case, but was not kept. A handshake and a request take at least 100 ms in the simulation, which is all that
`DiskDeclarationTest.haltsIfTheDiskFailsWhileItRemovesALoggedDeclaration` and `LostLogTest.leaderHaltsWhenItsRaftLogEndsBeforeAnArchiveThatItHasNotExecuted` allow. It also verified no certificate,
so one faulty peer could refuse a declaration after an ordinary reboot.

**Fix.** `SnapshotCheck` surveys the peers once a replica has waited for 1 s beside a majority of its voters, and then every 5 s. A declaration asks again unless every peer has answered
within 5 s. Both tests pass unchanged. The replica keeps the highest proved block, so the proof outlasts its peer's outage.

| Question | Answer |
| --- | --- |
| What is a proof? | A header with one signature of the latest key set that the members know. A replica signs only committed blocks. Retired keys do not count, because they may have leaked |
| What if the snapshot precedes the rotation of every signer? | The request names the epoch that the replica knows, and the report has the certificate that ends it, which that epoch's keys signed |
| What if a log reaches that height with an uncommitted block? | Heights alone would pass. The holder of the most recent log sends that block's hash with its next answer in the handshake (`BlockComparison`) |
| What if a peer is silent? | The declaration passes. The operator's word is then the only evidence, and a reboot beside a dead member must not depend on every peer |

Refusing every block above the certified height, as an empty replica does, would be simpler. But after a power loss under load an intact log routinely ends above it, so true declarations would be refused.

**Tests.** In `SiteRecoveryTest`: `refusesToDeclareASnapshotIfThePeerHasALaterBlock`, `refusesToDeclareASnapshotIfTheSurvivorsLogHasAnotherBlockAtThePeersHeight`,
`refusesToDeclareASnapshotThatKnowsNoSignerOfThePeersLastBlock`, `declaresAnIntactDiskAlthoughThePeerReportsAForgedBlock` and `declaresAnIntactDiskWhileThePeerIsSilent`.

**Cost** (argued). Beside a silent peer, a declaration takes 3 s longer. A waiting replica opens one connection to each replica of each peer every 5 s. A true declaration is refused
until a member that has the peer's block runs. A peer of 0.4.0 sends no epoch end, and a member of 0.4.0 no hash, so those two cases then pass as before.
