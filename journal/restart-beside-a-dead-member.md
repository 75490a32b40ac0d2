# A replica that restarts beside a dead member waits for an operator

**Found by** a model that reviewed the manual's limits. It stays open.

**Symptom.** One member of 3 or 4 is dead and another restarts, or a whole group restarts with one dead. Nothing is served until the dead member returns
or an operator runs `declare-disk-intact`.

## Why a group of 3 cannot end the wait

S is cut off. Compare two runs:

1. X and R commit nothing. X dies, and R restarts with its disk.
2. X and R commit and confirm a block. X is paused, and R restarts from a snapshot of its machine taken before that block.

When the partition heals, R and S have the same disks and memory in both runs, and receive the same messages. Any rule acts alike in both. If it
resumes, run 2 gets a second block at a confirmed height, with one old disk of three, which the promises cover. So it must wait in run 1 too.

A whole group that restarts is the same at any size: let the block be on X, on a minority of rolled-back disks, and on no other. In a group of 5
that is X and two old disks.

| Option (reasoning) | Why it fails |
| --- | --- |
| A timeout | X can be paused for longer |
| A marker of a clean stop, or a counter beside the keys | It is restored with the snapshot |
| The kernel's boot id, with a position kept in shared memory | A snapshot of a virtual machine restores both. It also does nothing after a reboot |
| Trust S if it was the leader | X and R can have elected X in a later term |
| Ask other organizations | They see only blocks that send them a message, and a client's receipt needs none |
| A hardware counter, or a witness | Another member in effect. A group of 5 has that already |

## A group of 4

A commit has 3 copies, so with fixed voters one of two live answers has it. But the voters can change unseen. X leads {X, R, A, B}, and has committed a key set
that adds N. Then A and B are cut off. Compare two runs:

1. X and N die before X logs the addition of N. R restarts with its disk.
2. X logs the addition. X, R and N are 3 of 5, and commit it and further blocks. X and N are paused, and R restarts from a snapshot of its machine
   taken before the addition.

In both, R, A and B know four voters, and A and B have recovered and answer R. If two answers ended the wait, the three would elect a leader, and run 2 would get a second
block at a confirmed height, with one old disk of five. Asking N does not help, since it is silent in both.

This shows that the wait is necessary while the latest key set differs from the voters. When they are equal, no such history is known: 3 of 4 log a key set before
any change, so A or B would have it. The wait is then stricter than is shown to be necessary. It stays, because ending it would relax the handshake for availability
alone, on an argument of the kind that [has lost a block](early-voter-commit-loses-a-block.md).

## Test

`RecoveryKnownIssueTest.waitsForAnOperatorAfterARestartBesideADeadMember` plays both runs, and both wait. A declaration then stands in for any rule
that resumes: it is harmless in the first run, and commits a different block at one height in the second.
`RecoveryTest.waitsForADeadMemberUntilTheDiskIsDeclaredIntact` has the group of 4, and `FourReplicaRecoveryTest` plays its two runs in the same way.
