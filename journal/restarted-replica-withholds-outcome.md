# A restarted replica withheld a certified outcome that no other member had

**Found by** a model that tested the [fix for abandoned backups](abandoned-backup-blames-the-group.md), by reading it, and then on processes. No release had the fault.

**Symptom.** Two replicas certified a round's abort while the third was cut off and the participant was down. One of the two then died, the other restarted, and the third came back.
The participant's pledge still had no disposition when the observation ended after 30 s. Before that fix, it had one within 4 s.

**Cause.** A replica that has not caught up left the streams to any member that had. The third replica had caught up once, but lacked the block, and could not get it:
the restarted one waits for the dead one or an operator, so there was no leader.

**Fix.** The replica disregards a member that has no leader, has a lower certified height, and has no later Raft term than the replica's disk had at its start. The term excludes a site recovery
in between, so a lost host that starts again still sends nothing beside a recovered member. The report to the group now has the term.
That alone failed: the member still ignored the replica's height and told peers that it was current, so they never changed their route. It now counts that height under the same conditions.

**Test.** `WaitingReplicaStreamTest`. Its first forms passed without the fix: the simulated network delivered the block to the third replica when the partition ended.

**Cost.** Up to 6 bytes in a report.

## Beside a member of release 0.4.0

**Found by** a model that read the fix. The simulation confirmed it, with the new fields removed from every report. It was not run beside a real replica of 0.4.0.

**Cause.** That release reports neither its term nor that it has no leader, so the restarted replica still deferred to it.

**Fix.** For a report without a term, the replica takes the term from that member's answer in the recovery handshake, and requires that it has itself heard of no leader for 4 s. Without an answer it defers.

**Test.** `WaitingReplicaStreamTest.sendsCertifiedMessagesThatALeaderlessMemberOfRelease040Lacks`.

**Cost** (argued). Such a member reports no block time, so beside it only the term excludes a [host that was lost between two recoveries](abandoned-backup-sends-after-joining.md#four-more-ways-to-send-abandoned-messages).
