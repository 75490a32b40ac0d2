# A replica that restarts beside a dead member waits for an operator

**Found by** a model that reviewed the manual's limits. It is fixed for a group of 4, and is a limit of a group of 3.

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

This shows that the wait is necessary while the voters may be changing. Two recovered answers of four now end it in two cases, in each of which they prove that no unseen voters exist:

| Case | Why no block is missed |
| --- | --- |
| Both report `voters_settled`: their voters and their latest key set are committed, and list the same replicas | A change follows a key set that 3 of the 4 have logged, so one of the two would know of it |
| One has led its current term, and the replicas that are still in that term intersect every majority of its committed and its latest voters | No later leader has been elected, so its log has every committed entry |

The first argument had a gap, which I found while writing it down. A leader could log a key set that reverts the previous one, and then still log the addition that the previous one had asked for.
Two followers that stop between those entries look settled. A leader now changes no voters while a later key set is uncommitted. A leader of 0.4.0 lacks that guard, so revert no key set during an upgrade.

The fields are new, so answers of 0.4.0 end no wait early. An [earlier rule of this kind](early-voter-commit-loses-a-block.md) lost a block, and changed what a commit needs. These change no quorum of Raft.
With both, 1,365 further seeds of `RandomFaults` passed, half of them with four members, and three quarters with changes of the members.

## Test

`RecoveryKnownIssueTest.waitsForAnOperatorAfterARestartBesideADeadMember` plays both runs, and both wait. A declaration then stands in for any rule
that resumes: it is harmless in the first run, and commits a different block at one height in the second.
`FourReplicaRecoveryTest` plays the two runs of the group of 4 in the same way, and its `resumesAfterARestartBesideADeadMember` shows the fix.

A model that tested the fix suspected a fork: two followers acknowledge the key set and are cut off before they learn of its commit, so both seem settled. They are not, because `RaftReplicatedLog` reports the key set of every
received entry to the mesh. With that line removed, the simulation forked. `waitsIfTheTwoAnswersHaveAnUncommittedKeySet` now fails without it, and `leaderAddsNoVoterAfterItHasLoggedAKeySetThatOmitsIt` fails without the leader's guard.
