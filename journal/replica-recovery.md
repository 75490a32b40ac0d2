# Readmitting a replica whose disk may be empty or old

## Problem

Raft assumes that a replica remembers its votes and acknowledgements. A restored backup breaks that silently, so every
start has to assume the worst. With recovery skipped, 109 of 600 random fault runs fail.

The starting point was a handshake in which the replica asks **all** others for their term and log position, adopts the
highest term with a vote for itself, and supports no candidate whose log ends before the highest position (the vote
filter). Each receiver drops later messages from the replica's earlier incarnations. It is safe, but one dead member
keeps a restarted one out of a group of 5.

## Options (reasoning; only the last was built)

| Option | Result |
| --- | --- |
| Ask 3 of the other 4, and change nothing else | Unsafe. R acknowledges an entry to leader L, loses its disk, and recovers from three replicas that lack the entry. One of them, P, then acknowledges it. L commits on {L, old R, P}, and the other three elect a leader without it. L never heard of the recovery, so it fenced nothing. |
| Also move every answering replica to a higher term | Fences old leaders, but not an unreachable candidate, whose term has no bound. Every restart also costs an election. |
| Crash vectors: each message carries a counter for each replica's incarnation | A counter on disk rolls back with the disk, and the vector must survive the restarts of those who relay it. |
| Fence by closing the old connection | Covers only replicas that the new incarnation reaches, so not L above. |
| Generations and sessions (`QuorumGate`) | Chosen: two random numbers a message, with no order and nothing stored. |

## The protocol

1. A replica draws a new **generation** when it starts and when it answers a recovery. Every message carries it.
2. A replica draws a new **session** whenever any generation changes, its own included. Requests carry it, and responses
   repeat it.
3. MicroRaft sees votes and acknowledgements only once a majority has given them in one session.
4. A starting replica R needs answers from a majority of the voters, not counting R, that have themselves recovered; or
   from all other voters. The voters are those of the most recent log among the answers and R's own.

## Why it is safe (an argument, not a proof)

**A quorum cannot straddle a recovery.** Suppose that X counts R's old incarnation and P in one session. X recorded P's
generation before the session began. R responded after it began, and crashed later, so P answered R's recovery later
still, and changed its generation then. P's counted response carries the recorded generation, so it precedes P's answer.
If P is X, answering ends the session. Either way P's answer, which is synced first, reflects the vote or the entry.

**The answers meet every such quorum.** They are a majority without R, so they include another member of it. That member
has recovered, so by induction it has forgotten nothing. If instead all the others answer, one member of the quorum is
intact as long as fewer than half of the disks are lost. Answers from recovering replicas cannot count toward the
majority: in a group of 5, R and P can both have lost an entry that only the silent L still has.

So R's new term is at least any term in which it counted, and its minimum position covers every committed entry that it
acknowledged. Any sufficient set of answers gives a valid minimum. R keeps asking and keeps the lowest, which replaces
restarting the handshake when the highest position was an uncommitted entry that has since been lost.

**Membership.** Majorities of consecutive voter sets intersect. So if the voter set that R uses has a committed
successor, an answer shows it, and a quorum of an adjacent voter set meets the answers too.

**Groups of 4.** MicroRaft commits on 2 of 4, so one lost disk leaves one copy. The gate requires 3. With fixed members,
2 answers would then meet every quorum, but they do not during growth: from {R, X, A, B} to 5, X can win with
{X, R, new}, and answers from A and B show nothing. Requiring joint majorities during a change would allow 2, at the cost
of stalling more changes. So a group of 4 needs all 3 others, and gains nothing over a group of 3.

One more case came from reading MicroRaft: it repeats a granted vote without comparing logs. A delayed request from a
candidate's old incarnation could win a vote for its new, shorter log, so such a repeat is dropped.

## Evidence

`RecoveryTest` plays the counterexample of the first option, and the plain loss of a committed entry. Both commit
different blocks at one height when the test strips the generations, or the reported positions, from the frames.

`RandomFaults` injects 40 faults a seed into groups of 3, 4 and 5, half of them with membership changes. The first run of
10,000 seeds (7.2 million blocks, 95,580 leaders) had no safety violation, and 4 groups that never resumed. In each, a
replica had skipped a key epoch, and had no address for a voter whose answer it needed. I had assumed that the first and
the latest key set cover all voters. Link heartbeats now carry the address of every known member, and all 10,000 seeds
pass.

In simulation an erased replica recovers in a median of 61 to 98 ms, and at most 191 ms (500 seeds a group size).

## Cost

A restart discards the acknowledgements in flight, so the leader sends one batch again. A group that restarts as a whole
with a member dead waits for an operator, at any size.

## Behavior in release 0.4.0

A replica cannot tell that its disk is old, so every start is a recovery. The replica asks the others for their log
positions, and is `RECOVERING` until its own log has reached them. It needs answers from a majority that
does not include itself and has itself recovered, or from all the other replicas.

| Replicas | One restarts while one is dead | The whole group starts, with empty or intact disks |
| --- | --- | --- |
| 3 or 4 | Waits, and the group has no majority | Needs every replica |
| 5 | Recovers | Needs every replica |

While a replica waits, `troth replica status`, and the 503 that a status request gets, name the replicas that have not answered. Start them if you can. Otherwise run
`troth replica declare-disk-intact` for each waiting replica whose disk has lost nothing. Declaring an erased or restored
disk intact can lose acknowledged data, and a replica that knows that its log was cut refuses the declaration.

A log that a start finds empty, corrupt or shorter than the archive counts as a lost disk until the replica has recovered, across
restarts too. No recovery ends on a log that lacks a certified block of an answering replica, even after a declaration: the
replica waits for a leader to supply those blocks, or refuses the declaration if only an archive has them.

The voters that an old or empty disk knows may have been replaced since. Four rules keep them from forming a second history:

| Rule | What it stops |
| --- | --- |
| Each replica records the latest voters in `membership/`, both in its data directory and beside its `node.json`. The answers must also suffice for the most recent record that any answering replica has | Data directories that were erased or rolled back, however many |
| The answers of all voters count only if a majority of them have kept their logs. Two of 4 suffice while no change of members is under way | Keys or records that were restored from a backup |
| They do not count if a voter is on a new machine, with neither record. It joins a majority that has recovered, or else waits for a [declaration](../docs/operations.md#a-replica-waits-for-one-that-is-gone) | A reinstalled machine in place of the only member that knew of a replacement |
| A first start needs an [operator's authorization](../docs/deployment.md#the-first-start) and every member of epoch 0, and none may have a log entry, a block or a record of one | An organization that starts its history again after losing every disk, or whose first members are installed again |

One case cannot be detected from inside, because it equals a power loss: all members of an earlier epoch run at once with the membership records of that epoch,
at least half of them with its disks too, and no current member reaches them. In a group of 3, that takes one machine snapshot, one member that
was replaced while down, and one whose `membership/` was restored from a backup. So never restore that directory, and erase the keys of a replica that you retire, even a dead one.
