# A crash of a dead member's replacement stops a healthy majority

**Found by** a model that tested the operator's procedures.

**Symptom.** Replica 3 of three was dead, and replica 4 was added in its place. Replica 4 was killed during its catch-up and started again.
Replicas 1 and 2, a majority of both key sets, served nothing until an operator declared its disk intact.

**Cause.** The voters change one at a time, so they were {1, 2, 3, 4}. The entry that added replica 4 needed 3 of those 4, and replica 3 could be
removed only after it. The restarted replica 4 needed answers from three others.

| Option (the second and the last two were built) | Verdict |
| --- | --- |
| Accept 2 answers in a group of 4 | Weakens the recovery handshake |
| Remove first, and pass through 2 voters | A lost disk in that state is half of the group, and a lost machine stops it for good |
| Revert an addition that does not commit | Two uncommitted changes in one log, which MicroRaft and the earlier releases cannot follow |
| **Let the new replica catch up as a learner** | Chosen. It changes no quorum, and shortens the window to a few round trips |
| Commit the addition on a majority of the previous voters | Ended the wait, but [could lose a committed block](early-voter-commit-loses-a-block.md) |

**The first attempt that failed.** The leader committed the addition on {1, 2}, and removed the dead member at its next tick, so the replacement was never needed.
The argument for it covered elections: a majority of the previous voters meets every majority of them plus one. It overlooked the recovery of a lost disk.

**The second attempt that failed.** Three changed conditions in `Leadership` made the leader remove the former member while the learner responds, and promote the learner afterwards:
{1, 2, 3}, {1, 2}, {1, 2, 4}. In the simulation, writes then continued through the replacement's crash. But the leader cannot tell a dead member from an unreachable one.
When replica 3 returned and the leader died after the removal had reached replica 2, nothing committed again, in 3 of 3 seeds. Replica 2 needed replica 1's vote, and
replica 3's log was too old to be elected. No declaration supplies a vote. The present order continues on 2, 3 and 4.
So the attempt traded a wait that an operator can end for one that nobody can, and broke the minimum of 3 voters.

**Fix.** The leader replicates to a new member before any entry names it, so the log's format is unchanged and the member may run an earlier release. After up to
three rounds, each to the commit index at its start, the leader logs the addition in the task that handles the last acknowledgement. No former member is removed while
a learner responds. A leader that has left the key set now hands over first, and no longer after the additions.

**Cost.** A change of the voters takes a few more round trips. Writes no longer pause during the catch-up.

**The last interval.** The addition itself needs the replacement's acknowledgement, about three round trips later. After a crash in that interval, the replacement could not recover from two answers of four, and needed
`troth replica declare-disk-intact`. It now [recovers from the last leader's answer](restart-beside-a-dead-member.md#a-group-of-4) and one other. Writes still stop while it is down, since two of four voters are.
Avoiding that needs joint consensus, which MicroRaft and the released replicas lack.

**Tests.** `ReplacementTest.keepsCommittingIfTheReplacementOfADeadMemberRestartsDuringCatchUp` fails without the fix.
`resumesIfTheReplacementRestartsBeforeItAcknowledgesItsPromotion` covers the last interval, and `commitsNothingWhileAReplacementThatCrashedAtItsPromotionIsDown` is its expected failure.
`keepsCommittingIfTheLeaderDiesWhileItReplacesAnUnreachableMember` fails with the second attempt.
