# Keeping empty, old and removed replicas out of a second history

## Problem

An organization began with replicas {1, 2, 3}, replaced the dead 3, and grew to {1, 2, 4, 5, 6}. Then 1 and 2 lost their disks,
which five replicas tolerate, and the host of 3 booted. An empty replica knows only epoch 0, and 3 knew nothing later, so "all the
other voters" had answered. On real processes the three elected 3, aborted a round that had been finalized, and both outcomes verified.

The argument in [replica-recovery.md](replica-recovery.md) assumed that fewer than half of *the voter set in use* had lost data. The
fault model bounds only the current set, and a minority of it can be a majority of an old one. The relatives:

| Members of an old voter set | What shows that it is old |
| --- | --- |
| Two empty or restored from a backup, one removed | The empty ones know that they are empty, and the third shows that a history exists |
| Two rolled-back data directories, one removed | Nothing in any data directory |
| All empty: all were removed and wiped, or the group lost every disk | Nothing in any data directory. It looks like a first start |

## Options (reasoning; the last two were built)

| Option | Result |
| --- | --- |
| Ask other organizations for the latest epoch | A cold start would need a peer, a peer may not have the epoch yet, and a lone organization has none |
| Distrust logs that are older than some time | Every long power outage would need an operator |
| A one-time `init` command | Covers only the last row, and adds a step to every installation |
| Rotate all signing keys at each change, and delete the old ones | Needs a command on every host, and a restored key backup undoes it |
| **Do not count lost disks** | Covers the first row with no new state outside the data directory |
| **Record the voters beside the keys** | Covers all rows, unless that directory is lost or rolled back too |

Each of the two covers the other's gap: keys are often restored from a backup, together with an old record. So the host's copy only
adds conditions. It never makes an empty disk count as kept.

## Details that were wrong at first

- **"The log is not empty" is not "the disk was kept".** A replica that has ended the handshake and has no entry yet knows the voters
  but would forget them at a restart, and a new member would count as a loss. The record in the data directory is written when the
  handshake ends, and its presence is the test.
- **The record cannot replace the log's voters.** It may hold an uncommitted removal of X whose log was lost, and X may have the only
  copy of a committed entry. The answers must suffice for both sets, so the handshake only became stricter.
- **A strict majority of kept disks stopped groups of 4** with two empty disks, in 4 of 60 random fault runs. Allowing two is unsafe
  in general, because 2 of 4 can commit the removal of a third. But 3 of 4 log the key set before that, so two kept disks suffice while
  the latest key set that they know lists exactly the voters.
- **A slow replica at the first start** has no record, and with one erased disk would block the group. The first start now has two
  phases: all write their record, and then they vote. It costs one more exchange of the handshake, which repeats every 50 ms.
- **`declare-disk-intact` on two empty replicas** is now the way out of a lost majority, and would have let them outvote the survivor.
  A replica that started empty keeps the most recent log that has answered as its minimum position.

What remains is indistinguishable from a power loss at that time: every member of one epoch on a snapshot of its whole machine, or on a
new machine, while no current member reaches them.

## Revoking a removed replica

A removed replica's certificate let it raise terms, fetch every block, and announce a key set in a heartbeat, which is not signed.

| Option | Result |
| --- | --- |
| Trust only the latest key set | A former member votes until Raft removes it, and an empty replica must hear from members that it does not know |
| Each replica trusts its key set and its own voters | A lagging follower would refuse a leader from an epoch that it skipped |
| Any replica revokes from its committed log | An entry that adds a member of the previous epoch can follow the key set in the log, so a follower could revoke a future voter |
| **The leader revokes, and heartbeats spread it** | Chosen |

Each id has two epochs, the last that listed it and the last that revoked it. Both merge by maximum, so order does not matter and a
later key set ends a revocation. The leader waits until its archive has the blocks of the old epoch: after a power loss, certifying
them again could need the removed replica's signature. The membership record stores the result, and is read before the first connection.

Another organization needs no such care, because a removed replica has no task there. It refuses an id that the certified key history
lists and the latest key set does not. Reusing an id would undo all this, so the server refuses that unless the signing key is the same.

## Evidence

`SecondHistoryTest` plays each row, and commits two blocks at one height when it forges `disk_kept`. In the federation simulation,
`outgrow_initial_members` plays the first two rows under load and other faults. The planted bugs `lost-disks-counted` and
`host-record-ignored` each remove one of the two rules.

## Behavior in release 0.4.0

The Raft voters follow the latest certified key set, one change at a time. The leader first copies its log to a new member, which
meanwhile counts in no quorum. The entry that then makes it a voter needs a majority of the new voters. So if one of three is dead, and its replacement
restarts within the few round trips of that entry, writes wait for `troth replica declare-disk-intact`.
A former member is removed once at least 3 voters, with a responsive majority and a majority that holds every block, remain without it. It then loses
its leader, and its `wait_reason` says that the key epoch does not list it; stop it after that.

A new replica starts with an empty disk and the ordinary federation file. It learns the current members from any replica
that it reaches or that reaches it.

The leader revokes a former member once it has left the voters and a majority has archived the blocks up to then. The group then drops
everything that it sends, and sends it only heartbeats, although its TLS certificate is still valid. Another organization closes
and refuses its connections once the new key set arrives on the stream, and takes nothing from them but a certified key history.
A key set may list its id again only with a signing key
that it had before.

A replica that missed the return of members that it has revoked accepts a certified key history from them, and then trusts them again.
Both sides need 0.3.0 or later for that.
