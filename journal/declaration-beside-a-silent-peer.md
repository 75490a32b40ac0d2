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

**Still open.** A replica that has kept its disk asks no peer, so a snapshot can be falsely declared intact although a running peer has a later block.
`SiteRecoveryTest.forksIfASnapshotIsDeclaredAlthoughThePeerHasALaterBlock` is the expected failure. Dropping the condition `hasKeptOwnDisk` from `findRemainingHistory`, while still passing a silent peer, refused that case.
But two fault tests then failed, which allow a declaration 100 ms to take effect: `DiskDeclarationTest.haltsIfTheDiskFailsWhileItRemovesALoggedDeclaration` and
`LostLogTest.leaderHaltsWhenItsRaftLogEndsBeforeAnArchiveThatItHasNotExecuted`. Ending the survey at the last answer, instead of at its next 500 ms tick, did not help. The change was left out until they are replaced.

A model that tested the fixes found that no survey which starts with the declaration can meet that limit: at the simulated 20 ms, a handshake and a request take at least 100 ms. With the change, both tests pass if they wait for the effect, which takes under 200 ms.
The change has another cost. A survey does not verify the reported certificate, so one faulty peer could then veto the declaration after an ordinary reboot, as it already can for a lost disk.
