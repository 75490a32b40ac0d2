# A restarted replica withheld a certified outcome that no other member had

**Found by** a model that tested the [fix for abandoned backups](abandoned-backup-blames-the-group.md), by reading it, and then on processes. No release had the fault.

**Symptom.** Two replicas certified a round's abort while the third was cut off and the participant was down. One of the two then died, the other restarted, and the third came back.
The participant's pledge still had no disposition when the observation ended after 30 s. Before that fix, it had one within 4 s.

**Cause.** A replica that has not caught up left the streams to any member that had. The third replica had caught up once, but lacked the block, and could not get it:
the restarted one waits for the dead one or an operator, so there was no leader.

**Fix.** The replica disregards a member that has no leader, has a lower certified height, and has no later Raft term than the replica's disk had at its start. The term excludes a site recovery
in between, so a lost host that starts again still sends nothing beside a recovered member. The report to the group now has the term.
That alone failed: the member still ignored the replica's height and told peers that it was current, so they never changed their route. It now counts that height under the same conditions.

**What remains** (by reading). Release 0.4.0 does not report that it has no leader, so the replica still defers to such a member.
A restored backup that has joined and halted keeps the group's term. If it is started again against the halt's advice, beside a leaderless member with fewer blocks, it sends its messages.

**Test.** `WaitingReplicaStreamTest`. Its first forms passed without the fix: the simulated network delivered the block to the third replica when the partition ended.

**Cost.** Up to 6 bytes in a report.
